package hushcount.server.shuffle.outbox;

/** A {@link Slice} on its way, which any number of readers may share. */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
public record SliceBytes(byte[] array, int offset, int length) {}
