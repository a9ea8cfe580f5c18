package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Standing;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The default lateness, which accepts any event of the open day and yesterday's for an hour. */
class WholeDayTest {
    private static final long HOUR = 60 * Minutes.MILLIS;
    private static final long EARLINESS = 5 * Minutes.MILLIS;
    private static final Calibration CALIBRATION = Calibration.of(Parameters.DEFAULT.withCaps(new Caps(10, 3, 0)));
    private static final List<DayRules> RULES = IntStream.range(DAY, DAY + 4)
            .mapToObj(day -> new DayRules(day, CALIBRATION, HOUR, EARLINESS, 0, true, null, true))
            .toList();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyEventIsSentAgainAndAgainAcrossMidnightsAndCountsAtMostOnce(long seed, @TempDir Path root) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Event> events = new ArrayList<>();
        Set<Event> counted = new HashSet<>();
        int healed = 0;
        try (LoneMachine ledger = new LoneMachine(root.resolve("shard"), Fixtures.origin(NOON, 0), _ -> {})) {
            for (long now = Minutes.startMillis(NOON); dayOf(now) < DAY + 3; now = nextTime(random, now)) {
                for (long behind : List.of(24 * HOUR, 2 * HOUR, -EARLINESS)) {
                    long time = now - Long.signum(behind) * random.nextLong(Math.abs(behind));
                    events.add(new Event(events.size(), 1, time, "a"));
                }
                Verdicts verdicts = ledger.apply(
                                new Entry(RULES, now, 0, List.of(Fixtures.batch(events.toArray(Event[]::new)))))
                        .getFirst();
                for (int index = 0; index < events.size(); index++) {
                    Event event = events.get(index);
                    boolean isOld = event.timeMillis() < now - HOUR;
                    boolean isLate = isOld && dayOf(event.timeMillis()) < dayOf(now);
                    if (counted.contains(event)) {
                        assertThat(verdicts.verdict(index))
                                .isIn(Verdict.DUPLICATE, isLate ? Verdict.LATE : Verdict.DUPLICATE);
                    } else if (isLate) {
                        assertThat(verdicts.verdict(index)).isEqualTo(Verdict.LATE);
                    } else {
                        assertThat(verdicts.verdict(index)).isEqualTo(Verdict.COUNTED);
                        counted.add(event);
                        healed += isOld ? 1 : 0;
                    }
                }
            }
        }
        assertThat(healed).isGreaterThan(10);
    }

    @Test
    void aReplicaThatHasErasedTheOpenDayEarlyAcceptsNoneOfItsEvents() {
        long noon = Minutes.startMillis(NOON);
        Standing standing = Standing.first(
                        Fixtures.origin(NOON, 0),
                        Fixtures.origin(NOON, 0).shards().getFirst())
                .after(RULES, noon);

        assertThat(standing.isLate(noon - 3 * HOUR, RULES.getFirst())).isFalse();
        assertThat(standing.forgettingBefore(DAY + 1).isLate(noon - 3 * HOUR, RULES.getFirst()))
                .isTrue();
    }

    /** Steps are short within an hour of midnight. */
    private static long nextTime(SplittableRandom random, long now) {
        long toLastHour = Minutes.startMillis(Minutes.firstOf(dayOf(now - 2 * HOUR) + 1)) - HOUR - now;
        return now + random.nextLong(Math.clamp(toLastHour, 10 * Minutes.MILLIS, 4 * HOUR));
    }

    private static int dayOf(long millis) {
        return Minutes.day(Minutes.of(millis));
    }
}
