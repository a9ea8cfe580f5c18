package hushcount.server.ledger.slot;

import java.io.IOException;

/** Effects take a listener over the caps, or charge less than they should. The message names no listener. */
public final class AuditException extends IOException {
    private static final long serialVersionUID = 1;

    public AuditException(String message) {
        super(message);
    }
}
