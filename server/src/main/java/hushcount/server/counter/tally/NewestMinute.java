package hushcount.server.counter.tally;

import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A closed minute whose run was not written when a reader got its history. No count changes until it is, so the reader
 * takes them from the table. Any thread may read it.
 */
public final class NewestMinute {
    private final int minute;
    private final Entries entries;
    private final int keyCount;
    private final BitSet listed;
    private @Nullable Section run;
    private boolean closed;

    /** {@code listed} has the ordinals that become listed. */
    NewestMinute(int minute, Entries entries, BitSet listed) {
        this.minute = minute;
        this.entries = entries;
        this.keyCount = entries.size();
        this.listed = listed;
    }

    int keyCount() {
        return keyCount;
    }

    /** Gives the key's point, as the run would. A key that did not change may get one too, with its old count. */
    synchronized void points(int ordinal, Run.Points points) {
        if (closed) {
            throw new IllegalStateException("the day was closed");
        }
        if (run == null) {
            points.point(minute, entries.count(entries.at(ordinal)), listed.get(ordinal));
            return;
        }
        Run written = new Run(run);
        if (written.seek(ordinal)) {
            written.points(points);
        }
    }

    int minute() {
        return minute;
    }

    BitSet listed() {
        return listed;
    }

    /** The counts may change once this returns. */
    synchronized void written(Section run) {
        this.run = run;
    }

    /** The table may be freed once this returns. */
    synchronized void close() {
        closed = true;
    }
}
