package hushcount.server.view;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;

/**
 * How many bytes of rows all ledgers together may make for counters that are full or do not count. Beyond it events wait, since an
 * acknowledged key that finds no memory would hold up every release. The controller tells it in its answers to heartbeats.
 */
public record RowAllowance(long bytes) {
    /** Most copies of every counter shard count, and have room. */
    public static final RowAllowance UNLIMITED = new RowAllowance(Long.MAX_VALUE);

    /** From a new leader that has yet to hear from the nodes. What its predecessor said still holds. */
    public static final RowAllowance UNKNOWN = new RowAllowance(-1);

    /** 6.0.0 ends its answers before this, and passes over it in those of others. */
    public static RowAllowance readFrom(ByteReader answer) {
        return answer.hasRemaining() ? new RowAllowance(answer.readLong()) : UNLIMITED;
    }

    public ByteWriter writeTo(ByteWriter answer) {
        return answer.writeLong(bytes);
    }

    public RowAllowance or(RowAllowance earlier) {
        return equals(UNKNOWN) ? earlier : this;
    }
}
