package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The threads that a node's shards share for judging, and for the reads that judging waits for. */
final class JudgingThreads implements AutoCloseable {
    /** A look-up is a few small reads that mostly wait, so more run at once than there are processors. */
    private static final int LOOK_UP_THREADS = 8;

    /** The entries that wait for any shard's judge, all of which are in the heap. */
    final AtomicLong queuedBytes = new AtomicLong();

    /** The openings that no events wait for, queued or under way. Each keeps its shard's later effects in the heap. */
    final AtomicInteger spareOpeningCount = new AtomicInteger();

    /** Of the entries that all shards have judged and cannot propose yet. */
    final AtomicLong heldBackBytes = new AtomicLong();

    final UpkeepTurn upkeepTurn = new UpkeepTurn();

    final Inheritances inheritances;

    private final ExecutorService judges;
    private final ExecutorService lookUps;
    private final ExecutorService awaitedOpenings;
    private final ExecutorService spareOpenings;

    JudgingThreads(Environment env) {
        inheritances = new Inheritances(env);
        // With two, a shard's seal need not wait for another shard's events.
        int judging = Math.max(2, env.processors());
        judges = env.pool("ledger-judge", Urgency.VERDICT, judging);
        lookUps = env.pool("ledger-look-up", Urgency.VERDICT, LOOK_UP_THREADS);
        // An opening waits for the disk about as long as it computes.
        awaitedOpenings = env.pool("ledger-open", Urgency.VERDICT, 2 * judging);
        spareOpenings = env.pool("ledger-warm", Urgency.BULK, 1);
    }

    /** For all of one shard's judging. Its tasks wait, without a thread, until the future has completed. */
    Executor newJudge(CompletableFuture<?> start) {
        Executor pool = evenIfClosed(judges);
        return new SerialExecutor(task -> {
            var _ = start.thenRunAsync(task, pool);
        });
    }

    Executor lookUps() {
        return evenIfClosed(lookUps);
    }

    /** @param awaited whether events wait for the slot, which otherwise only keeps a copy warm or tidy */
    Executor openings(boolean awaited) {
        return evenIfClosed(awaited ? awaitedOpenings : spareOpenings);
    }

    /** Tasks that are queued still run. */
    @Override
    public void close() {
        inheritances.close();
        judges.shutdown();
        lookUps.shutdown();
        awaitedOpenings.shutdown();
        spareOpenings.shutdown();
    }

    /** The last tasks of a closed shard free its slots' memory, so the caller runs them if the pool will not. */
    private static Executor evenIfClosed(ExecutorService pool) {
        return task -> {
            try {
                pool.execute(task);
            } catch (RejectedExecutionException closed) {
                task.run();
            }
        };
    }
}
