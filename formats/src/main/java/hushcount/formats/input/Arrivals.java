package hushcount.formats.input;

import java.io.IOException;

/** Lets a reader of a pipe that stays open stop looking ahead for bytes that may never come. */
public interface Arrivals {
    /** For an input that will end. */
    Arrivals CERTAIN = () -> () -> true;

    /** A few seconds, in all. */
    interface Patience {
        /** Whether more bytes, or the input's end, come before it runs out. */
        boolean moreComes() throws IOException;
    }

    Patience beginPatience();

    /** Is told that a CSV cell's quote has outlasted the patience, and holds up the lines after it. */
    default void noteOpenQuote(long line) {}
}
