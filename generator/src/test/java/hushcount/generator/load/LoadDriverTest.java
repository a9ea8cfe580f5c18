package hushcount.generator.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.generator.Event;
import hushcount.generator.EventText;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Quirks;
import hushcount.generator.Regions;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadDriverTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Model MODEL = new Model(Shape.REALISTIC, 3);
    private static final Traffic TRAFFIC =
            new Traffic(MODEL, Pace.steady(500_000, Duration.ofMillis(200)), Quirks.USUAL, 0);

    private final Set<Long> countedIds = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> countedByKey = new ConcurrentHashMap<>();
    private final CompletableFuture<Boolean> answering = new CompletableFuture<>();

    /** Caps every tenth listener, and counts the rest once each, in minute 5. */
    private final class Counter implements Sender {
        private final EventText text = new EventText(MODEL);
        private final List<Verdict> judged = new ArrayList<>();

        @Override
        public void add(Event event) {
            if (event.listener() % 10 == 0) {
                judged.add(Verdict.CAPPED_POINTS);
            } else if (countedIds.add(event.id())) {
                countedByKey.merge(text.trackId(event.track()) + Regions.code(event.region()), 1L, Long::sum);
                judged.add(Verdict.COUNTED);
            } else {
                judged.add(Verdict.DUPLICATE);
            }
        }

        @Override
        public CompletableFuture<Verdicts> send() {
            Verdicts verdicts = new Verdicts(judged.size());
            for (int event = 0; event < judged.size(); event++) {
                verdicts.set(event, judged.get(event), 5);
            }
            judged.clear();
            return answering.thenApply(_ -> verdicts);
        }
    }

    private static LoadDriver start(Share share, Supplier<Sender> senders) {
        return LoadDriver.start(TRAFFIC, share, 2, Instant.now(), senders);
    }

    @Test
    void producersTogetherSendEveryEventAndTallyWhatWasCounted(@TempDir Path dir) throws IOException {
        answering.complete(true);
        long judged = 0;
        Map<String, Long> tallied = new HashMap<>();
        for (int producer = 0; producer < 3; producer++) {
            LoadDriver driver = start(new Share(producer, 3), Counter::new);
            assertThat(driver.awaitUntil(PATIENCE)).isTrue();
            Score score = driver.score();
            assertThat(score.backlog()).isZero();
            assertThat(score.refused()).isPositive().isEqualTo(score.count(Verdict.CAPPED_POINTS));
            judged += score.acknowledged() + score.refused();
            Tally.write(driver.tally(), dir.resolve("tally.csv"));
            for (Tally.Row row : Tally.read(dir.resolve("tally.csv"))) {
                assertThat(row.minute()).isEqualTo("1970-01-01T00:05:00Z");
                tallied.merge(row.track() + row.region(), row.count(), Long::sum);
            }
        }
        assertThat(judged).isEqualTo(100_000);
        assertThat(tallied).hasSizeGreaterThan(300);
        tallied.forEach((key, count) -> assertThat(count).isEqualTo(countedByKey.get(key)));
    }

    @Test
    void aStallShowsInTheBacklogAndInEveryEventsLatency() {
        LoadDriver driver = start(Share.ALL, Counter::new);
        assertThat(driver.awaitUntil(Duration.ofMillis(500))).isFalse();
        Score stalled = driver.score();
        assertThat(stalled.backlog()).isEqualTo(100_000);

        answering.complete(true);
        assertThat(driver.awaitUntil(PATIENCE)).isTrue();
        Score after = driver.score().since(stalled);
        assertThat(after.latencyMicros().getTotalCount()).isEqualTo(100_000);
        assertThat(after.latencyMillis(0)).isGreaterThanOrEqualTo(299);
        assertThat(after.latencyMillis(100)).isGreaterThanOrEqualTo(499);
    }

    @Test
    void aSendersFailureEndsTheRun() {
        answering.completeExceptionally(new IOException("the token was refused"));
        LoadDriver driver = start(Share.ALL, Counter::new);
        assertThatThrownBy(() -> driver.awaitUntil(PATIENCE)).hasMessageContaining("the token was refused");
    }
}
