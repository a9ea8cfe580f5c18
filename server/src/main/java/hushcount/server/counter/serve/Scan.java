package hushcount.server.counter.serve;

import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Row;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a shard for its next listed rows. Minutes are minutes of the day.
 *
 * @param since the earlier minute of risers, or {@link #NO_MINUTE}
 * @param after rows up to this one are left out
 */
record Scan(
        int minute,
        int since,
        KeyFilter filter,
        boolean largestFirst,
        @Nullable Row after,
        int limit) {
    static final int NO_MINUTE = -1;

    /** For each row of the limit. It keeps a shard's answer small when keys are long, and the caller asks again. */
    static final int ROW_BYTES = 64;

    /** One shard's next rows in order, and whether it has more. */
    record Answer(List<Row> rows, boolean more) {
        byte[] encode() {
            ByteWriter out = new ByteWriter().writeBoolean(more);
            rows.forEach(row -> row.writeTo(out));
            return out.toByteArray();
        }

        static Answer decode(byte[] bytes) {
            ByteReader in = new ByteReader(bytes);
            Answer answer = new Answer(new ArrayList<>(), in.readBoolean());
            while (in.hasRemaining()) {
                answer.rows.add(Row.readFrom(in));
            }
            return answer;
        }
    }

    Comparator<Row> order() {
        return largestFirst ? Row.LARGEST_FIRST : Row.BY_KEY;
    }

    /** How many of these next rows one answer holds. */
    int rowsThatFit(List<Row> rows) {
        int size = 0;
        for (long room = (long) limit * ROW_BYTES; size < Math.min(rows.size(), limit) && room > 0; ) {
            room -= rows.get(size++).key().length;
        }
        return size;
    }

    Scan continuedAfter(Row last, int nextLimit) {
        return new Scan(minute, since, filter, largestFirst, last, nextLimit);
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter().writeVarint(minute).writeInt(since);
        filter.writeTo(out);
        out.writeBoolean(largestFirst).writeVarint(limit);
        if (after != null) {
            after.writeTo(out);
        }
        return out.toByteArray();
    }

    static Scan decode(ByteReader in) {
        int minute = in.readVarint();
        int since = in.readInt();
        KeyFilter filter = KeyFilter.readFrom(in);
        boolean largestFirst = in.readBoolean();
        int limit = in.readVarint();
        return new Scan(minute, since, filter, largestFirst, in.hasRemaining() ? Row.readFrom(in) : null, limit);
    }
}
