package hushcount.server.ledger.protocol;

import hushcount.privacy.Activity;
import hushcount.privacy.Delays;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.Tallies;
import hushcount.privacy.TallyRule;
import hushcount.server.identity.Genesis;
import hushcount.wire.SipHash;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What a reserved key over everyone counts. */
sealed interface ReservedKey {
    record Tally(int keyIndex, int tier) implements ReservedKey {}

    record Level(int level) implements ReservedKey {}

    enum Delay implements ReservedKey {
        WHOLE_SAMPLE,
        CLASS
    }

    /** Finds them by their hashes without boxing, since light listeners' events have nearly as many such rows as others. */
    final class Table {
        private final long[] hashes;
        private final @Nullable ReservedKey[] keys;

        Table(Genesis.HashKey countKey) {
            Map<Long, ReservedKey> all = byHash(countKey);
            hashes = new long[8 * Integer.highestOneBit(all.size())];
            keys = new ReservedKey[hashes.length];
            all.forEach((hash, key) -> {
                int cell = cellOf(hash);
                hashes[cell] = hash;
                keys[cell] = key;
            });
        }

        @Nullable
        ReservedKey find(long hash) {
            return keys[cellOf(hash)];
        }

        private int cellOf(long hash) {
            int cell = (int) hash & (hashes.length - 1);
            while (hashes[cell] != hash && keys[cell] != null) {
                cell = (cell + 1) & (hashes.length - 1);
            }
            return cell;
        }
    }

    /** All that any day can have. */
    private static Map<Long, ReservedKey> byHash(Genesis.HashKey countKey) {
        Map<Long, ReservedKey> all = new HashMap<>();
        BiConsumer<byte[], ReservedKey> add =
                (key, meaning) -> all.put(SipHash.hash64(countKey.k0(), countKey.k1(), key), meaning);
        for (int keyIndex = 0; keyIndex < Parameters.MAX_KEYS; keyIndex++) {
            for (int tier = 0; tier < TallyRule.tiers(RuleVersions.NEWEST); tier++) {
                int index = Tallies.indexOfTier(tier, keyIndex, false);
                add.accept(KeyCodec.encode(index, Tallies.fieldsOfTier(tier, false)), new Tally(keyIndex, tier));
                add.accept(KeyCodec.encode(index, Tallies.fieldsOfTier(tier, true)), new Tally(keyIndex, tier));
            }
        }
        List<byte[]> levels = Activity.keys();
        for (int level = 0; level < levels.size(); level++) {
            add.accept(levels.get(level), new Level(level));
        }
        add.accept(Delays.sampleKey(List.of()), Delay.WHOLE_SAMPLE);
        for (int delayClass = 0; delayClass < Delays.CLASSES; delayClass++) {
            add.accept(Delays.classKey(List.of(), delayClass), Delay.CLASS);
        }
        return all;
    }
}
