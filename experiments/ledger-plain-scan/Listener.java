package hushcount.server.ledger.table;

import static hushcount.server.ledger.table.SheetIndex.ABSENT;

/**
 * Reads and changes the sheets of the listener that it was last turned to. Most have one. When one of a listener's sheets
 * is full, all are split in two, so the scans stay short however much the listener has had counted.
 */
final class Listener {
    private final SheetIndex index;
    private final SheetPools pools;
    private final long salt;
    private final long blank;
    private long hash;
    private int tag;
    /** Of part 0. */
    private long slot;

    private long first;
    private int depth;

    Listener(Memory memory, SheetIndex index, SheetPools pools, long salt) {
        this.index = index;
        this.pools = pools;
        this.salt = salt;
        this.blank = memory.addressOf(0);
    }

    /** One that is not in the table reads as having no events. */
    void turnTo(long listenerHash, int listenerTag) {
        hash = listenerHash;
        tag = listenerTag;
        slot = index.find(hash, tag, 0);
        first = slot == ABSENT ? blank : index.sheetAt(slot);
        depth = Sheet.depth(first);
    }

    long capState() {
        return Sheet.capState(first);
    }

    /** Enters the listener if need be, so it comes before any other change. */
    void setCapState(long state) {
        if (slot == ABSENT) {
            first = pools.take(Sheet.HEAD_BYTES);
            Sheet.begin(first, hash, tag, 0);
            slot = index.add(first);
        }
        Sheet.setCapState(first, state);
    }

    /** 0 if the id is absent. */
    int valueOf(long id) {
        return valueAt(Sheet.findId(sheetOf(id), id));
    }

    /** The id is absent. */
    void addId(long id, int value) {
        Sheet.addId(sheetWithRoom(id, Sheet.ID_BYTES), id, value);
    }

    /** The id is present. */
    void removeId(long id) {
        Sheet.removeId(sheetOf(id), id);
    }

    /** Where the key's state is, or 0 if it is absent. This holds until a key or an id is added. */
    long findKey(int key) {
        return Sheet.findKey(sheetOf(key), key);
    }

    static int valueAt(long place) {
        return place == 0 ? 0 : Memory.getChar(place);
    }

    /** The place is {@link #findKey}'s answer. */
    void putKey(long place, int key, int state) {
        if (place == 0) {
            Sheet.addKey(sheetWithRoom(key, Sheet.KEY_BYTES), key, state);
        } else {
            Memory.putChar(place, state);
        }
    }

    static int partOf(long fingerprint, int depth, long salt) {
        return Scramble.spread(fingerprint, salt) & (1 << depth) - 1;
    }

    private long sheetOf(long fingerprint) {
        return depth == 0 ? first : index.sheetAt(slotOf(fingerprint));
    }

    private long slotOf(long fingerprint) {
        return depth == 0 ? slot : index.find(hash, tag, partOf(fingerprint, depth, salt));
    }

    private long sheetWithRoom(long fingerprint, int bytes) {
        long sheet = sheetOf(fingerprint);
        return Sheet.freeBytes(sheet) >= bytes ? sheet : makeRoom(fingerprint, bytes);
    }

    private long makeRoom(long fingerprint, int bytes) {
        long part = slotOf(fingerprint);
        int needed = Sheet.usedBytes(index.sheetAt(part)) + bytes;
        if (needed > Sheet.MOST_BYTES) {
            deepen();
            return sheetWithRoom(fingerprint, bytes);
        }
        resize(part, needed);
        first = index.sheetAt(slot);
        return index.sheetAt(part);
    }

    private void resize(long part, int bytes) {
        long resized = pools.take(bytes);
        Sheet.copy(index.sheetAt(part), resized);
        replace(part, resized);
    }

    private void replace(long part, long sheet) {
        long old = index.sheetAt(part);
        index.point(part, sheet);
        pools.giveBack(old);
    }

    private void deepen() {
        long state = capState();
        int parts = 1 << depth;
        for (int part = 0; part < parts; part++) {
            long lower = pools.take(Sheet.MOST_BYTES);
            long upper = pools.take(Sheet.MOST_BYTES);
            Sheet.begin(lower, hash, tag, part);
            Sheet.begin(upper, hash, tag, part + parts);
            Sheet.deal(index.sheetAt(index.find(hash, tag, part)), salt, parts, lower, upper);
            long upperSlot = index.add(upper);
            long lowerSlot = index.find(hash, tag, part);
            replace(lowerSlot, lower);
            resize(lowerSlot, Sheet.usedBytes(index.sheetAt(lowerSlot)));
            resize(upperSlot, Sheet.usedBytes(index.sheetAt(upperSlot)));
        }
        Sheet.setDepth(index.sheetAt(index.find(hash, tag, 0)), depth + 1);
        turnTo(hash, tag);
        setCapState(state);
    }
}
