package hushcount.rpc;

import java.util.ArrayList;
import java.util.List;

/**
 * Holds back what one thread sends until it has finished a round of work. All its messages for one connection then
 * leave in one TLS record and one packet, and wake the receiver once. The thread must not block meanwhile.
 */
public final class Cork implements AutoCloseable {
    private static final ThreadLocal<Cork> OF_THREAD = ThreadLocal.withInitial(Cork::new);

    private final List<Link> held = new ArrayList<>();
    private boolean holding;

    private Cork() {}

    /** Holds the calling thread's messages back until it calls {@link #close}. */
    public static Cork hold() {
        Cork cork = OF_THREAD.get();
        cork.holding = true;
        return cork;
    }

    /** Whether the calling thread holds its messages back. If so, it will flush the link later. */
    static boolean defers(Link link) {
        Cork cork = OF_THREAD.get();
        if (cork.holding && !cork.held.contains(link)) {
            cork.held.add(link);
        }
        return cork.holding;
    }

    @Override
    public void close() {
        holding = false;
        while (!held.isEmpty()) {
            held.remove(0).flushNow();
        }
    }
}
