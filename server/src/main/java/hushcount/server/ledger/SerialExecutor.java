package hushcount.server.ledger;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/** Runs tasks one at a time and in order, on a pool that it shares with others. A task must not throw. */
final class SerialExecutor implements Executor {
    private final Executor pool;
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private boolean isScheduled;

    SerialExecutor(Executor pool) {
        this.pool = pool;
    }

    @Override
    public void execute(Runnable task) {
        synchronized (this) {
            tasks.add(task);
            if (isScheduled) {
                return;
            }
            isScheduled = true;
        }
        pool.execute(this::runNext);
    }

    /** One task at a turn, so that a follower with a long queue keeps no leader from the pool's threads. */
    private void runNext() {
        takeNext().run();
        if (hasMore()) {
            pool.execute(this::runNext);
        }
    }

    private synchronized Runnable takeNext() {
        return tasks.remove();
    }

    private synchronized boolean hasMore() {
        isScheduled = !tasks.isEmpty();
        return isScheduled;
    }
}
