package hushcount.formats.input;

import java.io.IOException;

/** The input as a whole cannot be read any further. The message names the cause. */
public final class BadInputException extends IOException {
    private static final long serialVersionUID = 1;

    private final boolean lacksName;

    public BadInputException(String message) {
        this(message, /* lacksName= */ false);
    }

    BadInputException(String message, boolean lacksName) {
        super(message);
        this.lacksName = lacksName;
    }

    /** Whether the cause is that a needed column or JSON member is absent. */
    public boolean lacksName() {
        return lacksName;
    }
}
