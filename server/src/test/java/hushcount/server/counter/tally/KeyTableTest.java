package hushcount.server.counter.tally;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.KeyId;
import hushcount.server.counter.file.KeyIndex;
import hushcount.server.counter.file.Pages;
import hushcount.server.store.Mappings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class KeyTableTest {
    private static final int KEYS = 300_000;

    /** It spills from about 70,000 keys on. */
    private static final long SMALL_MACHINE = 24 << 20;

    @TempDir
    Path root;

    @Test
    void keysThatShareATagStayApartAsTheTableGrowsAndSpills() {
        Pages pages = new Pages(root, SMALL_MACHINE);
        try (KeyTable table = new KeyTable(pages.lease(), 0)) {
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
    void tagsThatShareALineAndAMarkOrLookLikeAFreeSlotAreAllFound() {
        try (KeyTable table = new KeyTable(new Pages(root, SMALL_MACHINE).lease(), 0)) {
            List<KeyId> ids = new ArrayList<>();
            for (int number = 0; number < 60; number++) {
                // The first line and the last, whose search wraps around; some marks twice, 0 too; and each tag twice.
                int tag = (number / 4 * 96) ^ -(number / 2 % 2);
                ids.add(new KeyId(tag, number));
                KeyBatch batch = new KeyBatch();
                ids.forEach(id -> batch.add(id.tag(), id.fingerprint()));
                batch.add(tag, number);
                table.intern(batch);
                assertThat(Arrays.copyOf(batch.ordinals, number + 1))
                        .isEqualTo(IntStream.rangeClosed(0, number).toArray());
                assertThat(batch.ordinals[number + 1]).isEqualTo(number);
                assertThat(ids).allMatch(id -> table.index().ordinalOf(id) == id.fingerprint());
                assertThat(table.index().ordinalOf(new KeyId(0, -1))).isEqualTo(KeyIndex.ABSENT);
            }
        }
    }

    @Test
    void aRestoredTableThatSpillsFindsItsKeysAndLaterOnes() {
        int restored = 200_000;
        try (KeyTable table = new KeyTable(new Pages(root, SMALL_MACHINE).lease(), 5)) {
            KeyBatch batch = new KeyBatch();
            for (int number = 0; number < restored; number++) {
                batch.size = 0;
                batch.add(id(number).tag(), id(number).fingerprint());
                table.restore(batch, new long[] {1}, restored);
            }
            KeyIndex index = table.index();
            assertThat(IntStream.range(0, restored)).allMatch(number -> index.ordinalOf(id(number)) == number);
            int[] later = intern(table, restored, KEYS);
            KeyIndex grown = table.index();
            assertThat(IntStream.range(0, KEYS))
                    .allMatch(number ->
                            grown.ordinalOf(id(number)) == (number < restored ? number : later[number - restored]));
        }
    }

    @Test
    void aReaderFindsEveryKnownKeyAndNoNewerOneWhileTheTableGrows() {
        try (KeyTable table = new KeyTable(new Pages(root, SMALL_MACHINE).lease(), 0)) {
            int known = 100_000;
            int[] ordinals = intern(table, 0, known);
            KeyIndex index = table.index();
            CompletableFuture<int[]> growth = CompletableFuture.supplyAsync(() -> intern(table, known, KEYS));
            try {
                for (int i = 0; i < 2000 || !growth.isDone(); i++) {
                    int number = i % 2000 * 100;
                    assertThat(index.ordinalOf(id(number)))
                            .isEqualTo(number < known ? ordinals[number] : KeyIndex.ABSENT);
                }
            } finally {
                growth.join();
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aLookUpTouchesTheSameScratchPageWhetherAndWheneverItsKeyWasPlayed() throws IOException {
        try (KeyTable table = new KeyTable(new Pages(root, SMALL_MACHINE).lease(), 0)) {
            int[] ordinals = intern(table, 0, KEYS);
            KeyIndex index = table.index();
            Mappings scratch = new Mappings(root);
            Set<Set<Long>> seen = new HashSet<>();
            // The first keys are in memory, most are in the scratch file, and the last have only just been added.
            for (int number = 0; number < KEYS; number += 1000) {
                KeyId played = id(number);
                Set<Long> touched = scratch.touchedBy(() -> index.ordinalOf(played));
                assertThat(index.ordinalOf(played)).isEqualTo(ordinals[number]);
                assertThat(touched).hasSize(1);
                for (KeyId unplayed : List.of(new KeyId(played.tag() ^ 1, 1), new KeyId(played.tag(), 1))) {
                    assertThat(scratch.touchedBy(() -> index.ordinalOf(unplayed)))
                            .isEqualTo(touched);
                }
                seen.add(touched);
            }
            assertThat(seen).hasSizeGreaterThan(20);
            assertThat(table.bytes()).isLessThanOrEqualTo(48L * KEYS);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aBlankedScratchFileRefusesPlayedAndUnplayedKeysAlike() throws IOException {
        try (KeyTable table = new KeyTable(new Pages(root, SMALL_MACHINE).lease(), 0)) {
            intern(table, 0, KEYS);
            new Mappings(root).blank();
            for (int number = 0; number < 2 * KEYS; number += 1000) {
                KeyId key = id(number);
                assertThatThrownBy(() -> table.index().ordinalOf(key)).isInstanceOf(DamageException.class);
            }
        }
    }

    @Test
    void aCountThatComesBackOutOfDateIsNeverWritten() {
        try (KeyTable table = new KeyTable(new Pages(root, SMALL_MACHINE).lease(), 0)) {
            int ordinal = intern(table, 0, 200_000)[199_990];
            KeyId key = id(199_990);
            ChangedCounts counts = new ChangedCounts(table);
            NewestMinute minute = new NewestMinute(0, table.entries(), new BitSet());
            counts.add(ordinal, key.tag(), key.fingerprint(), 700);
            counts.run(minute, new RowBatch());
            counts.clear();

            table.entries().setCount(table.entries().at(ordinal), key.tag(), key.fingerprint(), 200);
            counts.add(ordinal, key.tag(), key.fingerprint(), 1);
            assertThatThrownBy(() -> counts.run(minute, new RowBatch())).isInstanceOf(DamageException.class);
            assertThatThrownBy(() -> table.ids(ordinal, ordinal + 1)).isInstanceOf(DamageException.class);
        }
    }

    @Test
    void aDamagedEntryIsNeverFiled() {
        try (KeyTable table = new KeyTable(new Pages(root, SMALL_MACHINE).lease(), 0)) {
            int ordinal = intern(table, 0, 200_000)[199_990];
            KeyId key = id(199_990);
            table.entries().setCount(table.entries().at(ordinal), key.tag(), key.fingerprint() ^ 1, 5);
            assertThatThrownBy(() -> intern(table, 200_000, KEYS)).isInstanceOf(DamageException.class);
        }
    }

    @Test
    void keysThatKeepComingEndInAWarningAndThenARefusal() {
        Pages pages = new Pages(root, SMALL_MACHINE);
        try (KeyTable table = new KeyTable(pages.lease(), 0)) {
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
        try (Pages.Lease pages = new Pages(root, Environment.SYSTEM.memoryBytes()).lease()) {
            Entries entries = new Entries(pages);
            entries.reserve(1);
            long entry = entries.at(entries.appendReserved(7, 8));
            for (long count : new long[] {1, 0xffff_fffeL, 0xffff_ffffL, 1L << 32, 1L << 40}) {
                entries.setCount(entry, 7, 8, count);
                assertThat(entries.count(entry)).isEqualTo(count);
                assertThat(Entries.holds(entry, 7, 8)).isTrue();
            }
        }
    }

    @Test
    void aDamagedEntryNeverMakesItsKeyLookAbsent() {
        try (KeyTable table = new KeyTable(new Pages(root, Environment.SYSTEM.memoryBytes()).lease(), 0)) {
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
