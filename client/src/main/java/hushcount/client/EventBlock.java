package hushcount.client;

import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import hushcount.wire.EventRules.TextFault;
import hushcount.wire.IdColumns;
import hushcount.wire.IdHasher;
import hushcount.wire.RouteTable;
import java.util.Arrays;
import java.util.List;

/**
 * A buffer's newest events, few enough to stay in the processor's cache while they are hashed, sorted by shard and
 * encoded. It is used again and again.
 */
final class EventBlock {
    private static final int FULL_VALUE_BYTES = 128 << 10;
    private static final int VALUE_BYTES_AN_EVENT = 32;
    private static final int DIGIT_BITS = 8;
    private static final int DIGITS = 1 << DIGIT_BITS;

    private final IdColumns ids;
    private final int[] indexes;
    private final long[] times;
    private final ByteWriter values = new ByteWriter();
    /** Where each event's values start, and the last one's end. */
    private final int[] valueBounds;

    private final int[] positions;
    private final int[] digitStarts = new int[DIGITS + 1];
    private final ByteWriter encoded = new ByteWriter();
    private int[] order;
    private int[] spareOrder;
    private int count;
    private boolean hasBadValues;

    EventBlock(IdHasher hasher, int capacity) {
        ids = new IdColumns(hasher, capacity);
        indexes = new int[capacity];
        times = new long[capacity];
        valueBounds = new int[capacity + 1];
        positions = new int[capacity];
        order = new int[capacity];
        spareOrder = new int[capacity];
    }

    int capacity() {
        return indexes.length;
    }

    /** Takes the next event's user and id. Its values and {@link #endEvent} follow. */
    IdColumns ids() {
        return ids;
    }

    boolean addIfUsual(byte[] bytes, int offset, int length) {
        return values.writeIfShortAscii(bytes, offset, length);
    }

    void addValue(byte[] bytes, int offset, int length) {
        values.writeBytes(bytes, offset, length);
    }

    void addBadValue(TextFault fault) {
        Projection.writeBadValue(fault, values);
        hasBadValues = true;
    }

    /** Returns whether the block is full. */
    boolean endEvent(int index, long timeMillis) {
        indexes[count] = index;
        times[count] = timeMillis;
        valueBounds[++count] = values.size();
        return count == indexes.length
                || values.size() >= Math.max(FULL_VALUE_BYTES, VALUE_BYTES_AN_EVENT * capacity());
    }

    /** Adds a run for each shard that has events here, and leaves the block empty. */
    void drainTo(List<EventRun> runs, ShardIndex shards, List<String> fields) {
        ids.finish();
        List<RouteTable.Shard> all = shards.route().shards();
        locate(shards);
        for (int shift = 0; (all.size() - 1) >>> shift != 0; shift += DIGIT_BITS) {
            sortByDigit(shift);
        }
        EventBatch.Writer writer = new EventBatch.Writer(fields, encoded);
        for (int from = 0, to; from < count; from = to) {
            to = endOfShard(from);
            int[] runIndexes = encode(from, to, writer);
            runs.add(new EventRun(
                    writer, runIndexes, all.get(positions[order[from]]).range(), hasBadValues));
            writer.clear();
        }
        count = 0;
        values.clear();
        hasBadValues = false;
    }

    private void locate(ShardIndex shards) {
        for (int event = 0; event < count; event++) {
            positions[event] = shards.positionOf(ids.listenerHash(event));
            order[event] = event;
        }
    }

    /** One pass of a radix sort. It is stable, so a listener's events stay in order. */
    private void sortByDigit(int shift) {
        Arrays.fill(digitStarts, 0);
        for (int event = 0; event < count; event++) {
            digitStarts[digit(event, shift) + 1]++;
        }
        for (int digit = 1; digit < DIGITS; digit++) {
            digitStarts[digit] += digitStarts[digit - 1];
        }
        int[] sorted = spareOrder;
        for (int at = 0; at < count; at++) {
            sorted[digitStarts[digit(order[at], shift)]++] = order[at];
        }
        spareOrder = order;
        order = sorted;
    }

    private int digit(int event, int shift) {
        return (positions[event] >>> shift) & (DIGITS - 1);
    }

    private int endOfShard(int from) {
        int position = positions[order[from]];
        int to = from + 1;
        while (to < count && positions[order[to]] == position) {
            to++;
        }
        return to;
    }

    /** Returns the events' places in their buffer. */
    private int[] encode(int from, int to, EventBatch.Writer writer) {
        int[] places = new int[to - from];
        for (int at = from; at < to; at++) {
            int event = order[at];
            places[at - from] = indexes[event];
            writer.add(
                    ids.listenerHash(event),
                    ids.listenerTag(event),
                    ids.fingerprint(event),
                    times[event],
                    values.array(),
                    valueBounds[event],
                    valueBounds[event + 1]);
        }
        return places;
    }
}
