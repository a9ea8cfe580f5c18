package hushcount.server.ledger.files;

import static hushcount.server.ledger.files.IdGroups.HEAD_BYTES;
import static hushcount.server.ledger.files.IdGroups.ID_BYTES;

import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.slot.Slot;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Collects the ids of a slot's tail while a checkpoint replays it, and groups them by listener with a counting sort. */
final class FreshIds {
    private final Slot slot;

    private long[] ids;
    private short[] marks;
    /** The slot's number for each id's listener. */
    private int[] owners;

    private int size;

    FreshIds(Slot slot, int expected) {
        this.slot = slot;
        ids = new long[expected];
        marks = new short[expected];
        owners = new int[expected];
    }

    /** Replays the effects into the slot, which finds each one's listener anyway, and keeps their ids. */
    void replay(Effects effects) {
        if (size + effects.count() > ids.length) {
            int capacity = size + size / 2 + effects.count();
            ids = Arrays.copyOf(ids, capacity);
            marks = Arrays.copyOf(marks, capacity);
            owners = Arrays.copyOf(owners, capacity);
        }
        int first = size;
        slot.replay(effects, owners, first);
        for (int index = 0; index < effects.count(); index++) {
            int owner = owners[first + index];
            owners[size] = owner;
            ids[size] = effects.id(index);
            marks[size] = (short) effects.mark(index);
            size += ~owner >>> (Integer.SIZE - 1);
        }
    }

    int size() {
        return size;
    }

    /** The median minute stands in for the mean. */
    Pace pace() {
        return size == 0 ? Pace.FIRST : new Pace(Effects.minuteOf(marks[size - 1]), Effects.minuteOf(marks[size / 2]));
    }

    /** In the layout of {@link IdGroups}. */
    byte[] grouped() {
        int[] counts = new int[slot.listeners()];
        for (int index = 0; index < size; index++) {
            counts[owners[index]]++;
        }
        int[] listeners = inOrderOfHashes(IntStream.range(0, counts.length).filter(listener -> counts[listener] > 0));
        byte[] bytes = new byte[Math.toIntExact((long) listeners.length * HEAD_BYTES + (long) size * ID_BYTES)];
        int[] places = new int[counts.length];
        int at = 0;
        for (int listener : listeners) {
            IdGroups.putHead(bytes, at, slot.listenerHash(listener), slot.listenerTag(listener), counts[listener]);
            places[listener] = at + HEAD_BYTES;
            at += HEAD_BYTES + counts[listener] * ID_BYTES;
        }
        for (int index = 0; index < size; index++) {
            IdGroups.putId(bytes, places[owners[index]], ids[index], marks[index]);
            places[owners[index]] += ID_BYTES;
        }
        return bytes;
    }

    /**
     * Sorts plain numbers, each with the leading bits of a listener's place in the range above the listener. Only listeners
     * who agree in those bits need the slower sort by whole hashes.
     */
    private int[] inOrderOfHashes(IntStream listeners) {
        long firstHash = slot.range().first();
        int unusedBits = Long.numberOfLeadingZeros((slot.range().last() - firstHash) | 1);
        long[] keys = listeners
                .mapToLong(listener ->
                        ((((slot.listenerHash(listener) - firstHash) << unusedBits) >>> 1) & (-1L << Integer.SIZE))
                                | listener)
                .toArray();
        Arrays.sort(keys);
        int[] order = new int[keys.length];
        Arrays.setAll(order, at -> (int) keys[at]);
        for (int from = 0, to = 1; from < keys.length; from = to++) {
            while (to < keys.length && (keys[to] ^ keys[from]) >>> Integer.SIZE == 0) {
                to++;
            }
            if (to - from > 1) {
                sortByWholeHashes(order, from, to);
            }
        }
        return order;
    }

    private void sortByWholeHashes(int[] listeners, int from, int to) {
        int[] sorted = Arrays.stream(listeners, from, to)
                .boxed()
                .sorted(Comparator.comparing(slot::listenerHash, Long::compareUnsigned))
                .mapToInt(Integer::intValue)
                .toArray();
        System.arraycopy(sorted, 0, listeners, from, sorted.length);
    }
}
