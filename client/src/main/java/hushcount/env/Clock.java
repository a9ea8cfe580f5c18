package hushcount.env;

/** A machine's two clocks. */
public interface Clock {
    /** Never goes back. Only the difference between two readings has a meaning. */
    long nanoTime();

    /** The wall clock, in milliseconds since 1970. It may be wrong, and may jump either way. */
    long currentTimeMillis();
}
