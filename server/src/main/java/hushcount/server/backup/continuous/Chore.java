package hushcount.server.backup.continuous;

import hushcount.env.Environment;
import hushcount.rpc.RpcException;
import hushcount.server.view.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One job that the controller's leader does for the store, on a thread of its own, so that none waits for another. It runs when the
 * view changes, and now and then besides. It remembers for how long it has not succeeded, which is what alerts go by.
 */
final class Chore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Chore.class);
    private static final Duration REST = Duration.ofSeconds(30);
    private static final Duration SHORTEST_REST = Duration.ofMillis(250);
    private static final Duration AFTER_FAILURE = Duration.ofSeconds(3);

    interface Work {
        void run(Round round) throws IOException;
    }

    final String name;
    private final Environment env;
    private final Supplier<Optional<Round>> rounds;
    private final Work work;
    private final Worker worker;
    private volatile long doneAsOfNanos;
    private volatile @Nullable String failure;

    /** @param rounds empty while this node has nothing to do */
    Chore(Environment env, String name, Supplier<Optional<Round>> rounds, Work work) {
        this.env = env;
        this.name = name;
        this.rounds = rounds;
        this.work = work;
        doneAsOfNanos = env.nanoTime();
        worker = new Worker(env, "store-" + name, this::step);
        worker.start();
    }

    void wake() {
        worker.wake();
    }

    /** Since the start of the last turn that succeeded. */
    Duration behind() {
        return Duration.ofNanos(env.nanoTime() - doneAsOfNanos);
    }

    Optional<String> failure() {
        return Optional.ofNullable(failure);
    }

    @Override
    public void close() {
        worker.close();
    }

    private Duration step() throws InterruptedException {
        long startNanos = env.nanoTime();
        try {
            Optional<Round> round = rounds.get();
            if (round.isPresent()) {
                work.run(round.get());
            }
            doneAsOfNanos = startNanos;
            failure = null;
            env.sleep(SHORTEST_REST);
            return round.isPresent() ? REST : AFTER_FAILURE;
        } catch (IOException | RuntimeException e) {
            String reason = RpcException.describe(e);
            if (failure == null) {
                LOG.warn("The object store is not up to date ({}): {}", name, reason);
            }
            failure = reason;
            env.sleep(AFTER_FAILURE);
            return Duration.ZERO;
        }
    }
}
