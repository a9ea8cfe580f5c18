package hushcount.simulation.machine;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.concurrent.Executor;

/**
 * The JDK's private means to run virtual threads on a scheduler of one's own. It needs {@code --add-opens
 * java.base/java.lang=ALL-UNNAMED}.
 */
final class VirtualThreads {
    /** The JDK's thread that makes a virtual thread runnable once its monitor is free. */
    static final String UNBLOCKER = "VirtualThread-unblocker";

    private static final MethodHandle CREATE;
    private static final MethodHandle UNBLOCK;
    private static final VarHandle STATE;
    private static final int BLOCKED;
    private static final int UNBLOCKED;

    static {
        try {
            Class<?> type = Class.forName("java.lang.VirtualThread");
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            MethodType create =
                    MethodType.methodType(void.class, Executor.class, String.class, int.class, Runnable.class);
            CREATE = lookup.findConstructor(type, create).asType(create.changeReturnType(Thread.class));
            UNBLOCK = lookup.findVirtual(type, "unblock", MethodType.methodType(void.class))
                    .asType(MethodType.methodType(void.class, Thread.class));
            STATE = lookup.findVarHandle(type, "state", int.class);
            BLOCKED =
                    (int) lookup.findStaticVarHandle(type, "BLOCKED", int.class).get();
            UNBLOCKED = (int)
                    lookup.findStaticVarHandle(type, "UNBLOCKED", int.class).get();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the simulation needs JDK 25, with --add-opens java.base/java.lang=ALL-UNNAMED", e);
        }
    }

    private VirtualThreads() {}

    /** Whenever the thread can run, the scheduler is handed the task that runs it until it next waits. */
    static Thread create(Executor scheduler, String name, Runnable body) {
        try {
            return (Thread) CREATE.invokeExact(scheduler, name, 0, body);
        } catch (Throwable e) {
            throw new LinkageError("cannot make a virtual thread", e);
        }
    }

    /** Whether the thread has stopped before a {@code synchronized} block, which may be free again by now. */
    static boolean awaitsMonitor(Thread thread) {
        int state = (int) STATE.getVolatile(thread);
        return state == BLOCKED || state == UNBLOCKED;
    }

    /** Lets such a thread try again when it is next run. */
    static void unblock(Thread thread) {
        try {
            UNBLOCK.invokeExact(thread);
        } catch (Throwable e) {
            throw new LinkageError("cannot unblock a virtual thread", e);
        }
    }
}
