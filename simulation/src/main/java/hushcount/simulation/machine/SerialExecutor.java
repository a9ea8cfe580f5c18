package hushcount.simulation.machine;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/** One simulated thread that runs tasks in their order. Unlike the JDK's, it may be fed from outside any thread. */
final class SerialExecutor implements Executor {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Thread thread;
    private boolean idle;

    SerialExecutor(ThreadFactory threads) {
        thread = threads.newThread(this::work);
        thread.start();
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (idle) {
            idle = false;
            LockSupport.unpark(thread);
        }
    }

    private void work() {
        while (true) {
            Runnable task = tasks.poll();
            if (task == null) {
                idle = true;
                LockSupport.park();
            } else {
                try {
                    task.run();
                } catch (RejectedExecutionException stopping) {
                    // The task was for a service that has closed meanwhile.
                }
            }
        }
    }
}
