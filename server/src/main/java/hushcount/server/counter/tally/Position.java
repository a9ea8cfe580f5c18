package hushcount.server.counter.tally;

import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.view.Origin;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The bytes that say where every ledger shard's stream stands at a minute's end. The shards tile the listeners, since
 * the origin's do and a split's seal names its child. Every copy of every counter shard has the same bytes.
 */
public final class Position {
    private Position() {}

    public static byte[] of(Origin origin) {
        return write(origin.shards().stream()
                .map(shard -> Cursor.first(shard.id(), origin.firstMinute()))
                .toList());
    }

    public static List<Cursor> read(byte[] position) {
        List<Cursor> cursors = new ArrayList<>();
        for (ByteReader in = new ByteReader(position); in.hasRemaining(); ) {
            cursors.add(Cursor.readFrom(in));
        }
        return cursors;
    }

    static byte[] write(Collection<Cursor> cursors) {
        ByteWriter out = new ByteWriter();
        cursors.stream().sorted(Comparator.comparingInt(Cursor::shard)).forEach(cursor -> cursor.writeTo(out));
        return out.toByteArray();
    }
}
