package hushcount.env;

import java.util.concurrent.ThreadFactory;

/** Which threads go first on a busy core, if bin/node.options may set priorities. A new thread inherits its maker's. */
@SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
public enum Urgency {
    /** Work that nobody waits for yet, such as a follower's applying and its snapshots. It absorbs a spike. */
    BULK(Thread.NORM_PRIORITY),
    /** Work that a producer waits for, and large reads. */
    VERDICT(Thread.MAX_PRIORITY - 1),
    /** Work that a release or a look-up waits for. */
    RELEASE(Thread.MAX_PRIORITY);

    private final int priority;

    Urgency(int priority) {
        this.priority = priority;
    }

    public int priority() {
        return priority;
    }

    public ThreadFactory daemons(String name) {
        return task -> {
            Thread thread = new Thread(task, name);
            thread.setDaemon(true);
            thread.setPriority(priority);
            return thread;
        };
    }

    /** Gives the calling thread this urgency. */
    public void adopt() {
        giveTo(Thread.currentThread());
    }

    public void giveTo(Thread thread) {
        thread.setPriority(priority);
    }
}
