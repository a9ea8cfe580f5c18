package hushcount.server.ledger.table;

import static hushcount.server.ledger.table.SheetIndex.ABSENT;

/**
 * Maps from fingerprints to 16 bits, for the ids or the keys that are not in listeners' first sheets. A listener's map is
 * spread over parts, which are all split in two when one is full. So a search reads one short sheet, however much the
 * listener has had counted. Methods name the listener by its first sheet, which a change may move.
 */
final class Parts {
    final int kind;
    private final SheetIndex index;
    private final SheetPools pools;
    private final long salt;

    Parts(SheetIndex index, SheetPools pools, int kind, long salt) {
        this.index = index;
        this.pools = pools;
        this.kind = kind;
        this.salt = salt;
    }

    /** The part where a fingerprint belongs. */
    int partFor(long first, long fingerprint) {
        return Sheet.partOf(kind, Scramble.spread(fingerprint, salt) & Sheet.parts(first, kind) - 1);
    }

    /** 0 if the fingerprint is absent. */
    int get(long first, long fingerprint) {
        long slot = slotOf(first, fingerprint);
        if (slot == ABSENT) {
            return 0;
        }
        long sheet = index.sheetAt(slot);
        int entry = Sheet.find(sheet, kind, fingerprint);
        return entry < 0 ? 0 : Sheet.value(sheet, kind, entry);
    }

    /** The fingerprint is absent. */
    void add(long first, long fingerprint, int value) {
        long slot = slotOf(first, fingerprint);
        if (slot == ABSENT || Sheet.entries(index.sheetAt(slot)) == Sheet.MOST_IN_PART) {
            add(multiply(first), fingerprint, value);
        } else {
            Sheet.appendToPart(pools.withRoom(slot, kind), kind, fingerprint, value);
        }
    }

    /** A value of 0 removes the fingerprint. */
    void put(long first, long fingerprint, int value) {
        long slot = slotOf(first, fingerprint);
        int entry = slot == ABSENT ? -1 : Sheet.find(index.sheetAt(slot), kind, fingerprint);
        if (entry < 0) {
            if (value != 0) {
                add(first, fingerprint, value);
            }
        } else if (value == 0) {
            Sheet.remove(index.sheetAt(slot), kind, entry);
        } else {
            Sheet.setValue(index.sheetAt(slot), kind, entry, value);
        }
    }

    private long slotOf(long first, long fingerprint) {
        return Sheet.parts(first, kind) == 0
                ? ABSENT
                : index.find(Sheet.hash(first), Sheet.tag(first), partFor(first, fingerprint));
    }

    /** Makes the listener's first part, or doubles its parts. Returns where its first sheet now is. */
    private long multiply(long first) {
        long hash = Sheet.hash(first);
        int tag = Sheet.tag(first);
        int parts = Sheet.parts(first, kind);
        Sheet.raiseParts(first, kind);
        if (parts == 0) {
            index.add(begin(hash, tag, 0, 0));
        }
        for (int number = 0; number < parts; number++) {
            split(hash, tag, number, parts);
        }
        return index.sheetAt(index.find(hash, tag, 0));
    }

    private void split(long hash, int tag, int number, int bit) {
        long slot = index.find(hash, tag, Sheet.partOf(kind, number));
        long whole = index.sheetAt(slot);
        int entries = Sheet.entries(whole);
        int moving = 0;
        for (int entry = 0; entry < entries; entry++) {
            moving += Integer.bitCount(Scramble.spread(Sheet.fingerprint(whole, kind, entry), salt) & bit);
        }
        long[] halves = {begin(hash, tag, number, entries - moving), begin(hash, tag, number + bit, moving)};
        for (int entry = 0; entry < entries; entry++) {
            long fingerprint = Sheet.fingerprint(whole, kind, entry);
            long half = halves[Integer.bitCount(Scramble.spread(fingerprint, salt) & bit)];
            Sheet.appendToPart(half, kind, fingerprint, Sheet.value(whole, kind, entry));
        }
        index.point(slot, halves[0]);
        index.add(halves[1]);
        pools.giveBack(whole);
    }

    private long begin(long hash, int tag, int number, int entries) {
        long sheet = pools.take(Sheet.bytesFor(kind, entries));
        Sheet.begin(sheet, hash, tag, Sheet.partOf(kind, number));
        return sheet;
    }
}
