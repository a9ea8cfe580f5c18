package hushcount.server.ledger.files;

import java.io.IOException;

/** A day's listeners were asked for after their erasure. Unlike damage, no other copy should mend this. */
public final class ErasedDayException extends IOException {
    private static final long serialVersionUID = 1;

    ErasedDayException(int day) {
        super("the listeners of day " + day + " have been erased");
    }
}
