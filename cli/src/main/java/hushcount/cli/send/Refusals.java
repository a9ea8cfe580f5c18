package hushcount.cli.send;

import java.io.Closeable;
import java.io.IOException;

/** Where refused events are reported, in the order of the input. One thread calls it at a time. */
public interface Refusals extends Closeable {
    /** The record is as the input had it, or empty unless {@link #needsRecords}. */
    record Refused(String source, long line, String status, String reason, String record) {}

    /** Keeping each record's text until its verdict costs time, so it is done only on request. */
    boolean needsRecords();

    void add(Refused refused) throws IOException;

    /** Passes on what was added. */
    void flush() throws IOException;

    /** Returns once all that was flushed would survive a crash of this machine. Any thread may call it. */
    default void store() throws IOException {}
}
