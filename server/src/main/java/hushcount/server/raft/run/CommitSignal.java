package hushcount.server.raft.run;

import hushcount.env.Environment;
import hushcount.env.Signal;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.AwaitForSignal;

/**
 * Wakes Ratis's thread that applies entries. Ratis's own signal is lost if it comes just before the wait, so that thread
 * looks ten times a second, and a commit may wait for the next look. This signal is kept until it is taken.
 */
final class CommitSignal extends AwaitForSignal {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

    private final Signal signal = new Signal(Environment.SYSTEM);

    CommitSignal() {
        super("commit");
    }

    @Override
    public boolean await(long time, TimeUnit unit) throws InterruptedException {
        return signal.await(LONGEST_WAIT);
    }

    @Override
    public void signal() {
        signal.raise();
    }
}
