package hushcount.server.counter.tally;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.KeyId;
import hushcount.server.counter.file.KeyIndex;
import hushcount.server.counter.file.Pages;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyTableTest {
    private static final int KEYS = 300_000;

    @TempDir
    Path root;

    @Test
    void keysThatShareATagStayApartAsTheTableGrowsAndSpills() {
        Pages pages = new Pages(root, 24 << 20);
        try (KeyTable table = new KeyTable(pages.lease())) {
            int[] ordinals = intern(table, 0, KEYS);
            assertThat(intern(table, 0, KEYS)).isEqualTo(ordinals);
            assertThat(table.entries().size()).isEqualTo(KEYS);
            Set<Integer> found = new HashSet<>();
            KeyIndex index = table.index();
            for (int number = 0; number < KEYS; number++) {
                assertThat(index.ordinalOf(id(number))).isEqualTo(ordinals[number]);
                found.add(ordinals[number]);
            }
            assertThat(found).hasSize(KEYS);
            assertThat(index.ordinalOf(new KeyId(id(0).tag(), 1))).isEqualTo(KeyIndex.ABSENT);
            assertThat(pages.residentBytes()).isLessThan(table.bytes());
        }
        assertThat(pages.residentBytes()).isZero();
    }

    @Test
    void aReaderFindsEveryKnownKeyAndNoNewerOneWhilePagesSplit() {
        try (KeyTable table = new KeyTable(new Pages(root).lease())) {
            int[] ordinals = intern(table, 0, 1000);
            KeyIndex index = table.index();
            CompletableFuture<int[]> growth = CompletableFuture.supplyAsync(() -> intern(table, 1000, KEYS));
            try {
                for (int i = 0; i < 2000 || !growth.isDone(); i++) {
                    int number = i % 2000;
                    assertThat(index.ordinalOf(id(number)))
                            .isEqualTo(number < 1000 ? ordinals[number] : KeyIndex.ABSENT);
                }
            } finally {
                growth.join();
            }
        }
    }

    @Test
    void keysThatKeepComingEndInAWarningAndThenARefusal() {
        Pages pages = new Pages(root, 24 << 20);
        try (KeyTable table = new KeyTable(pages.lease())) {
            int keys = 0;
            for (; pages.hasRoom(); keys += 1000) {
                intern(table, keys, keys + 1000);
            }
            int fitted = keys + 1000;
            intern(table, keys, fitted);
            assertThatThrownBy(() -> intern(table, fitted, 10 * KEYS)).hasMessageContaining("add nodes");
        }
    }

    @Test
    void aCountOfAnySizeIsKept() {
        try (Pages.Lease pages = new Pages(root).lease()) {
            Entries entries = new Entries(pages);
            long entry = entries.at(entries.append(7, 8));
            for (long count : new long[] {1, 0xffff_fffeL, 0xffff_ffffL, 1L << 32, 1L << 40}) {
                entries.setCount(entry, 7, 8, count);
                assertThat(entries.count(entry)).isEqualTo(count);
                assertThat(Entries.holds(entry, 7, 8)).isTrue();
            }
        }
    }

    @Test
    void aDamagedEntryNeverMakesItsKeyLookAbsent() {
        try (KeyTable table = new KeyTable(new Pages(root).lease())) {
            intern(table, 0, 1);
            KeyId key = id(0);
            for (int bit = 0; bit < Long.SIZE; bit++) {
                // The count is stored as if the fingerprint had another bit, so the two no longer fit.
                table.entries().setCount(table.entries().at(0), key.tag(), key.fingerprint() ^ 1L << bit, 5);
                assertThatThrownBy(() -> table.index().ordinalOf(key)).isInstanceOf(DamageException.class);
            }
        }
    }

    private static int[] intern(KeyTable table, int from, int to) {
        int[] ordinals = new int[to - from];
        KeyBatch batch = new KeyBatch();
        for (int first = from; first < to; first += KeyBatch.MOST) {
            batch.size = 0;
            for (int number = first; number < Math.min(to, first + KeyBatch.MOST); number++) {
                batch.add(id(number).tag(), id(number).fingerprint());
            }
            table.intern(batch);
            System.arraycopy(batch.ordinals, 0, ordinals, first - from, batch.size);
        }
        return ordinals;
    }

    /** Every tenth key has the tag of the one before. */
    private static KeyId id(int number) {
        int tag = new SplittableRandom(number % 10 == 9 ? number - 1 : number).nextInt();
        return new KeyId(tag, new SplittableRandom(~number).nextLong());
    }
}
