package hushcount.server.counter;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Minutes;
import hushcount.server.counter.copy.Archivist;
import hushcount.server.counter.copy.PeerFiles;
import hushcount.server.counter.copy.RemoteDays;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks after the counters' files in the background. Retention comes first, then merging runs, archiving, repair and scrubbing. */
final class ArchiveMaintenance implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveMaintenance.class);
    private static final int MOST_LANES = 4;
    private static final Duration REST = Duration.ofMillis(250);
    private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(5);

    /** Scrubbing pauses after the file that takes it past this long. */
    private static final Duration TURN = Duration.ofMillis(20);

    /** Scrubbing takes about a hundredth of one core and of the disk's time. */
    private static final int PAUSE_PER_SCRUB = 100;
    /** Time beyond this was a stall of the machine, which must not put off the search for damage a hundred times as long. */
    private static final long MOST_NANOS_A_BYTE = 10;

    private final Environment env;
    private final Copies copies;
    private final ClusterView views;
    private final PeerFiles peerFiles;
    private final RemoteDays remoteDays;
    private final Runnable onChange;
    private final Worker worker;
    private final ShardWorkers lanes;
    private final List<ShardDay> toRepair = new ArrayList<>();
    private final List<ShardDay> toScrub = new ArrayList<>();
    private long nextArchiveNanos;
    private long nextRepairNanos;
    private long nextScrubNanos;
    private Retention enforced = new Retention(0, 0);
    private boolean warnedOfRepair;

    private record Retention(int firstDay, int shards) {}

    private record ShardDay(Archivist shard, int day) {}

    ArchiveMaintenance(
            Environment env,
            Copies copies,
            ClusterView views,
            PeerFiles peerFiles,
            RemoteDays remoteDays,
            Runnable onChange) {
        this.remoteDays = remoteDays;
        this.env = env;
        worker = new Worker(env, "counter-archives", this::step);
        lanes = new ShardWorkers(env, "counter-archives", Urgency.BULK, MOST_LANES);
        nextArchiveNanos = env.nanoTime();
        nextRepairNanos = env.nanoTime();
        nextScrubNanos = env.nanoTime() + BETWEEN_ROUNDS.toNanos();
        this.copies = copies;
        this.views = views;
        this.peerFiles = peerFiles;
        this.onChange = onChange;
    }

    void start() {
        worker.start();
    }

    @Override
    public void close() {
        worker.close();
        lanes.close();
    }

    private Duration step() throws IOException {
        View view = views.current();
        List<Archivist> shards = copies.all().stream().map(Archivist::new).toList();
        if (view == null || shards.isEmpty()) {
            return REST;
        }
        Retention due = new Retention(view.schedule().firstStoredDay(), shards.size());
        if (!due.equals(enforced)) {
            for (Archivist shard : shards) {
                shard.deleteExpiredDays(view);
            }
            enforced = due;
        }
        remoteDays.evict(view, copies.all());
        shards.forEach(shard -> shard.mergeRuns(view));
        shards.forEach(shard -> shard.confirmArchives(view));
        if (env.nanoTime() - nextArchiveNanos >= 0) {
            archive(shards.stream().filter(shard -> shard.hasClosedDays(view)).toList(), view);
        }
        if (env.nanoTime() - nextRepairNanos >= 0) {
            repair(shards, view);
        }
        if (env.nanoTime() - nextScrubNanos >= 0) {
            scrub(shards, view);
        }
        return toRepair.isEmpty() ? REST : Duration.ZERO;
    }

    private void archive(List<Archivist> shards, View view) {
        lanes.tryEach(shards, shard -> shard.archiveClosedDays(view)).ifPresent(failure -> {
            LOG.warn("Counters cannot archive a closed day, and will try again: {}", failure.toString());
            nextArchiveNanos = env.nanoTime() + BETWEEN_ROUNDS.toNanos();
        });
        if (!shards.isEmpty()) {
            onChange.run();
        }
    }

    private void repair(List<Archivist> shards, View view) {
        if (toRepair.isEmpty()) {
            shards.forEach(
                    shard -> shard.missingDays(view).forEach(day -> toRepair.addFirst(new ShardDay(shard, day))));
            warnedOfRepair &= !toRepair.isEmpty();
        }
        if (!toRepair.isEmpty()) {
            ShardDay next = toRepair.removeLast();
            try {
                next.shard().repair(view, next.day(), peerFiles);
            } catch (IOException e) {
                if (!warnedOfRepair) {
                    LOG.warn("Counts of {} are missing here: {}", Minutes.formatDay(next.day()), e.getMessage());
                }
                warnedOfRepair = true;
                if (view.schedule().store() != null) {
                    var _ = remoteDays.fetch(
                            view.schedule().day(next.day()).orElseThrow(),
                            next.shard().number(),
                            false);
                }
            }
        }
        if (toRepair.isEmpty()) {
            nextRepairNanos = env.nanoTime() + Duration.ofSeconds(1).toNanos();
        }
    }

    private void scrub(List<Archivist> shards, View view) {
        if (toScrub.isEmpty()) {
            shards.forEach(shard -> shard.daysOnDisk().forEach(day -> toScrub.add(new ShardDay(shard, day))));
            // So that a node that restarts often still reaches every file.
            Collections.shuffle(toScrub, env.random());
        }
        long started = env.nanoTime();
        long bytes = 0;
        while (!toScrub.isEmpty() && env.nanoTime() - started < TURN.toNanos()) {
            ShardDay next = toScrub.removeLast();
            bytes += next.shard().scrub(view, next.day());
        }
        long now = env.nanoTime();
        long tookNanos = Math.min(now - started, TURN.toNanos() + bytes * MOST_NANOS_A_BYTE);
        nextScrubNanos = now + PAUSE_PER_SCRUB * tookNanos + (toScrub.isEmpty() ? BETWEEN_ROUNDS.toNanos() : 0);
    }
}
