package hushcount.server.raft.log;

import hushcount.server.raft.Health;
import hushcount.server.raft.Tuning;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.apache.ratis.util.function.CheckedConsumer;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Does a log's work on the disk in order, with one sync for all that has gathered. A failure ends the replica's run, and
 * nothing more is done or reported. Its length is bounded by {@code Proposals} and {@code Inbox}.
 */
final class DiskQueue {
    private record Task(CheckedConsumer<LogWriter, IOException> work, Runnable whenSynced) {}

    private final LogFiles files;
    private final LogWriter writer;
    private final Executor pool;
    private final Health health;
    private final Runnable afterSync;
    private final List<Task> waiting = new ArrayList<>();
    private boolean draining;
    private long roundBeganNanos;
    private volatile boolean ended;
    /** The thread that will drain what it adds. */
    private volatile @Nullable Thread volunteer;

    DiskQueue(LogFiles files, Tuning tuning, Executor pool, Health health, Runnable afterSync) {
        this.files = files;
        this.writer = files.writer(tuning.segmentBytes());
        this.pool = pool;
        this.health = health;
        this.afterSync = afterSync;
    }

    synchronized void add(CheckedConsumer<LogWriter, IOException> work, Runnable whenSynced) {
        waiting.add(new Task(work, whenSynced));
        if (!Thread.currentThread().equals(volunteer) && claimDraining()) {
            pool.execute(this::drain);
        }
    }

    /** Runs an action that adds work, and then does that work itself, which saves waking a thread. One caller at a time. */
    <T> T addAndDrain(CheckedSupplier<T, IOException> action) throws IOException {
        volunteer = Thread.currentThread();
        try {
            return action.get();
        } finally {
            volunteer = null;
            if (claimDraining()) {
                drain();
            }
        }
    }

    private synchronized boolean claimDraining() {
        if (draining || waiting.isEmpty()) {
            return false;
        }
        draining = true;
        roundBeganNanos = System.nanoTime();
        return true;
    }

    /** Whether one round of work has been going on for so long. */
    synchronized boolean hangs(Duration longest) {
        return draining && System.nanoTime() - roundBeganNanos > longest.toNanos();
    }

    /** Works on the caller's thread, between two rounds of the queue. */
    void runNow(CheckedConsumer<LogWriter, IOException> work) throws IOException {
        synchronized (files) {
            if (ended) {
                throw new IOException("the log is closed");
            }
            try {
                work.accept(writer);
            } catch (IOException | RuntimeException | Error e) {
                ended = true;
                health.fail(e);
                throw e;
            }
        }
    }

    /** Returns once the files will not be touched again. */
    void close() throws IOException {
        ended = true;
        synchronized (files) {
            writer.close();
        }
    }

    private void drain() {
        try {
            for (List<Task> tasks = take(); !tasks.isEmpty(); tasks = take()) {
                perform(tasks);
                tasks.forEach(task -> task.whenSynced().run());
                afterSync.run();
            }
        } catch (IOException | RuntimeException | Error e) {
            if (!ended) {
                health.fail(e);
            }
        }
    }

    private void perform(List<Task> tasks) throws IOException {
        runNow(_ -> {
            for (Task task : tasks) {
                task.work().accept(writer);
            }
            writer.sync();
        });
    }

    private synchronized List<Task> take() {
        List<Task> taken = List.copyOf(waiting);
        waiting.clear();
        draining = !taken.isEmpty();
        roundBeganNanos = System.nanoTime();
        return taken;
    }
}
