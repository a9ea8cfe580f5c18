package hushcount.server.read.release;

import hushcount.env.Environment;
import hushcount.server.admin.Refusal;
import hushcount.server.counter.query.OverloadException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for other nodes on a request's thread. */
public final class Waiting {
    private static final Logger LOG = LoggerFactory.getLogger(Waiting.class);

    private Waiting() {}

    /** A failure that is not a {@link Refusal} becomes a 503, whose detail is all that the caller learns of it. */
    public static <T> T await(Environment env, CompletableFuture<T> future, Duration most, String detail) {
        return await(env.within(most, future.copy()), detail);
    }

    private static <T> T await(CompletableFuture<T> future, String detail) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof Refusal refusal) {
                throw refusal;
            }
            if (e.getCause() instanceof OverloadException) {
                throw new Refusal(
                        503, "The cluster has more large reads than it can answer. Try again, with fewer at once.");
            }
            LOG.debug("Answering 503: {}", detail, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        throw new Refusal(503, detail);
    }

    /** A read of the counters has a time limit of its own. */
    public static <T> T awaitCounters(CompletableFuture<T> future) {
        return await(future, "The release cannot be read whole just now. Try again, or ask another node.");
    }
}
