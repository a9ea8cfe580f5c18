package hushcount.server.ledger;

import hushcount.env.Environment;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The new children that this node is about to lead, because it led their parents. Their batches wait here for the election. A producer
 * that was turned away would try the other replicas, pause for longer each time, and then begin with tiny batches. Thread-safe.
 */
final class ComingLeads {
    /** Well within a producer's time-out. */
    static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    private static final Logger LOG = LoggerFactory.getLogger(ComingLeads.class);

    private record Coming(CompletableFuture<Boolean> decided, long sinceNanos) {}

    private final Environment env;
    private final IntPredicate isDecided;
    private final Map<Integer, Coming> children = new ConcurrentHashMap<>();

    /** @param isDecided whether this node's copy of a shard leads, or follows another */
    ComingLeads(Environment env, IntPredicate isDecided) {
        this.env = env;
        this.isDecided = isDecided;
    }

    void expect(int child) {
        children.putIfAbsent(child, new Coming(new CompletableFuture<>(), env.nanoTime()));
    }

    boolean include(int shard) {
        return children.containsKey(shard);
    }

    /** Whether the node has children to lead, and that shard is none of them. */
    boolean comeBefore(int shard) {
        return !children.isEmpty() && !include(shard);
    }

    /** Completes when a batch for that shard should be looked at, with whether the election is over. */
    CompletableFuture<Boolean> turnOf(int shard) {
        Coming coming = children.get(shard);
        return coming == null
                ? CompletableFuture.completedFuture(true)
                : env.within(LONGEST_WAIT, coming.decided.copy(), false);
    }

    /** To be repeated, and called when a lead has come. The batches that have waited go on in this thread. */
    void review() {
        children.forEach((child, coming) -> {
            long ageMillis =
                    Duration.ofNanos(env.nanoTime() - coming.sinceNanos).toMillis();
            if (isDecided.test(child) || ageMillis > Inheritances.UNCLAIMED_FOR.toMillis()) {
                children.remove(child);
                LOG.info("Ledger {} was split off {} ms ago, and its batches wait here no longer", child, ageMillis);
                coming.decided.complete(true);
            }
        });
    }
}
