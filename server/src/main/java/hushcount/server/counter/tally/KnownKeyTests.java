package hushcount.server.counter.tally;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.adaptive.KnownKeys;
import hushcount.privacy.noise.Salts;
import hushcount.server.catalogue.KnownKey;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.KeyId;
import java.util.BitSet;
import java.util.List;

/**
 * A shard's known keys. All are tested, played or not, so each gets an ordinal. Their bars for the next test are derived
 * a part in each minute before it, which leaves that minute's end only integers to compare.
 */
final class KnownKeyTests {
    private static final int SPAN = KnownKeys.nextTest(0) + 1;

    private final Plan plan;
    private final KeyHasher hasher;
    private final KeyTable table;
    private final List<KnownKey> keys;
    private final int[] ordinals;
    private final long[] bars;
    private final KeyBatch batch = new KeyBatch();
    private final long[] counts = new long[KeyBatch.MOST];
    private int interned;
    private int withBar;

    KnownKeyTests(Plan plan, KeyHasher hasher, KeyTable table, List<KnownKey> planned) {
        this.plan = plan;
        this.hasher = hasher;
        this.table = table;
        // 4.0.0 drafted known keys also for rollups that it then left out of the plan.
        int keyIndexes = plan.calibration().parameters().keys().size();
        keys = planned.stream()
                .filter(key -> KeyCodec.keyIndex(key.bytes(), 0) < keyIndexes)
                .toList();
        ordinals = new int[keys.size()];
        bars = new long[keys.size()];
    }

    /** Does the work that is due by this minute, which is open. {@code listed} has ordinals. */
    void prepare(int minute, Salts salts, BitSet listed) {
        int test = KnownKeys.nextTest(minute);
        int due = Math.toIntExact((long) keys.size() * Math.min(SPAN - 1, minute % SPAN + 1) / (SPAN - 1));
        intern(due);
        for (; withBar < due; withBar++) {
            KnownKey key = keys.get(withBar);
            bars[withBar] = listed.get(ordinals[withBar])
                    ? Long.MAX_VALUE
                    : plan.publisher(salts).knownKeyBar(key.bytes(), test, key.deviations());
        }
    }

    /** Names the keys that pass at the end of a minute of tests, perhaps twice. It must have been prepared. */
    void select(Candidates.Visitor passed) {
        for (int first = 0; first < keys.size(); first += batch.size) {
            batch.size = Math.min(KeyBatch.MOST, keys.size() - first);
            System.arraycopy(ordinals, first, batch.ordinals, 0, batch.size);
            table.entries().counts(batch, counts);
            for (int i = 0; i < batch.size; i++) {
                table.entries().requireUpToDate(ordinals[first + i]);
                if (counts[i] >= bars[first + i]) {
                    passed.key(ordinals[first + i], keys.get(first + i).bytes());
                }
            }
        }
        dropBars();
    }

    void dropBars() {
        withBar = 0;
    }

    private void intern(int end) {
        for (; interned < end; interned += batch.size) {
            batch.size = 0;
            for (KnownKey key : keys.subList(interned, Math.min(end, interned + KeyBatch.MOST))) {
                KeyId id = hasher.id(key.bytes());
                batch.add(id.tag(), id.fingerprint());
            }
            table.intern(batch);
            System.arraycopy(batch.ordinals, 0, ordinals, interned, batch.size);
        }
    }
}
