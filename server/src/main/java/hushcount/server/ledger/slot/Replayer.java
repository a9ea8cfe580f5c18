package hushcount.server.ledger.slot;

import hushcount.wire.HashRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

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

    /** See {@link Slot#replay(Effects, int[], int)}. */
    void replay(int @Nullable [] owners, int offset) {
        if (owners != null) {
            Arrays.fill(owners, offset, offset + effects.count(), Listeners.ABSENT);
        }
        for (int from = 0; from < effects.count(); from += BLOCK) {
            select(from, Math.min(effects.count(), from + BLOCK));
            int ids = slot.ignoresIds() ? 0 : count;
            region.makeRoomForIds(ids);
            listIndexes();
            region.filter.addAll(idHashes, ids, lines);
            if (!slot.hasOnlyIds()) {
                fetchHeads();
                applyAll();
                for (int at = 0; owners != null && at < count; at++) {
                    owners[offset + places[at]] = guesses[at];
                }
            }
        }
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

    private void listIndexes() {
        for (int at = 0; at < count; at++) {
            lines.add(region.listenerIndex.home(indexHashes[at]));
        }
    }

    private void fetchHeads() {
        for (int at = 0; at < count; at++) {
            guesses[at] = Listeners.guess(region, indexHashes[at]);
            Listeners.listHead(region, guesses[at], lines);
        }
        lines.fetch();
    }

    /** Afterwards the guesses are right. */
    private void applyAll() {
        for (int at = 0; at < count; at++) {
            int effect = places[at];
            long hash = effects.listenerHash(effect);
            int tag = effects.listenerTag(effect);
            int found = Listeners.find(region, hash, tag, guesses[at]);
            guesses[at] = found == Listeners.ABSENT ? region.listeners : found;
            for (int keyIndex = 0; keyIndex < plays.length; keyIndex++) {
                plays[keyIndex] = effects.play(effect, keyIndex);
                capStates[keyIndex] = effects.capState(effect, keyIndex);
            }
            int samples = slot.apply(slot.sampleAudit, found, hash, tag, plays, capStates);
            slot.hasWrongSamples |= samples != effects.samples(effect);
        }
    }
}
