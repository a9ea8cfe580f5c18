package hushcount.server.ledger.files;

import static hushcount.server.ledger.files.IdGroups.HEAD_BYTES;
import static hushcount.server.ledger.files.IdGroups.ID_BYTES;

import hushcount.server.ledger.slot.Effects;
import hushcount.wire.HashRange;
import java.util.Arrays;

/** Collects the ids of a slot's tail while a checkpoint replays it, and groups them by listener with a counting sort. */
final class FreshIds {
    private static final int FIRST_LISTENERS = 64;

    private final HashRange range;

    /** A listener's number plus one, or zero. At most a quarter are taken. */
    private int[] cells = new int[4 * FIRST_LISTENERS];

    private long[] hashes = new long[FIRST_LISTENERS];
    private int[] tags = new int[FIRST_LISTENERS];
    private int[] counts = new int[FIRST_LISTENERS];
    private int listeners;

    private long[] ids;
    private short[] marks;
    private int[] owners;
    private int size;
    private int latestMinute;

    FreshIds(HashRange range, int expected) {
        this.range = range;
        ids = new long[expected];
        marks = new short[expected];
        owners = new int[expected];
    }

    void add(Effects effects) {
        if (size + effects.count() > ids.length) {
            int capacity = size + size / 2 + effects.count();
            ids = Arrays.copyOf(ids, capacity);
            marks = Arrays.copyOf(marks, capacity);
            owners = Arrays.copyOf(owners, capacity);
        }
        for (int index = 0; index < effects.count(); index++) {
            long hash = effects.listenerHash(index);
            if (range.contains(hash)) {
                int listener = numberOf(hash, effects.listenerTag(index));
                counts[listener]++;
                owners[size] = listener;
                ids[size] = effects.id(index);
                marks[size++] = (short) effects.mark(index);
                latestMinute = Math.max(latestMinute, Effects.minuteOf(effects.mark(index)));
            }
        }
    }

    int size() {
        return size;
    }

    /** Of the day. */
    int latestMinute() {
        return latestMinute;
    }

    /** In the layout of {@link IdGroups}. */
    byte[] grouped() {
        byte[] bytes = new byte[Math.toIntExact((long) listeners * HEAD_BYTES + (long) size * ID_BYTES)];
        int[] places = writeHeads(bytes);
        for (int index = 0; index < size; index++) {
            IdGroups.putId(bytes, places[owners[index]], ids[index], marks[index]);
            places[owners[index]] += ID_BYTES;
        }
        return bytes;
    }

    /** Returns where each listener's first id goes. */
    private int[] writeHeads(byte[] bytes) {
        long[] order = new long[listeners];
        Arrays.setAll(order, listener -> hashes[listener] ^ Long.MIN_VALUE);
        Arrays.sort(order);
        int[] places = new int[listeners];
        int at = 0;
        for (long flipped : order) {
            long hash = flipped ^ Long.MIN_VALUE;
            int cell = cellOf(hash);
            // Listeners that differ only in their tags take turns: one that has its place is passed over.
            while (hashes[cells[cell] - 1] != hash || places[cells[cell] - 1] != 0) {
                cell = after(cell);
            }
            int listener = cells[cell] - 1;
            IdGroups.putHead(bytes, at, hash, tags[listener], counts[listener]);
            places[listener] = at + HEAD_BYTES;
            at += HEAD_BYTES + counts[listener] * ID_BYTES;
        }
        return places;
    }

    private int numberOf(long hash, int tag) {
        for (int cell = cellOf(hash); cells[cell] != 0; cell = after(cell)) {
            int listener = cells[cell] - 1;
            if (hashes[listener] == hash && tags[listener] == tag) {
                return listener;
            }
        }
        if (listeners == hashes.length) {
            grow();
        }
        hashes[listeners] = hash;
        tags[listeners] = tag;
        enter(listeners);
        return listeners++;
    }

    private void grow() {
        hashes = Arrays.copyOf(hashes, 2 * listeners);
        tags = Arrays.copyOf(tags, 2 * listeners);
        counts = Arrays.copyOf(counts, 2 * listeners);
        cells = new int[2 * cells.length];
        for (int listener = 0; listener < listeners; listener++) {
            enter(listener);
        }
    }

    private void enter(int listener) {
        int cell = cellOf(hashes[listener]);
        while (cells[cell] != 0) {
            cell = after(cell);
        }
        cells[cell] = listener + 1;
    }

    private int cellOf(long hash) {
        return (int) ((hash * 0x9e37_79b9_7f4a_7c15L) >>> Integer.SIZE) & (cells.length - 1);
    }

    private int after(int cell) {
        return (cell + 1) & (cells.length - 1);
    }
}
