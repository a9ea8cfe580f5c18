package hushcount.simulation;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Fits the real process to holding many nodes. */
public final class HostProcess {
    private static final int PR_SET_THP_DISABLE = 41;

    private HostProcess() {}

    public static void prepare() {
        // Prometheus samples exemplars with a real thread, whose lock a simulated one could have to wait for.
        System.setProperty("io.prometheus.metrics.exemplars_enabled", "false");
        refuseHugePages();
    }

    /** A node's tables and buffers are nearly empty here, and with huge pages would take 20 MB all the same. */
    @SuppressWarnings("restricted")
    private static void refuseHugePages() {
        Linker linker = Linker.nativeLinker();
        MethodHandle prctl = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("prctl"),
                FunctionDescriptor.ofVoid(
                        ValueLayout.JAVA_INT,
                        ValueLayout.JAVA_LONG,
                        ValueLayout.JAVA_LONG,
                        ValueLayout.JAVA_LONG,
                        ValueLayout.JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        try {
            prctl.invokeExact(PR_SET_THP_DISABLE, 1L, 0L, 0L, 0L);
        } catch (Throwable e) {
            throw new LinkageError("cannot call the C library", e);
        }
    }
}
