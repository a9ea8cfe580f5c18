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
    private final long[] dealtFingerprints = new long[Sheet.MOST_IN_PART];
    private final int[] dealtValues = new int[Sheet.MOST_IN_PART];

    // The last search, which the change after it need not repeat. It holds until a change here or a split of the index.
    private boolean searched;
    private long searchedHash;
    private int searchedTag;
    private long searchedFingerprint;
    private int searchedSplits;
    private long slot;
    private int entry;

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
        search(first, fingerprint);
        return entry < 0 ? 0 : Sheet.value(index.sheetAt(slot), kind, entry);
    }

    /** A value of 0 removes the fingerprint. */
    void put(long first, long fingerprint, int value) {
        search(first, fingerprint);
        searched = false;
        long sheet = index.sheetAt(slot);
        if (value == 0) {
            if (entry >= 0) {
                Sheet.remove(sheet, kind, entry);
            }
        } else if (entry >= 0) {
            Sheet.setValue(sheet, kind, entry, value);
        } else if (slot == ABSENT || Sheet.entries(sheet) == Sheet.MOST_IN_PART) {
            put(multiply(first), fingerprint, value);
        } else {
            Sheet.appendToPart(pools.withRoom(slot, kind), kind, fingerprint, value);
        }
    }

    private void search(long first, long fingerprint) {
        long hash = Sheet.hash(first);
        int tag = Sheet.tag(first);
        if (searched
                && fingerprint == searchedFingerprint
                && hash == searchedHash
                && tag == searchedTag
                && index.splits() == searchedSplits) {
            return;
        }
        slot = Sheet.parts(first, kind) == 0 ? ABSENT : index.find(hash, tag, partFor(first, fingerprint));
        entry = Sheet.find(index.sheetAt(slot), kind, fingerprint);
        searched = true;
        searchedFingerprint = fingerprint;
        searchedHash = hash;
        searchedTag = tag;
        searchedSplits = index.splits();
    }

    /** Makes the listener's first part, or doubles its parts. Returns where its first sheet now is. */
    private long multiply(long first) {
        long hash = Sheet.hash(first);
        int tag = Sheet.tag(first);
        int parts = Sheet.parts(first, kind);
        Sheet.raiseParts(first, kind);
        if (parts == 0) {
            index.add(fill(hash, tag, 0, 0, 0));
        }
        for (int number = 0; number < parts; number++) {
            split(hash, tag, number, parts);
        }
        return index.sheetAt(index.find(hash, tag, 0));
    }

    private void split(long hash, int tag, int number, int bit) {
        long wholeSlot = index.find(hash, tag, Sheet.partOf(kind, number));
        long whole = index.sheetAt(wholeSlot);
        int entries = Sheet.entries(whole);
        int staying = 0;
        int firstMoving = entries;
        for (int at = 0; at < entries; at++) {
            long fingerprint = Sheet.fingerprint(whole, kind, at);
            int moves = Integer.bitCount(Scramble.spread(fingerprint, salt) & bit);
            firstMoving -= moves;
            int place = staying + (firstMoving - staying) * moves;
            staying += 1 - moves;
            dealtFingerprints[place] = fingerprint;
            dealtValues[place] = Sheet.value(whole, kind, at);
        }
        index.point(wholeSlot, fill(hash, tag, number, 0, staying));
        index.add(fill(hash, tag, number + bit, staying, entries));
        pools.giveBack(whole);
    }

    /** A new part with a run of the dealt entries. */
    private long fill(long hash, int tag, int number, int from, int to) {
        long sheet = pools.take(Sheet.bytesFor(kind, to - from));
        Sheet.begin(sheet, hash, tag, Sheet.partOf(kind, number));
        for (int at = from; at < to; at++) {
            Sheet.appendToPart(sheet, kind, dealtFingerprints[at], dealtValues[at]);
        }
        return sheet;
    }
}
