package hushcount.client;

import hushcount.env.Environment;
import hushcount.rpc.RpcException;
import hushcount.wire.Watermark;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Sends a producer's {@link Watermark}s from a thread of its own, and the last one when the client or the JVM stops. */
final class WatermarkTimer {
    private static final System.Logger LOG = System.getLogger(HushcountClient.class.getName());
    private static final Duration PERIOD = Duration.ofSeconds(5);
    private static final Duration FOR_THE_LAST = Duration.ofSeconds(5);
    private static final int TRIES = 3;

    private final long producer = Environment.SYSTEM.secureRandom().nextLong();
    private final String source;
    private final Backlog backlog;
    private final Function<byte[], CompletableFuture<byte[]>> cluster;
    private final CountDownLatch ending = new CountDownLatch(1);
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private final Thread atExit = new Thread(this::endAndWait, "hushcount-last-watermark");
    private volatile boolean hasFailed;
    private boolean wasHeard;

    /** @param cluster its futures must end, and a failure must make it try another node next */
    WatermarkTimer(String source, Backlog backlog, Function<byte[], CompletableFuture<byte[]>> cluster) {
        this.source = source;
        this.backlog = backlog;
        this.cluster = cluster;
    }

    void start() {
        changeHooks(() -> Runtime.getRuntime().addShutdownHook(atExit));
        Thread thread = new Thread(this::run, "hushcount-watermarks");
        thread.setDaemon(true);
        thread.start();
    }

    /** Completes once the last watermark has been answered or given up. */
    CompletableFuture<?> end() {
        ending.countDown();
        return ended;
    }

    void noteFailure() {
        hasFailed = true;
    }

    void endAndWait() {
        end().join();
    }

    private void run() {
        try {
            // A client without a name that ends within one period leaves the cluster nothing to remember.
            if (!source.isEmpty() || !endsWithin(PERIOD)) {
                do {
                    var unused = send(false);
                } while (!endsWithin(PERIOD));
                sendLast();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            ended.complete(true);
            changeHooks(() -> Runtime.getRuntime().removeShutdownHook(atExit));
        }
    }

    private void sendLast() throws InterruptedException {
        var unused = ended.completeOnTimeout(false, FOR_THE_LAST.toMillis(), TimeUnit.MILLISECONDS);
        if (!hasFailed && !backlog.isStranded() && !send(true) && wasHeard) {
            LOG.log(
                    System.Logger.Level.WARNING,
                    "The cluster did not hear that this producer has ended. Unless another takes its place, figures will be marked"
                            + " as incomplete.");
        }
    }

    private boolean send(boolean isLast) throws InterruptedException {
        for (int tries = 0; tries < TRIES && !ended.isDone() && (isLast || tries == 0 || !isEnding()); tries++) {
            try {
                cluster.apply(new Watermark(producer, source, !wasHeard, isLast, backlog.reach()).encode())
                        .get();
                wasHeard = true;
                return true;
            } catch (ExecutionException e) {
                LOG.log(System.Logger.Level.DEBUG, "A watermark was not taken: " + RpcException.describe(e));
            }
        }
        return false;
    }

    private boolean isEnding() {
        return ending.getCount() == 0;
    }

    private boolean endsWithin(Duration wait) throws InterruptedException {
        return ending.await(wait.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static void changeHooks(Runnable change) {
        try {
            change.run();
        } catch (IllegalStateException exiting) {
            // The hooks are running already.
        }
    }
}
