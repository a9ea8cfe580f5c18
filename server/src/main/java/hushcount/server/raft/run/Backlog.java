package hushcount.server.raft.run;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.raft.Health;
import hushcount.server.raft.log.SnapshotFacts;
import java.util.concurrent.CompletableFuture;

/**
 * What a replica has yet to load or apply, and how urgent that is. While its group is led it can wait, and absorbs a spike.
 * Otherwise producers wait for the copy with the least left, and a busy node gets only urgent work done.
 */
public final class Backlog {
    /** Of a replica that leads. */
    private static final long NONE = 0;
    /** Of one whose load is put off, or that is silent. */
    private static final long ENDLESS = Long.MAX_VALUE;

    static final long MOST_PUT_OFF_BYTES = 8 << 20;

    private final ReplicaParts parts;
    private final Health health;
    private final RatisRun run;
    private final boolean preferredLeader;
    private volatile boolean awaited;

    Backlog(ReplicaParts parts, Health health, RatisRun run, boolean preferredLeader) {
        this.parts = parts;
        this.health = health;
        this.run = run;
        this.preferredLeader = preferredLeader;
        awaited = preferredLeader;
    }

    Urgency urgency() {
        return awaited ? Urgency.VERDICT : Urgency.BULK;
    }

    /**
     * About the bytes that are left. The preferred leader's count half: when all nodes start at once, each should have
     * its share of the urgent loads.
     */
    public long weight() {
        if (run.isLeader()) {
            return NONE;
        }
        if (run.driver().isPutOff()) {
            return ENDLESS;
        }
        long loaded = run.driver().loadedIndex();
        SnapshotFacts snapshot = parts.snapshotter().describe();
        long bytes = loaded < 0
                ? snapshot.bytes() + run.log().weightBetween(snapshot.index(), Long.MAX_VALUE)
                : run.log().weightBetween(loaded, Long.MAX_VALUE);
        return 1 + (preferredLeader ? bytes / 2 : bytes);
    }

    /** Keeps the urgency up to date until the run ends. Not on the supervising thread, which is starved along with the rest. */
    void watch() {
        if (health.isUp()) {
            var _ = CompletableFuture.completedFuture(this)
                    .thenComposeAsync(Backlog::isAwaited, parts.pool())
                    .thenAccept(answer -> {
                        awaited = answer;
                        run.loader().followUrgency();
                    })
                    .whenComplete((_, _) ->
                            Environment.SYSTEM.schedule(parts.link().tuning().electionTimeout(), this::watch));
        }
    }

    /** A replica that keeps up asks nobody. */
    private CompletableFuture<Boolean> isAwaited() {
        long own = weight();
        // Loading from files and applying to them cost far less than the leader's judging. A takeover would wait for
        // whatever was put off, and a copy that falls behind the leader's log must fetch all its files.
        if (own > MOST_PUT_OFF_BYTES && own != ENDLESS && run.driver().keepsStateInFiles()) {
            return CompletableFuture.completedFuture(true);
        }
        boolean keepsUp = run.driver().decides()
                && run.commitIndex() - run.driver().loadedIndex() <= RatisRun.HANDOVER_LAG_ENTRIES;
        if (own == NONE || own == ENDLESS || keepsUp) {
            return CompletableFuture.completedFuture(false);
        }
        return run.members().current().stream()
                .filter(node -> !node.equals(parts.link().self()))
                .map(node -> parts.link().backlogOf(node).exceptionally(_ -> ENDLESS))
                .reduce(CompletableFuture.completedFuture(ENDLESS), (one, other) -> one.thenCombine(other, Math::min))
                .thenApply(least -> own <= least);
    }
}
