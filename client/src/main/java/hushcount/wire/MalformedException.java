package hushcount.wire;

/** Bytes that do not follow their format. It is the only exception that a decoder throws, whatever its input. */
public final class MalformedException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public MalformedException(String message) {
        super(message);
    }
}
