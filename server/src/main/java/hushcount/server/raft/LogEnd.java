package hushcount.server.raft;

import java.util.Comparator;
import org.apache.ratis.server.protocol.TermIndex;

/** A log's last entry, in Raft's order: a deposed leader's log may be the longest, and still lack what was committed. */
public record LogEnd(long term, long index) implements Comparable<LogEnd> {
    public static final LogEnd EMPTY = new LogEnd(0, -1);

    public static LogEnd of(TermIndex last) {
        return new LogEnd(last.getTerm(), last.getIndex());
    }

    @Override
    public int compareTo(LogEnd other) {
        return Comparator.comparingLong(LogEnd::term)
                .thenComparingLong(LogEnd::index)
                .compare(this, other);
    }
}
