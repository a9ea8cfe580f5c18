package hushcount.server.ledger.slot;

import hushcount.wire.HashRange;

/** Applies effects to a slot in blocks, and fetches each block's cache lines together, as the {@link Prefetcher} does. */
final class Replayer {
    private static final int BLOCK = 128;

    private final Slot slot;
    private final Region region;
    private final HeadLayout layout;
    private final Effects effects;

    // For each of the block's effects that is in the slot's range.
    private final int[] places;
    private final long[] idHashes;
    private final long[] indexHashes;
    private final int[] guesses;
    private int count;

    private final Lines lines;

    Replayer(Slot slot, Effects effects) {
        this.slot = slot;
        this.effects = effects;
        region = slot.region();
        layout = region.layout;
        int block = Math.min(BLOCK, effects.mostCount());
        places = new int[block];
        idHashes = new long[block];
        indexHashes = new long[block];
        guesses = new int[block];
        lines = new Lines(block * Math.max(Listeners.MOST_LINES_OF_HEAD, 2 * layout.keys));
    }

    void replay() {
        for (int effect = effects.offset(); effect < effects.end(); ) {
            effect = select(effect);
            listFiltersAndIndexes();
            lines.fetch();
            addIds();
            if (!slot.hasOnlyIds()) {
                listHeads();
                lines.fetch();
                listTables();
                lines.fetch();
                for (int at = 0; at < count; at++) {
                    apply(places[at], guesses[at]);
                }
            }
        }
    }

    /** Returns the effect after the block. */
    private int select(int first) {
        var shape = new EffectLayout(layout.keys);
        HashRange range = slot.range();
        int effect = first;
        int selected = 0;
        for (; effect < effects.end() && selected < BLOCK; effect = effects.next(effect)) {
            if (!shape.isWellFormed(effects, effect)) {
                throw new IllegalArgumentException("an effect is not of this slot's day");
            }
            long hash = effects.listenerHash(effect);
            places[selected] = effect;
            idHashes[selected] = IdFilter.hash(hash, effects.id(effect));
            indexHashes[selected] = Listeners.indexHash(region, hash, effects.listenerTag(effect));
            selected += range.contains(hash) ? 1 : 0;
        }
        count = selected;
        return effect;
    }

    private void listFiltersAndIndexes() {
        for (int at = 0; at < count; at++) {
            region.filter.list(idHashes[at], lines);
            Listeners.listIndex(region, indexHashes[at], lines);
        }
    }

    private void addIds() {
        for (int at = 0; at < count; at++) {
            region.makeRoomForEffect();
            region.filter.add(idHashes[at]);
        }
    }

    private void listHeads() {
        for (int at = 0; at < count; at++) {
            guesses[at] = Listeners.guess(region, indexHashes[at]);
            Listeners.listHead(region.head(guesses[at]), layout.headBytes, lines);
        }
    }

    private void listTables() {
        for (int at = 0; at < count; at++) {
            int effect = places[at];
            long head = region.head(guesses[at]);
            listTable(head, 0, effects.play(effect + Effects.CHANGES));
            for (int change = effect + Effects.LEAST_BYTES, end = effects.next(effect);
                    change < end;
                    change += Effects.CHANGE_BYTES) {
                listTable(head, Play.keyIndex(effects.play(change)), effects.play(change));
            }
        }
    }

    private void listTable(long head, int keyIndex, long play) {
        long account = layout.account(head, keyIndex);
        PlayTable.list(account, layout.fingerprinted(account, HeadLayout.hash(head), play), lines);
    }

    private void apply(int effect, int guess) {
        region.makeRoomForEffect();
        long hash = effects.listenerHash(effect);
        int tag = effects.listenerTag(effect);
        int listener = Listeners.find(region, hash, tag, guess);
        long head = listener == Listeners.ABSENT
                ? Listeners.add(region, hash, tag, effects.play(effect + Effects.CHANGES))
                : region.head(listener);
        applyChange(head, 0, effect + Effects.CHANGES);
        for (int change = effect + Effects.LEAST_BYTES, end = effects.next(effect);
                change < end;
                change += Effects.CHANGE_BYTES) {
            applyChange(head, Play.keyIndex(effects.play(change)), change);
        }
    }

    private void applyChange(long head, int keyIndex, int change) {
        long account = layout.account(head, keyIndex);
        long play = effects.play(change);
        Account.setCapState(account, effects.capState(change));
        if (Play.isCounted(play)) {
            layout.noteOrigin(account, play);
            long sought = PlayTable.sought(
                    layout.fingerprinted(account, HeadLayout.hash(head), play), layout.precisions[keyIndex]);
            PlayTable.add(region, account, PlayTable.placeFor(account, sought), sought);
        }
    }
}
