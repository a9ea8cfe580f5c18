package hushcount.server.ledger.legacy.judge;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.FIELDS;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Repeats;
import hushcount.privacy.RuleVersions;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.ReferenceLedger;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What bounded state promises: it only tightens caps, and by little; it keeps listeners apart; and it stays small. */
class LargeCapsTest {
    private static final int FIRST = Minutes.firstOf(DAY);
    private static final int MINUTES = 1440;
    /** What is left of the last page of each region. */
    private static final long LAST_PAGES_BYTES = 1 << 19;

    private RuleVersions versions = RuleVersions.NEWEST;

    /** @param repeats whether tracks follow Zipf's law, or never come again */
    private record Listening(int listeners, int each, int fromMinute, int minutes, boolean repeats) {
        List<Event> eventsIn(int minute) {
            int step = minute - FIRST - fromMinute;
            long first = Math.clamp(step, 0, minutes) * (long) each / minutes;
            long end = Math.clamp(step + 1L, 0, minutes) * (long) each / minutes;
            List<Event> events = new ArrayList<>();
            for (long number = first; number < end; number++) {
                for (int user = 0; user < listeners; user++) {
                    SplittableRandom random = new SplittableRandom(number << 20 | user);
                    long track = repeats ? (long) (30 * Math.pow(1e6, random.nextDouble())) : number;
                    events.add(new Event(user, random.nextLong(), Minutes.startMillis(minute), "t" + track));
                }
            }
            return events;
        }
    }

    @ParameterizedTest(name = "{0} points, {1} a key, {2}; {3} events from minute {4} for {5}, repeats: {6}")
    @CsvSource({
        "3500,    4,  SQUARED, 3000,  0,    1440, true,  0.01",
        "5000,    30, SQUARED, 6000,  0,    1440, true,  0.01",
        "3000,    4,  SQUARED, 3500,  0,    1440, false, 0.01",
        "1001,    4,  SQUARED, 3000,  0,    1440, false, 0.01",
        "1000000, 1,  SQUARED, 3000,  0,    1440, false, 0.01",
        "20000,   2,  SQUARED, 21000, 0,    1440, false, 0.01",
        "20000,   2,  SQUARED, 21000, 720,  1,    false, 0.01",
        "20000,   1,  SQUARED, 19000, 1439, 1,    false, 0.01",
        "2800,    4,  SPACED,  3000,  0,    1440, true,  0.06",
        "5000,    31, SPACED,  6000,  600,  600,  true,  0.06"
    })
    void aFilterOnlyTightensTheCapsAndByLittle(
            int points, int perKey, Repeats rule, int each, int from, int minutes, boolean repeats, double mostLost) {
        DayRules rules = Fixtures.rules(DAY, new Caps(points, perKey, 0, rule));
        Listening listening = new Listening(30_000 / each + 2, each, from, minutes, repeats);
        var onAll = new ReferenceLedger(0);
        var onCounted = new ReferenceLedger(0);
        int fitting = 0;
        int counted = 0;
        try (Ledger ledger = empty()) {
            for (int minute = FIRST + from; minute < FIRST + from + minutes; minute++) {
                List<Event> events = listening.eventsIn(minute);
                onAll.advance(List.of(rules), Minutes.startMillis(minute));
                onCounted.advance(List.of(rules), Minutes.startMillis(minute));
                List<Verdict> verdicts =
                        judge(ledger, rules.calibration().parameters().caps(), minute, events);
                for (int index = 0; index < events.size(); index++) {
                    fitting += onAll.judge(events.get(index), FIELDS).verdict() == Verdict.COUNTED ? 1 : 0;
                    if (verdicts.get(index) == Verdict.COUNTED) {
                        counted++;
                        assertThat(onCounted.judge(events.get(index), FIELDS).verdict())
                                .isEqualTo(Verdict.COUNTED);
                    }
                }
            }
        }
        assertThat((double) counted).isGreaterThanOrEqualTo(fitting * (1 - mostLost));
    }

    /** Resends reach far back with new times, so they would meet expired ids that no other listener has overwritten. */
    @ParameterizedTest(name = "cap rule {0}")
    @ValueSource(ints = {2, 3})
    void aListenersVerdictsDoNotDependOnTheOthers(int capRule) {
        versions = new RuleVersions(capRule, 2);
        Caps caps = new Caps(2_500, 2, 0, Repeats.SPACED);
        Listening listening = new Listening(100, 3_000, 0, MINUTES, true);
        int user = 57;
        List<Event> own = new ArrayList<>();
        List<Verdict> seen = new ArrayList<>();
        SplittableRandom random = new SplittableRandom(1);
        try (Ledger alone = empty();
                Ledger inCrowd = empty()) {
            for (int minute = FIRST; minute < FIRST + MINUTES; minute++) {
                List<Event> all = listening.eventsIn(minute);
                all.stream().filter(event -> event.user() == user).forEach(own::add);
                Event old = own.get(Math.max(0, own.size() - 1 - random.nextInt(400)));
                all.add(new Event(user, old.id(), Minutes.startMillis(minute), old.track()));
                List<Verdict> crowded = judge(inCrowd, caps, minute, all);
                List<Verdict> lone = judge(
                        alone,
                        caps,
                        minute,
                        all.stream().filter(event -> event.user() == user).toList());
                assertThat(IntStream.range(0, all.size())
                                .filter(index -> all.get(index).user() == user)
                                .mapToObj(crowded::get))
                        .containsExactlyElementsOf(lone);
                seen.add(lone.getLast());
            }
        }
        assertThat(seen).contains(Verdict.DUPLICATE, Verdict.CAPPED_PER_KEY, Verdict.CAPPED_POINTS);
        assertThat(seen.contains(Verdict.COUNTED)).isEqualTo(capRule == 2);
    }

    @ParameterizedTest(name = "among {0} other events")
    @ValueSource(ints = {0, 500, 100_000})
    void aCountedIdIsADuplicateUntilItsDayIsForgotten(int others) {
        int noon = FIRST + 720;
        Caps caps = new Caps(200_000, 4, 0);
        List<Event> event = List.of(new Event(0, 1, Minutes.startMillis(noon), "t"));
        try (Ledger ledger = empty()) {
            assertThat(judge(ledger, caps, noon, event)).containsExactly(Verdict.COUNTED);
            judge(ledger, caps, noon, new Listening(1, others, 720, 1, false).eventsIn(noon));
            assertThat(ledger.archivedBytes() > 0).isEqualTo(others > 500);
            for (int minute : List.of(noon + 62, FIRST + MINUTES - 1, FIRST + MINUTES + 59)) {
                Event retimed = new Event(0, 1, Minutes.startMillis(minute), "t");
                assertThat(judge(ledger, caps, minute, List.of(event.getFirst(), retimed)))
                        .containsOnly(Verdict.DUPLICATE);
            }
            assertThat(judge(ledger, caps, FIRST + MINUTES + 60, event)).containsExactly(Verdict.LATE);
            assertThat(ledger.archivedBytes()).isZero();
        }
    }

    @ParameterizedTest(name = "after {0} other events")
    @ValueSource(ints = {0, 500})
    void underTheSecondCapRuleAResendIsADuplicateUntilItIsLate(int others) {
        versions = new RuleVersions(2, 2);
        Caps caps = new Caps(6_000, 4, 0);
        int noon = FIRST + 720;
        long lastMillis = Minutes.startMillis(noon + 1) - 1;
        List<Event> event = List.of(new Event(0, 1, lastMillis, "t"));
        try (Ledger ledger = empty()) {
            judge(ledger, caps, noon, new Listening(1, others, 720, 1, false).eventsIn(noon));
            assertThat(judge(ledger, caps, noon, event)).containsExactly(Verdict.COUNTED);
            assertThat(judgeAt(ledger, caps, lastMillis + 3_600_000, event)).containsExactly(Verdict.DUPLICATE);
            assertThat(judgeAt(ledger, caps, lastMillis + 3_600_001, event)).containsExactly(Verdict.LATE);
            assertThat(judge(ledger, caps, noon + 61, List.of(new Event(0, 1, lastMillis + 3_600_001, "t"))))
                    .containsExactly(Verdict.COUNTED);
        }
    }

    @Test
    void aDaysMemoryFallsAtMidnightAndIsGoneOnceItsLatenessHasPassed() {
        long[] bytes = memoryThroughMidnight(1_000);
        assertThat(bytes[MINUTES + 5]).isLessThan(bytes[MINUTES - 1] * 3 / 4);
        assertThat(bytes[MINUTES + 60]).isLessThanOrEqualTo(bytes[60] + LAST_PAGES_BYTES);
    }

    @Test
    void underTheSecondCapRuleMemoryIsLevelThroughTheDayAndMidnight() {
        versions = new RuleVersions(2, 2);
        int listeners = 1_000;
        long[] bytes = memoryThroughMidnight(listeners);
        assertThat(Arrays.stream(bytes).max().orElseThrow()).isLessThan(5_000L * listeners + LAST_PAGES_BYTES);
        assertThat(bytes[MINUTES - 1]).isLessThanOrEqualTo(bytes[240] + LAST_PAGES_BYTES);
        assertThat(bytes[MINUTES + 5]).isLessThan(bytes[MINUTES - 1] * 3 / 4);
    }

    /** The listeners play no key twice, and have points for every play. */
    @ParameterizedTest(name = "{0}: {1} plays before minute {2}, and then up to {3}")
    @CsvSource({
        "SQUARED, 200,  1380, 19000, 0.01",
        "SQUARED, 200,  600,  19000, 0.01",
        "SQUARED, 200,  1438, 2000,  0.01",
        "SQUARED, 2000, 1400, 19000, 0.01",
        "SQUARED, 500,  1438, 90000, 0.01",
        "SPACED,  200,  1380, 19000, 0.06",
        "SPACED,  2000, 1400, 19000, 0.06",
        "SPACED,  500,  1438, 90000, 0.06"
    })
    void aLateSurgeLosesNoMoreThanASteadyDay(Repeats rule, int quiet, int quietMinutes, int plays, double mostLost) {
        int listeners = 8;
        Caps caps = new Caps(plays, 1, 0, rule);
        Listening day = new Listening(listeners, quiet, 0, quietMinutes, false);
        long capped = 0;
        try (Ledger ledger = empty()) {
            for (int minute = FIRST; minute < FIRST + quietMinutes; minute++) {
                capped += Collections.frequency(
                        judge(ledger, caps, minute, day.eventsIn(minute)), Verdict.CAPPED_PER_KEY);
            }
            int last = FIRST + MINUTES - 1;
            List<Event> surge = IntStream.range(quiet * listeners, plays * listeners)
                    .mapToObj(number -> new Event(number % listeners, number, Minutes.startMillis(last), "s" + number))
                    .toList();
            capped += Collections.frequency(judge(ledger, caps, last, surge), Verdict.CAPPED_PER_KEY);
        }
        assertThat((double) capped / (plays * listeners)).isLessThanOrEqualTo(mostLost);
    }

    @ParameterizedTest(name = "cap rule {0}, with {1} events before and {2} between")
    @CsvSource({
        "3,0,0,COUNTED",
        "3,20,20,COUNTED",
        "3,0,200,COUNTED",
        "3,200,0,COUNTED",
        "2,0,0,CAPPED_PER_KEY",
        "2,0,200,CAPPED_PER_KEY"
    })
    void twoKeysWhoseFingerprintsShare32BitsHaveACapEach(int capRule, int before, int between, Verdict expected) {
        versions = new RuleVersions(capRule, 2);
        Caps caps = new Caps(500, 1, 0);
        List<Event> others = new Listening(1, before + between, 0, 1, false).eventsIn(FIRST);
        // Found by search, for this listener and the fixtures' secret.
        Event earlier = new Event(0, 1, Minutes.startMillis(FIRST), "t32476");
        Event event = new Event(0, 2, Minutes.startMillis(FIRST), "t62660");
        try (Ledger ledger = empty()) {
            judge(ledger, caps, FIRST, others.subList(0, before));
            assertThat(judge(ledger, caps, FIRST, List.of(earlier))).containsExactly(Verdict.COUNTED);
            judge(ledger, caps, FIRST, others.subList(before, others.size()));
            assertThat(judge(ledger, caps, FIRST, List.of(event))).containsExactly(expected);
            assertThat(judge(ledger, caps, FIRST, List.of(new Event(0, 3, event.timeMillis(), event.track()))))
                    .containsExactly(Verdict.CAPPED_PER_KEY);
        }
    }

    /** @return the listeners' bytes after each minute of a heavy day, and of two hours more */
    private long[] memoryThroughMidnight(int listeners) {
        Listening listening = new Listening(listeners, 3_000, 0, MINUTES + 120, true);
        long[] bytes = new long[MINUTES + 120];
        try (Ledger ledger = empty()) {
            for (int step = 0; step < bytes.length; step++) {
                judge(ledger, new Caps(2_600, 4, 0), FIRST + step, listening.eventsIn(FIRST + step));
                bytes[step] = ledger.listenerBytes();
            }
        }
        return bytes;
    }

    private DayRules rules(int day, Caps caps) {
        DayRules usual = Fixtures.rules(day, caps);
        return new DayRules(
                day,
                Calibration.of(usual.calibration().parameters(), versions),
                usual.latenessMillis(),
                usual.earlinessMillis());
    }

    private static Ledger empty() {
        return Fixtures.emptyLedger(Fixtures.origin(FIRST, 0));
    }

    private List<Verdict> judge(Ledger ledger, Caps caps, int minute, List<Event> events) {
        return judgeAt(ledger, caps, Minutes.startMillis(minute), events);
    }

    private List<Verdict> judgeAt(Ledger ledger, Caps caps, long millis, List<Event> events) {
        int day = Minutes.day(Minutes.of(millis));
        List<DayRules> news = ledger.standing().rulesOf(day).isEmpty() ? List.of(rules(day, caps)) : List.of();
        List<Verdict> all = new ArrayList<>();
        for (int from = 0; from == 0 || from < events.size(); from += 10_000) {
            List<Event> some = events.subList(from, Math.min(events.size(), from + 10_000));
            Verdicts verdicts = ledger.apply(new Entry(news, millis, 0, List.of(Fixtures.batch(FIELDS, some))))
                    .verdicts()
                    .getFirst();
            IntStream.range(0, some.size()).mapToObj(verdicts::verdict).forEach(all::add);
        }
        while (ledger.tidy()) {}
        return all;
    }
}
