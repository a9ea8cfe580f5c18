package hushcount.server.ledger.slot;

import hushcount.wire.HashRange;

/** Applies effects to a slot in blocks, and fetches each block's cache lines together. It searches no list of plays. */
final class Replayer {
    private static final int BLOCK = 128;

    private final Slot slot;
    private final Region region;
    private final Effects effects;
    private final Lines lines;
    private final long[] plays;
    private final long[] capStates;

    // For each of the block's effects that is in the slot's range.
    private final int[] places;
    private final long[] idHashes;
    private final long[] indexHashes;
    private final int[] guesses;
    private int count;

    Replayer(Slot slot, Effects effects) {
        this.slot = slot;
        this.region = slot.region();
        this.effects = effects;
        int block = Math.min(BLOCK, effects.count());
        lines = new Lines(3 * block);
        plays = new long[region.keys];
        capStates = new long[region.keys];
        places = new int[block];
        idHashes = new long[block];
        indexHashes = new long[block];
        guesses = new int[block];
    }

    /** Returns how many of the effects were in the slot's range. */
    int replay() {
        int replayed = 0;
        for (int from = 0; from < effects.count(); from += BLOCK) {
            select(from, Math.min(effects.count(), from + BLOCK));
            fetchFiltersAndIndexes();
            rememberIds();
            if (!slot.hasOnlyIds()) {
                fetchHeads();
                applyAll();
            }
            replayed += count;
        }
        return replayed;
    }

    private void select(int from, int to) {
        HashRange range = slot.range();
        count = 0;
        for (int effect = from; effect < to; effect++) {
            long hash = effects.listenerHash(effect);
            places[count] = effect;
            idHashes[count] = IdFilter.hash(hash, effects.id(effect));
            indexHashes[count] = Listeners.indexHash(region, hash, effects.listenerTag(effect));
            count += range.contains(hash) ? 1 : 0;
        }
    }

    private void fetchFiltersAndIndexes() {
        for (int at = 0; at < count; at++) {
            lines.add(IdFilter.line(region, idHashes[at]));
            lines.add(region.listenerIndex.home(indexHashes[at]));
        }
        lines.fetch();
    }

    private void rememberIds() {
        for (int at = 0; at < count; at++) {
            IdFilter.add(IdFilter.line(region, idHashes[at]), idHashes[at]);
        }
    }

    private void fetchHeads() {
        for (int at = 0; at < count; at++) {
            guesses[at] = Listeners.guess(region, indexHashes[at]);
            Listeners.listHead(region, guesses[at], lines);
        }
        lines.fetch();
    }

    private void applyAll() {
        for (int at = 0; at < count; at++) {
            int effect = places[at];
            long hash = effects.listenerHash(effect);
            int tag = effects.listenerTag(effect);
            for (int keyIndex = 0; keyIndex < plays.length; keyIndex++) {
                plays[keyIndex] = effects.play(effect, keyIndex);
                capStates[keyIndex] = effects.capState(effect, keyIndex);
            }
            int samples = slot.apply(Listeners.find(region, hash, tag, guesses[at]), hash, tag, plays, capStates);
            slot.hasWrongSamples |= samples != effects.samples(effect);
        }
    }
}
