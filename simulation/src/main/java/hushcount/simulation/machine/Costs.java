package hushcount.simulation.machine;

/**
 * Processor time, in nanoseconds.
 *
 * @param handOver to wake a thread, and for the little that most do before they wait again
 * @param message at each end: a system call and TLS
 * @param messageByte at each end, for encrypting, copying and decoding
 * @param handshake at each end of a new connection
 */
public record Costs(long handOver, long message, long messageByte, long handshake) {
    /** Round figures, of the order that real nodes show. */
    public static final Costs ROUND = new Costs(5_000, 20_000, 4, 0);

    /** Of the fastest one-core cloud machines. journal/simulation.md says which figures are measured, and which guessed. */
    public static final Costs SMALL_MACHINE = new Costs(10_000, 27_000, 6, 9_000_000);

    /** For judging events, of which each takes some tens of bytes in a log's entry. */
    public static final long APPLIED_BYTE = 10;
}
