package hushcount.generator.load;

/** One of several equal parts of a run: the events whose index leaves {@code part} when divided by {@code parts}. */
public record Share(int part, int parts) {
    public static final Share ALL = new Share(0, 1);

    public Share {
        if (part < 0 || part >= parts) {
            throw new IllegalArgumentException("there is no part " + part + " of " + parts);
        }
    }

    /** One of {@code pieces} equal pieces of this share. */
    public Share split(int piece, int pieces) {
        return new Share(part + piece * parts, Math.multiplyExact(parts, pieces));
    }

    /** The index in the run of this share's n-th event. */
    public long index(long n) {
        return part + n * parts;
    }

    /** How many of the run's first {@code events} belong to this share. */
    public long countAmong(long events) {
        return Math.ceilDiv(events - part, parts);
    }
}
