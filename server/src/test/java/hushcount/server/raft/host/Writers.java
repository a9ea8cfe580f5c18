package hushcount.server.raft.host;

import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** A steady load of small and large entries. */
public final class Writers implements AutoCloseable {
    private final TestGroup group;
    private final ExecutorService threads = Executors.newCachedThreadPool();

    public Writers(TestGroup group) {
        this.group = group;
    }

    public void start() {
        List.of(TestGroup.SMALL, TestGroup.SMALL, TestGroup.LARGE)
                .forEach(bytes -> threads.execute(() -> {
                    while (!threads.isShutdown()) {
                        group.tryWrite(bytes);
                        LockSupport.parkNanos(5_000_000);
                    }
                }));
    }

    public void stop() {
        threads.close();
    }

    @Override
    public void close() {
        stop();
    }
}
