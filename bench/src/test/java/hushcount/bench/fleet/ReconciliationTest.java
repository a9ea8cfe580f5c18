package hushcount.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.bench.Figures;
import hushcount.generator.Event;
import hushcount.generator.EventText;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Quirks;
import hushcount.generator.Regions;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import hushcount.generator.load.Sender;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Two producers and a noiseless stand-in for the cluster, over four minutes with a midnight in the middle. */
class ReconciliationTest {
    private static final Instant START = Instant.parse("2026-03-05T23:58:00Z");
    private static final Span SPAN = Span.covering(START, START.plusSeconds(240));
    private static final Traffic TRAFFIC = new Traffic(
            new Model(Shape.REALISTIC.withListeners(20_000), 1),
            Pace.steady(200, Duration.ofMinutes(4)),
            new Quirks(0, Duration.ofMinutes(1), 0.05, 0.1),
            START.toEpochMilli());
    private static final Sample SAMPLE = new Sample(TRAFFIC);
    private static final List<Books> BOOKS = new ArrayList<>();
    private static final List<Counted> COUNTED = new ArrayList<>();

    private record Counted(Sample.Key key, int minute) {}

    /** Takes one event at a time. */
    private static final class StandIn implements Sender {
        private final EventText text = new EventText(TRAFFIC.model());
        private final Set<Long> ids = new HashSet<>();
        private final Verdicts verdict = new Verdicts(1);

        @Override
        public void add(Event event) {
            int minute = (int) (event.timeMillis() / 60_000);
            boolean fresh = ids.add(event.id());
            verdict.set(0, fresh ? Verdict.COUNTED : Verdict.DUPLICATE, minute);
            if (fresh) {
                Sample.Key key = new Sample.Key(text.trackId(event.track()), Regions.code(event.region()));
                COUNTED.add(new Counted(key, minute - (int) (START.getEpochSecond() / 60)));
            }
        }

        @Override
        public CompletableFuture<Verdicts> send() {
            return CompletableFuture.completedFuture(verdict);
        }
    }

    @BeforeAll
    static void produce() throws InterruptedException {
        StandIn cluster = new StandIn();
        List<Bookkeeper> keepers = List.of(new Bookkeeper(SAMPLE, SPAN), new Bookkeeper(SAMPLE, SPAN));
        List<Sender> senders =
                keepers.stream().map(keeper -> keeper.around(cluster)).toList();
        Event event = new Event();
        for (int index = 0; index < TRAFFIC.pace().events(); index++) {
            TRAFFIC.read(index, event);
            senders.get(index % 2).add(event);
            senders.get(index % 2).send().join();
        }
        keepers.forEach(keeper -> BOOKS.add(keeper.books()));
    }

    @Test
    void rightCountsPassAndTheTotalsAreTrue() {
        JsonNode figures = reconcile(BOOKS, published());

        assertThat(figures.required("problems")).isEmpty();
        assertThat(figures.required("values_checked").asInt()).isEqualTo(20_004);
        assertThat(figures.required("counted").asInt()).isEqualTo(COUNTED.size());
        assertThat(figures.required("distinct_keys").asLong())
                .isCloseTo(COUNTED.stream().map(Counted::key).distinct().count(), withinPercentage(3));
    }

    @Test
    void oneEventTooManyIsFoundInAnySampledKeyOrRelease() {
        Published key = published();
        key.checkpoints().getLast()[9_999]++;
        Published release = published();
        release.headSums()[2]++;

        assertThat(reconcile(BOOKS, key).required("problems").toString()).contains("wrong count: sampled key 9999");
        assertThat(reconcile(BOOKS, release).required("problems").toString()).contains("wrong count", "T00:00:00Z");
    }

    @Test
    void eachKeyIsHeldToItsOwnNoise() {
        Published published = published();
        published.checkpointStddevs().getLast()[9_999] = 10;
        published.checkpoints().getLast()[9_999] += 10;
        assertThat(reconcile(BOOKS, published).required("problems")).isEmpty();

        published.checkpoints().getLast()[9_998] += 10;
        assertThat(reconcile(BOOKS, published).required("problems").toString()).contains("sampled key 9998");
    }

    @Test
    void anEventWithoutAVerdictMayBeInItsOwnMinuteOrLaterButOnlyOnce() throws InterruptedException {
        Bookkeeper stalled = new Bookkeeper(SAMPLE, SPAN);
        Sender sender = stalled.around(new Sender() {
            @Override
            public void add(Event event) {}

            @Override
            public CompletableFuture<Verdicts> send() {
                return new CompletableFuture<>();
            }
        });
        Event event = new Event();
        long index = TRAFFIC.pace().events();
        do {
            TRAFFIC.read(--index, event);
        } while (event.resent() || SAMPLE.numberOf(Sample.keyOf(event)) != 0);
        sender.add(event);
        var _ = sender.send();
        List<Books> books = List.of(BOOKS.getFirst(), BOOKS.getLast(), stalled.books());

        Published once = published();
        once.headSums()[3]++;
        once.checkpoints().getLast()[0]++;
        Published twice = published();
        twice.headSums()[3] += 2;
        Published early = published();
        early.headSums()[2]++;
        assertThat(new Reconciliation(SPAN, 3, books, once).problems())
                .containsExactly("1 events got no verdict, and may have been counted");
        assertThat(new Reconciliation(SPAN, 3, books, twice).problems().getLast())
                .startsWith("wrong count");
        assertThat(new Reconciliation(SPAN, 3, books, early).problems().getLast())
                .startsWith("wrong count");
    }

    @Test
    void aMissingProducerIsNoPass() {
        assertThat(reconcile(BOOKS.subList(0, 1), published()).required("problems"))
                .singleElement()
                .asString()
                .contains("1 producers left no file");
    }

    private static JsonNode reconcile(List<Books> books, Published published) {
        Figures figures = new Figures();
        int exitCode = new Reconciliation(SPAN, 2, books, published).print(figures);
        assertThat(exitCode == 0).isEqualTo(figures.json().required("problems").isEmpty());
        return figures.json();
    }

    private static Published published() {
        return new Published(
                IntStream.range(0, 4)
                        .mapToLong(minute ->
                                Arrays.stream(values(minute), 0, Sample.HEAD).sum())
                        .toArray(),
                new double[4],
                List.of(values(1), values(3)),
                List.of(new double[2][SAMPLE.keys().size()]),
                0,
                0);
    }

    private static long[] values(int minute) {
        var counts = COUNTED.stream()
                .filter(event -> event.minute <= minute && event.minute / 2 == minute / 2)
                .collect(Collectors.groupingBy(Counted::key, Collectors.counting()));
        return SAMPLE.keys().stream()
                .mapToLong(key -> counts.getOrDefault(key, 0L))
                .toArray();
    }
}
