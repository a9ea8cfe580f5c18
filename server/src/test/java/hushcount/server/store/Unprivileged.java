package hushcount.server.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Makes files' permissions bind root too. On Linux a thread has capabilities of its own, and the threads that it starts inherit them. */
public final class Unprivileged {
    private static final int CAPABILITY_VERSION_3 = 0x2008_0522;

    private Unprivileged() {}

    public static <T> T call(Callable<T> work) throws InterruptedException, ExecutionException {
        FutureTask<T> task = new FutureTask<>(() -> {
            dropCapabilities();
            return work.call();
        });
        Thread.ofPlatform().start(task);
        return task.get();
    }

    @SuppressWarnings("restricted") // Java has no other way to the call.
    private static void dropCapabilities() {
        Linker linker = Linker.nativeLinker();
        try (Arena arena = Arena.ofConfined()) {
            int result = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("capset"),
                            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS))
                    .invokeExact(arena.allocateFrom(JAVA_INT, CAPABILITY_VERSION_3, 0), arena.allocate(JAVA_INT, 6));
            assertThat(result).as("capset").isZero();
        } catch (Throwable e) {
            throw new IllegalStateException("cannot drop this thread's capabilities", e);
        }
    }
}
