package hushcount.server.counter;

import static hushcount.server.counter.CounterCluster.DAY;
import static hushcount.server.counter.CounterCluster.MIDNIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import hushcount.fixtures.Eventually;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Page;
import hushcount.server.counter.query.Row;
import hushcount.server.view.View;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CountingTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @EnumSource
    void everyReadMatchesTheReferenceWhileTheDayIsOpenAndFromItsArchive(Lookups lookups) {
        Parameters usual = Parameters.DEFAULT;
        Parameters parameters =
                new Parameters(usual.epsilon(), usual.delta(), lookups, usual.caps(), usual.keys(), usual.estimation());
        Random random = new Random(1);
        try (var cluster = new CounterCluster(root, 1, parameters, MIDNIGHT, "n1")) {
            int minute = MIDNIGHT;
            for (int round = 0; minute < MIDNIGHT + 1300; round++) {
                cluster.play(20);
                cluster.ledgers.seal(minute, round % 30 == 9 ? 10 + round : 0);
                minute += random.nextInt(3) == 0 ? 1 + random.nextInt(70) : 1;
            }
            cluster.playThrough(minute);
            expectEverything(new Expect(cluster, DAY), minute);

            cluster.playThrough(MIDNIGHT + 1445);
            cluster.playThrough(MIDNIGHT + 1446);
            Eventually.await(
                    "the day is archived",
                    () -> IntStream.range(0, CounterCluster.SHARDS)
                            .allMatch(shard -> Files.exists(cluster.file("n1", shard, DAY, "archive"))));
            expectEverything(new Expect(cluster, DAY), minute);
            new Expect(cluster, DAY + 1).everySeries();
        }
    }

    @Test
    void countsPastTwoToThe32AreRightAfterARestart() {
        try (var cluster = new CounterCluster(root, 2, Parameters.DEFAULT, MIDNIGHT, "n1")) {
            int minute = MIDNIGHT;
            for (long events : List.of((1L << 24) - 2, 1L, 1L, 1L << 31, 1L << 40)) {
                cluster.ledgers.write(1, List.of(Map.entry(Reference.key(500), events)));
                cluster.reference(DAY).add(Reference.key(500), minute, events);
                cluster.playThrough(minute++);
            }
            cluster.trim();
            cluster.stop("n1");
            cluster.start("n1");
            cluster.ledgers.write(1, List.of(Map.entry(Reference.key(500), 5L)));
            cluster.reference(DAY).add(Reference.key(500), minute, 5);
            cluster.playThrough(minute);
            new Expect(cluster, DAY).everySeries();
        }
    }

    @Test
    void aLargeReleaseComesInPagesWithoutGapsOrRepeats() {
        try (var cluster = new CounterCluster(root, 3, Parameters.DEFAULT.withEpsilon(1e7), MIDNIGHT, "n1")) {
            int keys = 70_000;
            cluster.ledgers.write(
                    1,
                    IntStream.range(0, keys)
                            .mapToObj(i -> Map.entry(Reference.key(i), 200L + i % 1000))
                            .toList());
            cluster.ledgers.seal(MIDNIGHT, 0);
            cluster.publishThrough(MIDNIGHT);
            View view = cluster.current();
            View.Published day = view.newestOf(DAY).orElseThrow();
            List<Row> rows = new ArrayList<>();
            int pages = 0;
            for (Page page = null; page == null || !page.last(); pages++) {
                byte[] after = page == null ? new byte[0] : page.next();
                page = cluster.reader()
                        .listed(view.topology(), day, MIDNIGHT, KeyFilter.all(0), after)
                        .join();
                rows.addAll(page.rows());
            }
            assertThat(pages).isGreaterThan(1);
            assertThat(rows).hasSize(keys).isSortedAccordingTo(Row.BY_KEY);
            assertThat(rows.stream()
                            .map(row -> KeyCodec.decode(row.key()))
                            .distinct()
                            .count())
                    .isEqualTo(keys);
            List<Row> top = cluster.reader()
                    .top(view.topology(), day, MIDNIGHT, KeyFilter.all(0), 250)
                    .join();
            assertThat(top.stream().map(Row::key))
                    .containsExactlyElementsOf(rows.stream()
                            .sorted(Row.LARGEST_FIRST)
                            .limit(250)
                            .map(Row::key)
                            .toList());
        }
    }

    @Test
    void theOrderInWhichKeysWerePlayedShowsInNoAnswer() {
        List<Integer> order = new ArrayList<>(IntStream.range(0, 500).boxed().toList());
        List<List<String>> answers = new ArrayList<>();
        for (int run = 0; run < 2; run++) {
            Collections.shuffle(order, new Random(run));
            // Without noise, every count is tied with many others.
            try (var cluster = new CounterCluster(
                    root.resolve("run" + run), 5, Parameters.DEFAULT.withEpsilon(1e7), MIDNIGHT, "n1")) {
                cluster.ledgers.write(
                        1,
                        order.stream()
                                .map(i -> Map.entry(Reference.key(i), 200L + i % 3))
                                .toList());
                cluster.ledgers.seal(MIDNIGHT, 0);
                cluster.publishThrough(MIDNIGHT);
                View view = cluster.current();
                View.Published day = view.newestOf(DAY).orElseThrow();
                KeyFilter all = KeyFilter.all(0);
                Page release = cluster.reader()
                        .listed(view.topology(), day, MIDNIGHT, all, new byte[0])
                        .join();
                List<Row> top = cluster.reader()
                        .top(view.topology(), day, MIDNIGHT, all, 200)
                        .join();
                answers.add(Stream.concat(release.rows().stream(), top.stream())
                        .map(row -> KeyCodec.decode(row.key()) + " " + row.count())
                        .toList());
            }
        }
        assertThat(answers.getFirst()).hasSize(700).isEqualTo(answers.getLast());
    }

    @Test
    void aClosedMinuteCannotBeReadBeforeItIsPublished() {
        try (var cluster = new CounterCluster(root, 4, Parameters.DEFAULT, MIDNIGHT, "n1")) {
            cluster.playThrough(MIDNIGHT);
            cluster.play(50);
            cluster.ledgers.seal(MIDNIGHT + 1, 0);
            cluster.play(50);
            Eventually.await(
                    "the next minute is closed",
                    () -> cluster.service("n1").report().stream()
                            .allMatch(copy -> copy.digests().size() == 1));
            Expect expect = new Expect(cluster, DAY);
            expect.newest();
            assertThatIllegalArgumentException().isThrownBy(() -> expect.lookUps(MIDNIGHT + 1));
            cluster.awaitWhole();
        }
    }

    private static void expectEverything(Expect expect, int minute) {
        expect.everySeries();
        expect.lookUps(MIDNIGHT + 143, MIDNIGHT + 700);
        int early = expect.release(MIDNIGHT + 500, KeyFilter.all(0));
        assertThat(expect.release(minute, KeyFilter.all(0)))
                .isGreaterThan(early)
                .isLessThan(250);
        assertThat(expect.release(minute, new KeyFilter(0, Map.of(1, "r2"), "T1")))
                .isPositive();
        assertThat(expect.release(minute, KeyFilter.all(1))).isZero();
        expect.top(minute, KeyFilter.all(0), 10);
        expect.top(MIDNIGHT + 700, new KeyFilter(0, Map.of(1, "r1"), ""), 1000);
        expect.risers(MIDNIGHT + 300, minute, 60);
    }
}
