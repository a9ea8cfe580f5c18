package hushcount.formats.input;

import java.io.IOException;

/** The input as a whole cannot be read any further. The message names the cause. */
public final class BadInputException extends IOException {
    private static final long serialVersionUID = 1;

    public BadInputException(String message) {
        super(message);
    }
}
