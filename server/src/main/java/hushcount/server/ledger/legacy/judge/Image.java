package hushcount.server.ledger.legacy.judge;

import hushcount.server.ledger.legacy.table.Dump;
import hushcount.server.ledger.state.ShardState;
import hushcount.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A ledger's state at one moment, handed out in pieces. The ledger may apply entries between two calls, though not
 * during one. The first piece holds all but the listeners; each later one is a day, one of its tables, and some pages of that.
 */
public final class Image implements AutoCloseable {
    private record DayDump(int day, int table, Dump dump) {}

    private final Deque<DayDump> left = new ArrayDeque<>();
    private final ByteWriter piece = new ByteWriter();
    private final long work;
    private boolean started;
    private boolean closed;

    Image(ShardState state, Days days) {
        state.writeTo(piece);
        days.writeLayouts(piece);
        for (int index = 0; index < days.size(); index++) {
            List<Dump> dumps = days.table(index).dump(state.standing().range());
            for (int table = 0; table < dumps.size(); table++) {
                left.add(new DayDump(days.day(index), table, dumps.get(table)));
            }
        }
        work = workLeft();
    }

    /**
     * Whether entries should wait for more pieces to be taken. Each event leaves an undo record on the heap until the
     * image is done. Their allowance grows with its progress, so entries slow down and do not stop.
     */
    public boolean isOvertaken(long mostBytes) {
        long undoBytes = left.stream().mapToLong(day -> day.dump().undoBytes()).sum();
        return workLeft() > 0 && undoBytes > mostBytes * (1 - 0.75 * workLeft() / work);
    }

    /** The next piece, or null after the last. */
    public byte @Nullable [] next() {
        if (closed) {
            throw new IllegalStateException("the image was closed before its end");
        }
        if (started) {
            if (left.isEmpty()) {
                return null;
            }
            piece.clear();
            DayDump next = left.getFirst();
            if (!next.dump().step(piece.writeInt(next.day()).writeByte(next.table()))) {
                left.removeFirst().dump().close();
            }
        }
        started = true;
        return piece.toByteArray();
    }

    @Override
    public void close() {
        closed = true;
        left.forEach(day -> day.dump().close());
        left.clear();
    }

    private long workLeft() {
        return left.stream().mapToLong(day -> day.dump().left()).sum();
    }
}
