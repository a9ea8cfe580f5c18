package hushcount.server.counter.query;

import hushcount.privacy.estimate.Waypoints;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.Arrays;
import java.util.Comparator;

/**
 * A listed key and its published count.
 *
 * @param earlier among risers, its published count at the earlier minute; otherwise 0
 * @param hiddenEarlier it was not listed at the earlier minute and only listed keys may be read, so {@code earlier} is 0
 * @param packedWaypoints the steps between them as varints, which take a quarter of the room; none on a day without estimates
 */
@SuppressWarnings("ArrayRecordComponent") // Rows are passed on, never compared for equality.
public record Row(byte[] key, long count, long earlier, boolean hiddenEarlier, byte[] packedWaypoints) {
    public static final Comparator<Row> BY_KEY = (first, second) -> Arrays.compareUnsigned(first.key, second.key);
    public static final Comparator<Row> LARGEST_FIRST =
            Comparator.comparingLong(Row::rise).reversed().thenComparing(BY_KEY);

    private static final byte[] NO_WAYPOINTS = {};

    public Row(byte[] key, long count, long earlier) {
        this(key, count, earlier, false, Waypoints.NONE);
    }

    public Row(byte[] key, long count, long earlier, boolean hiddenEarlier, Waypoints waypoints) {
        this(key, count, earlier, hiddenEarlier, pack(waypoints));
    }

    private static byte[] pack(Waypoints waypoints) {
        if (waypoints.size() == 0) {
            return NO_WAYPOINTS;
        }
        ByteWriter out = new ByteWriter().writeVarint(waypoints.size());
        for (int i = 0; i < waypoints.size(); i++) {
            out.writeSignedVarint(waypoints.get(i) - (i == 0 ? 0 : waypoints.get(i - 1)));
        }
        return out.toByteArray();
    }

    /** They are unpacked anew for each call. */
    public Waypoints waypoints() {
        ByteReader in = new ByteReader(packedWaypoints);
        long[] values = new long[in.hasRemaining() ? in.readCount() : 0];
        Arrays.setAll(values, i -> in.readSignedVarint() + (i == 0 ? 0 : values[i - 1]));
        return new Waypoints(values);
    }

    /** The key comes first, as {@link ByteReader#readBytes} reads it. */
    public void writeTo(ByteWriter out) {
        out.writeBytes(key)
                .writeSignedVarint(count)
                .writeSignedVarint(earlier)
                .writeBoolean(hiddenEarlier)
                .writeBytes(packedWaypoints);
    }

    public static Row readFrom(ByteReader in) {
        return new Row(in.readBytes(), in.readSignedVarint(), in.readSignedVarint(), in.readBoolean(), in.readBytes());
    }

    public long rise() {
        return count - earlier;
    }
}
