package hushcount.server.raft.run;

import hushcount.env.Signal;
import hushcount.env.Urgency;
import hushcount.server.raft.Health;
import hushcount.server.raft.log.EntryLog;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads a machine while its replica logs entries and votes. Loading restores the snapshot and replays the log, on a thread of
 * its own. Only the supervising thread gives it orders.
 */
public final class Loader {
    /** A smaller snapshot, such as the controller's, does not wait for its turn. */
    private static final long LARGE_SNAPSHOT_BYTES = 16 << 20;

    private interface Work {
        void run() throws IOException, InterruptedException;
    }

    private final ReplicaParts parts;
    private final MachineDriver driver;
    private final EntryLog log;
    private final Health health;
    private final Signal progress;
    private final Supplier<Urgency> urgency;

    private volatile @Nullable Thread thread;
    private volatile boolean ordered;

    /**
     * @param progress is raised when an entry is passed, or the gate opens
     * @param urgency of the load. An urgent one also gets its turn before the node's others.
     */
    Loader(
            ReplicaParts parts,
            MachineDriver driver,
            EntryLog log,
            Health health,
            Signal progress,
            Supplier<Urgency> urgency) {
        this.parts = parts;
        this.driver = driver;
        this.log = log;
        this.health = health;
        this.progress = progress;
        this.urgency = urgency;
    }

    public void load() throws InterruptedException {
        if (!ordered) {
            pause();
            ordered = true;
            if (!driver.decides()) {
                start(this::restoreAndReplay);
            }
        }
    }

    /**
     * For a follower whose machine lags far behind: it goes back to replaying, with the state that it has. Otherwise it
     * would soon have to refuse entries, and then restart to copy a snapshot, just when its node is overloaded.
     */
    public void fallBehind() throws InterruptedException {
        pause();
        ordered = true;
        driver.stopDeciding();
        start(this::replay);
    }

    /** Returns once the files are not being read. The next order begins anew. */
    public void pause() throws InterruptedException {
        ordered = false;
        progress.raise();
        Thread working = thread;
        if (working != null) {
            working.join();
            thread = null;
        }
    }

    /** For any thread, since the loading one can be within one long restore. */
    void followUrgency() {
        Thread working = thread;
        if (working != null) {
            urgency.get().giveTo(working);
        }
    }

    private void start(Work work) {
        Thread working = urgency.get()
                .daemons("raft-" + parts.link().groupId() + "-load")
                .newThread(() -> {
                    try {
                        work.run();
                    } catch (IOException | InterruptedException | RuntimeException | Error e) {
                        health.fail(e);
                    }
                });
        thread = working;
        working.start();
    }

    private void restoreAndReplay() throws IOException, InterruptedException {
        restoreInTurn();
        replay();
    }

    private void replay() throws IOException, InterruptedException {
        while (goesOn()) {
            if (isLarge() && driver.loadsLater()) {
                Thread.sleep(heartbeat());
            } else if (!driver.replayNext()) {
                if (isNearEnd() && driver.beginDeciding()) {
                    return;
                }
                progress.await(heartbeat());
            }
        }
    }

    /** With one at a time for each processor, a snapshot is still in the page cache when it has been checked. */
    private void restoreInTurn() throws IOException, InterruptedException {
        Semaphore turns = parts.restoreTurns();
        int needed = isLarge() ? 1 : 0;
        while (goesOn()) {
            if (needed > 0 && driver.loadsLater()) {
                Thread.sleep(heartbeat());
            } else if ((urgency.get() != Urgency.BULK || needed == 0)
                    ? turns.tryAcquire(needed, heartbeat().toNanos(), TimeUnit.NANOSECONDS)
                    : takeTurnIfNobodyWaits(turns)) {
                try {
                    if (driver.restore()) {
                        return;
                    }
                } finally {
                    turns.release(needed);
                }
                progress.await(heartbeat());
            }
        }
    }

    private boolean takeTurnIfNobodyWaits(Semaphore turns) throws InterruptedException {
        Thread.sleep(heartbeat());
        return !turns.hasQueuedThreads() && turns.tryAcquire();
    }

    /** A leader that decides cannot hand over before it has applied its whole log, so little of that may be left. */
    private boolean isNearEnd() {
        return parts.gate().isOpen() && log.getNextIndex() - 1 - driver.loadedIndex() <= RatisRun.HANDOVER_LAG_ENTRIES;
    }

    private boolean isLarge() {
        return parts.snapshotter().describe().bytes() > LARGE_SNAPSHOT_BYTES;
    }

    private boolean goesOn() {
        return ordered && health.isUp();
    }

    private Duration heartbeat() {
        return parts.link().tuning().heartbeat();
    }
}
