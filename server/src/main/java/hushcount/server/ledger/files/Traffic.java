package hushcount.server.ledger.files;

import java.util.concurrent.atomic.LongAdder;

/** What one copy's files have asked of the disk since the process started. */
public final class Traffic {
    private final LongAdder reads = new LongAdder();
    private final LongAdder readBytes = new LongAdder();
    private final LongAdder writtenBytes = new LongAdder();

    Traffic() {}

    /** Each is of consecutive blocks. */
    public long reads() {
        return reads.sum();
    }

    public long readBytes() {
        return readBytes.sum();
    }

    public long writtenBytes() {
        return writtenBytes.sum();
    }

    void noteRead(long bytes) {
        reads.increment();
        readBytes.add(bytes);
    }

    void noteWritten(long bytes) {
        writtenBytes.add(bytes);
    }
}
