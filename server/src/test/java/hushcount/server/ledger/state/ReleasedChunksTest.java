package hushcount.server.ledger.state;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.FIELDS;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.legacy.judge.Ledger;
import hushcount.wire.Verdict;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * After an upgrade a ledger replays the old log, whose chunks the counters already hold digests of. On a busy shard, chunks
 * are cut by size, so every row must come in the same order.
 */
class ReleasedChunksTest {
    private static final Parameters PARAMETERS = Parameters.of(
                    2, 1e-9, Lookups.ANY, new Caps(20, 2, 0), FIELDS, List.of(new KeySpec(List.of("track"), 0.3)))
            .withEstimation(Parameters.DEFAULT.estimation())
            .withVersions(RuleVersions.FIRST);

    private final Random random = new Random(1);

    /** The expected numbers are what release 1.0.0 answers. Never change them. */
    @Test
    void aBusyShardCutsItsChunksWhereTheFirstReleaseDid() {
        List<DayRules> rules = List.of(new DayRules(DAY, Calibration.of(PARAMETERS), 3_600_000, 300_000));
        long start = Minutes.startMillis(NOON);
        int retries = 0;
        try (Ledger ledger = Fixtures.emptyLedger(Fixtures.origin(NOON, 0))) {
            for (int step = 0; step < 36; step++) {
                long time = start + 2_500L * step;
                List<Event> events =
                        Stream.generate(() -> eventAround(time)).limit(40_000).toList();
                retries += ledger.apply(new Entry(rules, time, 0, List.of(Fixtures.batch(FIELDS, events))))
                        .verdicts()
                        .getFirst()
                        .count(Verdict.RETRY);
            }
            ledger.apply(new Entry(rules, start + 600_000, 0, List.of()));

            assertThat(List.of((long) retries, ledger.end().seq(), ledger.end().head()))
                    .containsExactly(111744L, 63L, -1873298273596881354L);
        }
    }

    /** Half are early, which uses up the room for them. Some are resends, and some listeners reach their caps. */
    private Event eventAround(long time) {
        return new Event(
                random.nextInt(200_000 >> random.nextInt(4)),
                random.nextInt(200) * 0x9e3779b97f4a7c15L,
                time + (random.nextBoolean() ? random.nextInt(300_000) : 0),
                "4uLU6hMCjMI75M" + random.nextInt(1 << random.nextInt(24)),
                "R" + random.nextInt(3));
    }
}
