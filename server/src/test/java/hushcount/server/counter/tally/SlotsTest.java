package hushcount.server.counter.tally;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.counter.file.Pages;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A slot keeps only a part of its tag, and must still tell it from every other. */
class SlotsTest {
    private final Map<Integer, List<Integer>> added = new HashMap<>();
    private final KeyBatch batch = new KeyBatch();
    private Pages.Lease pages;
    private Slots slots;

    @BeforeEach
    void open(@TempDir Path root) {
        pages = new Pages(root, 1L << 30).lease();
        slots = new Slots(pages);
    }

    @AfterEach
    void close() {
        pages.close();
    }

    @Test
    void evenTagsTakeAboutTenBytesEachAndNoneIsTakenForOneThatDiffersInABit() {
        Random random = new Random(1);
        int keys = 300_000;
        for (int ordinal = 0; ordinal < keys; ordinal++) {
            add(random.nextInt(), ordinal);
        }
        assertThat(pages.bytes()).isLessThan(11L * keys);
        expectAdded(3);
    }

    @Test
    void tagsThatCrowdAFewLinesAtEitherEndSurviveTheSplitsThatTheyCause() {
        Random random = new Random(2);
        for (int ordinal = 0; ordinal < 6000; ordinal++) {
            add(random.nextInt(1 << 20) ^ -(ordinal % 2), ordinal);
        }
        expectAdded(Integer.SIZE);
    }

    @Test
    void aPageSplitsForAnOrdinalThatItHasNoBitsFor() {
        Random random = new Random(3);
        for (int bits = 1; bits <= 30; bits++) {
            add(random.nextInt(), (1 << bits) - 2);
            add(random.nextInt(), (1 << bits) - 1);
        }
        expectAdded(Integer.SIZE);
    }

    private void add(int tag, int ordinal) {
        while (!slots.tryAdd(tag, ordinal)) {
            slots.split(tag);
        }
        added.computeIfAbsent(tag, _ -> new ArrayList<>()).add(ordinal);
    }

    /** Seeks each tag, and so many that differ from it in one bit. */
    private void expectAdded(int neighbours) {
        assertThat(added.keySet().stream()
                        .flatMapToInt(tag -> IntStream.rangeClosed(0, neighbours)
                                .map(step -> step == 0 ? tag : tag ^ (1 << (tag + step))))
                        .filter(tag -> !isFoundAsAdded(tag)))
                .isEmpty();
    }

    private boolean isFoundAsAdded(int tag) {
        List<Integer> expected = added.getOrDefault(tag, List.of());
        batch.size = 0;
        batch.add(tag, 0);
        boolean isLeft = slots.find(batch) == 1;
        return (isLeft || expected.contains(batch.ordinals[0]))
                && IntStream.iterate(0, skipped -> skipped + 1)
                        .map(skipped -> slots.ordinal(tag, skipped))
                        .takeWhile(ordinal -> ordinal >= 0)
                        .sorted()
                        .boxed()
                        .toList()
                        .equals(expected);
    }
}
