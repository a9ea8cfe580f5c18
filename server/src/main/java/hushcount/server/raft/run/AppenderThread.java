package hushcount.server.raft.run;

import hushcount.env.Environment;
import hushcount.env.Signal;
import hushcount.env.Urgency;
import hushcount.rpc.Cork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The one thread that sends the entries and heartbeats of all the groups that a node leads. What a round has for one
 * node leaves in one packet. The thread never waits for a disk or a peer, and lives only while the node leads.
 */
public final class AppenderThread {
    private final List<Appender> appenders = new CopyOnWriteArrayList<>();
    private final Signal hasWork = new Signal(Environment.SYSTEM);
    private boolean running;

    synchronized void add(Appender appender) {
        appenders.add(appender);
        if (!running) {
            Urgency.VERDICT.daemons("raft-appender").newThread(this::run).start();
            running = true;
        }
        wake();
    }

    void remove(Appender appender) {
        appenders.remove(appender);
        wake();
    }

    void wake() {
        hasWork.raise();
    }

    private void run() {
        try {
            while (goesOn()) {
                hasWork.await(Duration.ofNanos(sendWhatIsDue()));
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("nothing may interrupt the appenders' thread", e);
        }
    }

    private synchronized boolean goesOn() {
        running = !appenders.isEmpty();
        return running;
    }

    /** Returns the nanoseconds until more is due. */
    private long sendWhatIsDue() {
        // Idle groups join a heartbeat that is due, and so come to beat together.
        boolean isBeat = untilDue() <= 0;
        try (var _ = Cork.hold()) {
            for (Appender appender : appenders) {
                appender.sendWhatIsDue(isBeat);
            }
        }
        return untilDue();
    }

    private long untilDue() {
        long now = System.nanoTime();
        long least = Long.MAX_VALUE;
        for (Appender appender : appenders) {
            least = Math.min(least, appender.dueNanos() - now);
        }
        return least;
    }
}
