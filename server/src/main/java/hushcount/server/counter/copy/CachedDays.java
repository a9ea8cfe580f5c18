package hushcount.server.counter.copy;

import hushcount.env.Clock;
import hushcount.server.store.DiskGuard;
import hushcount.server.view.Day;
import hushcount.server.view.View;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Decides how long the archive of an offloaded day stays on this node. */
final class CachedDays {
    private static final Duration LONGEST_UNREAD = Duration.ofHours(1);
    /** So that the read for which it was fetched gets its turn, however little room there is. */
    private static final Duration SHORTEST_STAY = Duration.ofSeconds(30);

    private record Name(int shard, int day) {}

    private record Cached(ShardStore store, int day, long unreadNanos, long bytes) {}

    private final Clock clock;
    private final DiskGuard disk;
    private final Map<Name, Long> usedAtNanos = new ConcurrentHashMap<>();

    CachedDays(Clock clock, DiskGuard disk) {
        this.clock = clock;
        this.disk = disk;
    }

    void noteUse(int shard, int day) {
        usedAtNanos.put(new Name(shard, day), clock.nanoTime());
    }

    /** The cache takes at most half of the room that the disk would have without it. The longest unread go first. */
    void evict(View view, List<ShardCopy> copies) throws IOException {
        usedAtNanos.values().removeIf(used -> clock.nanoTime() - used > LONGEST_UNREAD.toNanos());
        List<Cached> cached = list(view, copies);
        long bytes = cached.stream().mapToLong(Cached::bytes).sum();
        for (Cached oldest : cached) {
            if (oldest.unreadNanos() < LONGEST_UNREAD.toNanos()
                    && (oldest.unreadNanos() < SHORTEST_STAY.toNanos() || bytes <= disk.roomBytes())) {
                return;
            }
            oldest.store().delete(oldest.day());
            bytes -= oldest.bytes();
        }
    }

    private List<Cached> list(View view, List<ShardCopy> copies) throws IOException {
        List<Cached> cached = new ArrayList<>();
        for (ShardCopy copy : copies) {
            ShardStore store = copy.store();
            for (int day : store.archivedDays()) {
                if (view.schedule().day(day).filter(Day::offloaded).isPresent() && copy.isPast(day)) {
                    Long used = usedAtNanos.get(new Name(store.shard(), day));
                    cached.add(new Cached(
                            store,
                            day,
                            used == null ? Long.MAX_VALUE : clock.nanoTime() - used,
                            PeerFiles.bytesOf(store, day)));
                }
            }
        }
        cached.sort(Comparator.comparingLong(Cached::unreadNanos).reversed());
        return cached;
    }
}
