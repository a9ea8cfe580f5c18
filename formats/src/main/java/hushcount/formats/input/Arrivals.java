package hushcount.formats.input;

import java.io.IOException;
import java.time.Duration;

/** Lets a reader of a pipe that stays open stop looking ahead for bytes that may never come. */
public interface Arrivals {
    /** For an input that will end. */
    Arrivals CERTAIN = () -> _ -> true;

    /** Adds up the time that one record is waited for. */
    interface Patience {
        /** Whether more bytes, or the input's end, come before it has waited so long in all. */
        boolean moreComesWithin(Duration inAll) throws IOException;
    }

    Patience beginPatience();

    /** Is told that a CSV cell's quote has been open for some seconds, and holds up the lines after it. */
    default void noteOpenQuote(long line) {}
}
