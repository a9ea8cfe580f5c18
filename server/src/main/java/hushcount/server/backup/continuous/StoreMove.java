package hushcount.server.backup.continuous;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.admin.Refusal;
import hushcount.server.bucket.Bucket;
import hushcount.server.control.orders.StoreOrders;
import hushcount.server.settings.StoreAddress;
import hushcount.server.view.Day;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Searches the folder that the cluster is to move to for every piece of the days that the nodes lack, and reads each. Years of days take longer than an
 * order can wait, so the search runs by itself, and a repeat of the order takes its finding. For the thread of the controller's leader.
 */
final class StoreMove {
    private static final Duration FINDING_HOLDS_FOR = Duration.ofMinutes(2);

    private record Finding(Optional<String> objection, long nanos) {}

    private record Search(StoreAddress store, List<Day> days, CompletableFuture<Finding> finding) {}

    private final Environment env;
    private final Bucket.Opener buckets;
    private final FolderClaim claim;
    private @Nullable Search search;

    /** Reading may take hours, so a later search of the same store only lists these days. */
    private final Set<String> soundDays = ConcurrentHashMap.newKeySet();

    private @Nullable StoreAddress storeOfSoundDays;

    StoreMove(Environment env, Bucket.Opener buckets, FolderClaim claim) {
        this.claim = claim;
        this.env = env;
        this.buckets = buckets;
    }

    /** Throws {@link Refusal}, and does not block. */
    void requireDaysIn(StoreAddress next, List<Day> days) {
        if (search == null || (search.finding().isDone() && !answers(search, next, days))) {
            if (!next.equals(storeOfSoundDays)) {
                storeOfSoundDays = next;
                soundDays.clear();
            }
            search = new Search(
                    next,
                    days,
                    CompletableFuture.supplyAsync(
                            () -> new Finding(objectionTo(buckets.open(next), days), env.nanoTime()), env::spawn));
        } else if (search.finding().isDone() && answers(search, next, days)) {
            Optional<String> objection = search.finding().join().objection();
            if (objection.isEmpty()) {
                return;
            }
            // The operator will mend the copy before trying again.
            search = null;
            throw new Refusal(409, objection.get());
        }
        throw new Refusal(
                503, "The new store.url is being checked, which reads every day that the nodes lack. Ask again.");
    }

    private boolean answers(Search done, StoreAddress next, List<Day> days) {
        return done.store().equals(next)
                && done.days().containsAll(days)
                && !done.finding().isCompletedExceptionally()
                && env.nanoTime() - done.finding().join().nanos() < FINDING_HOLDS_FOR.toNanos();
    }

    Optional<String> objectionTo(Bucket next, List<Day> days) {
        try {
            claim.requireNoOtherClusterIn(next);
            for (Day day : days) {
                if (!hasSoundCopy(next, day)) {
                    return Optional.of("The new store.url lacks " + Minutes.formatDay(day.number())
                            + ", or a sound copy of some part of it, and so do the nodes. Copy the objects there first. Or take store.local_days out, and wait until"
                            + " `hushcount status` shows no problem. " + StoreOrders.IF_THE_STORE_IS_GONE);
                }
            }
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of("The new store.url must answer and be this cluster's, since releases will wait for it: "
                    + e.getMessage() + ".");
        }
    }

    private boolean hasSoundCopy(Bucket next, Day day) throws IOException {
        StoredDay stored = new StoredDay(next, day);
        if (!stored.reaches(Objects.requireNonNull(day.closing()).minute())) {
            return false;
        }
        if (!soundDays.contains(StoredDay.nameOf(day))) {
            for (int shard = 0; shard < day.counterShards(); shard++) {
                if (!day.givenUpShards().contains(shard) && !stored.holds(shard)) {
                    return false;
                }
            }
            soundDays.add(StoredDay.nameOf(day));
        }
        return true;
    }
}
