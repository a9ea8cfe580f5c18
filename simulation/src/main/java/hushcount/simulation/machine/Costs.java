package hushcount.simulation.machine;

/** Processor time, in nanoseconds. The figures are round ones, of the order that real nodes show. */
public final class Costs {
    /** To wake a thread, and for the little that most do before they wait again. */
    public static final long HAND_OVER = 5_000;

    /** At each end of a message: a system call and TLS. */
    public static final long MESSAGE = 20_000;

    /** At each end, for encrypting, copying and decoding. */
    public static final long MESSAGE_BYTE = 4;

    /** For judging events, of which each takes some tens of bytes in a log's entry. */
    public static final long APPLIED_BYTE = 10;

    private Costs() {}
}
