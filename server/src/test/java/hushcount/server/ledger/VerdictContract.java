package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static hushcount.server.ledger.Fixtures.batch;
import static hushcount.server.ledger.Fixtures.rules;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Estimation;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.Tallies;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Standing;
import hushcount.server.settings.Lateness;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.shuffle.outbox.RowSums;
import hushcount.server.view.Day;
import hushcount.server.view.Origin;
import hushcount.server.view.Schedule;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What today's judge and the older formats' must both do. */
abstract class VerdictContract {
    /** The only copy of a shard, whose entries commit at once. */
    interface Shard extends AutoCloseable {
        List<Verdicts> apply(Entry entry);

        Standing standing();

        @Override
        void close();
    }

    private static final long T0 = Minutes.startMillis(NOON);
    private static final long MIDNIGHT = Minutes.startMillis(Minutes.firstOf(DAY + 1));
    private static final long HOUR = 3_600_000;
    private static final Caps CAPS = new Caps(10, 3, 0);
    private static final List<DayRules> RULES = List.of(rules(DAY, CAPS), rules(DAY + 1, CAPS));

    private Shard ledger;
    private final List<Chunk> chunks = new CopyOnWriteArrayList<>();

    abstract Shard begin(Origin origin, Consumer<Chunk> outbox);

    abstract Verdict verdictOfLateEventOnceTheClockWentBack();

    @BeforeEach
    void open() {
        ledger = begin(Fixtures.origin(NOON, 0), chunks::add);
    }

    @AfterEach
    void close() {
        ledger.close();
    }

    @Test
    void repeatsCostTheirSquare() {
        List<String> tracks = List.of("a", "a", "a", "a", "b", "b", "c");
        Event[] events = IntStream.range(0, tracks.size())
                .mapToObj(id -> new Event(1, id, T0, tracks.get(id)))
                .toArray(Event[]::new);
        assertThat(judge(T0, events))
                .containsExactly(
                        Verdict.COUNTED,
                        Verdict.COUNTED,
                        Verdict.COUNTED,
                        Verdict.CAPPED_PER_KEY,
                        Verdict.COUNTED,
                        Verdict.CAPPED_POINTS,
                        Verdict.CAPPED_POINTS);
    }

    @Test
    void anIdIsRememberedOverMidnightUntilItsDayIsPastTheHorizon() {
        Event event = new Event(1, 7, MIDNIGHT - 1, "a");
        assertThat(judge(MIDNIGHT - 1, event)).containsExactly(Verdict.COUNTED);
        assertThat(judge(MIDNIGHT + HOUR - 1, event)).containsExactly(Verdict.DUPLICATE);
        assertThat(judge(MIDNIGHT + HOUR, event)).containsExactly(Verdict.LATE);
        assertThat(judge(MIDNIGHT, event)).containsExactly(verdictOfLateEventOnceTheClockWentBack());
        assertThat(ledger.standing().timeMillis()).isEqualTo(MIDNIGHT + HOUR);
    }

    @ParameterizedTest(name = "after a day of {0} points under cap rule {1}")
    @CsvSource({"10,2,COUNTED,DUPLICATE", "10,3,COUNTED,DUPLICATE", "2000,3,COUNTED,DUPLICATE"})
    void aRaisedLatenessHoldsFromMidnightIfTheIdsOfTheDayBeforeAreKept(
            int points, int capRule, Verdict ofNew, Verdict ofResent) {
        raiseLatenessAfterADayOf(points, capRule);
        Event counted = new Event(1, 1, T0, "a");
        Event delayed = new Event(1, 2, T0, "b");
        assertThat(judge(T0, counted)).containsExactly(Verdict.COUNTED);
        assertThat(judge(MIDNIGHT - 1, delayed)).containsExactly(Verdict.LATE);

        assertThat(judge(MIDNIGHT + HOUR, delayed, counted)).containsExactly(ofNew, ofResent);
        assertThat(judge(T0 + 24 * HOUR + 1, new Event(1, 3, T0, "c"))).containsExactly(Verdict.LATE);
    }

    private void raiseLatenessAfterADayOf(int points, int capRule) {
        List<Day> days = List.of(planned(DAY, points, capRule, 1), planned(DAY + 1, points, 3, 24));
        Schedule schedule = new Schedule(1, NOON, 0, days);
        ledger.apply(
                new Entry(days.stream().map(day -> DayRules.of(day, schedule)).toList(), T0, 0, List.of()));
    }

    private static Day planned(int day, int points, int capRule, int latenessHours) {
        Parameters parameters = rules(day, new Caps(points, 3, 0)).calibration().parameters();
        DayPlan plan = new DayPlan(
                day, Calibration.of(parameters, new RuleVersions(capRule, 2)), new DaySecret("0".repeat(64)));
        return new Day(plan, Lateness.of(Duration.ofHours(latenessHours)), Duration.ZERO, false, null);
    }

    @Test
    void aClockThatGoesBackReopensNothing() {
        judge(T0 + 5 * Minutes.MILLIS);
        Verdicts verdicts = apply(T0, new Event(1, 1, T0, "a"));
        assertThat(verdicts.minute(0)).isEqualTo(NOON + 5);
    }

    @Test
    void futureRowsWaitAndEmptyMinutesShareASeal() {
        judge(T0, new Event(1, 1, T0, "now"), new Event(1, 2, T0 + 3 * Minutes.MILLIS, "later"));
        judge(T0 + 100 * Minutes.MILLIS);
        List<Object> rowsAndSeals = new ArrayList<>();
        for (Chunk chunk : chunks) {
            Map<String, Long> rows = Fixtures.sums(Fixtures.slices(chunk));
            if (!rows.isEmpty()) {
                rowsAndSeals.add(rows);
            }
            if (chunk.header().isSeal()) {
                rowsAndSeals.add(chunk.header().next().sealedMinute());
            }
        }
        assertThat(rowsAndSeals).containsExactly(Map.of("now/US", 1L), NOON + 2, Map.of("later/US", 1L), NOON + 99);
    }

    @Test
    void aShardMadeAheadOfItsDayWaitsAndThenRefusesWhatItsForerunnersMayHaveCounted() {
        ledger.close();
        ledger = begin(Fixtures.origin(Minutes.of(MIDNIGHT), MIDNIGHT), chunks::add);
        assertThat(judge(MIDNIGHT - 1, new Event(1, 1, MIDNIGHT, "a"))).containsExactly(Verdict.RETRY);
        assertThat(judge(MIDNIGHT, new Event(1, 1, MIDNIGHT, "a"), new Event(1, 2, MIDNIGHT - 1, "a")))
                .containsExactly(Verdict.COUNTED, Verdict.LATE);
        assertThat(chunks).isEmpty();
    }

    @Test
    void aBatchLacksAFieldOnlyIfOneOfItsEventsNeedsIt() {
        ledger.apply(new Entry(List.of(rules(DAY + 1, CAPS)), MIDNIGHT - 1, 0, List.of()));
        List<String> fields = List.of("track");
        assertThat(ledger.standing().lacksField(batch(fields, List.of(new Event(1, 1, MIDNIGHT - 1, "a")))))
                .isFalse();
        assertThat(ledger.standing().lacksField(batch(fields, List.of(new Event(1, 1, MIDNIGHT, "a")))))
                .isTrue();
    }

    @Test
    void aFloodOfFutureRowsIsHeldOffAndLeavesInSmallChunks() {
        long counted = floodTheNextMinute();
        assertThat(counted).isBetween(15_000L, 17_000L);
        assertThat(judge(T0, new Event(-2, 1, T0, "now"))).containsExactly(Verdict.COUNTED);
        judge(T0 + 2 * Minutes.MILLIS);
        assertThat(chunks).allSatisfy(chunk -> assertThat(chunk.body().length).isLessThan(RowSums.CHUNK_BYTES + 2_000));
        assertThat(chunks.stream()
                        .mapToLong(
                                chunk -> Fixtures.sums(Fixtures.slices(chunk)).size())
                        .sum())
                .isEqualTo(counted + 1);
    }

    @Test
    void aCappedEventIsTalliedOnceHoweverOftenItIsSentAndWhateverOthersSend() {
        DayRules estimating = new DayRules(
                DAY, Calibration.of(Parameters.DEFAULT.withCaps(new Caps(1, 1, 0))), HOUR, 5 * Minutes.MILLIS);
        ledger.apply(new Entry(List.of(estimating), T0, 0, List.of()));
        Event capped = new Event(-2, 2, T0 + Minutes.MILLIS, "a");
        judge(T0, new Event(-2, 1, T0, "a"));
        floodTheNextMinute();
        assertThat(judge(T0, capped)).containsExactly(Verdict.RETRY);
        assertThat(judge(T0 + Minutes.MILLIS, capped, capped, capped)).containsOnly(Verdict.CAPPED_PER_KEY);
        judge(T0 + 2 * Minutes.MILLIS);
        assertThat(Fixtures.sums(chunks.stream()
                        .flatMap(chunk -> Fixtures.slices(chunk).stream())
                        .toList()))
                .containsEntry(Tallies.ALL_CAPPED + ":", 1L);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.01})
    void resendingRefusedEventsChangesNoVerdictAndNoRowUnderSelfSetCaps(double estimateShare) {
        Parameters parameters = Parameters.DEFAULT.withEstimation(new Estimation(estimateShare, List.of()));
        assertThat(heavyHours(parameters, true)).isEqualTo(heavyHours(parameters, false));
    }

    /** The first verdicts and the rows of a listener who plays 200 tracks an hour, and may resend all that were refused. */
    private List<?> heavyHours(Parameters parameters, boolean resending) {
        ledger.close();
        ledger = begin(Fixtures.origin(NOON, 0), chunks::add);
        chunks.clear();
        ledger.apply(new Entry(List.of(new DayRules(DAY, Calibration.of(parameters), 12 * HOUR, 0)), T0, 0, List.of()));
        SplittableRandom random = new SplittableRandom(1);
        List<Verdict> verdicts = new ArrayList<>();
        List<Event> refused = new ArrayList<>();
        for (long time = T0; time < T0 + 11 * HOUR; time += HOUR / 200) {
            Event event = new Event(1, random.nextLong(), time, "t" + random.nextInt(150));
            verdicts.addAll(judge(time, event));
            if (verdicts.getLast() != Verdict.COUNTED) {
                refused.add(event);
            }
            if (resending && verdicts.size() % 100 == 0) {
                assertThat(judge(time, refused.toArray(Event[]::new))).doesNotContain(Verdict.COUNTED);
            }
        }
        judge(T0 + 11 * HOUR);
        assertThat(refused).hasSizeGreaterThan(2000);
        return List.of(
                verdicts,
                Fixtures.sums(chunks.stream()
                        .flatMap(chunk -> Fixtures.slices(chunk).stream())
                        .toList()));
    }

    @Test
    void aRollupNeverRefusesAnEventForTheMainKey() {
        Parameters parameters = Parameters.of(
                2,
                1e-9,
                Lookups.ANY,
                Caps.DEFAULT.fixed(),
                Fixtures.FIELDS,
                List.of(new KeySpec(List.of("region"), 0.2)));
        ledger.apply(new Entry(
                List.of(new DayRules(DAY, Calibration.of(parameters, Fixtures.WITHOUT_DELAYS), HOUR, 0)),
                T0,
                0,
                List.of()));
        Event[] album = IntStream.range(0, 10)
                .mapToObj(track -> new Event(1, track, T0, "t" + track, "US"))
                .toArray(Event[]::new);
        assertThat(judge(T0, album)).containsOnly(Verdict.COUNTED);
        judge(T0 + Minutes.MILLIS);
        assertThat(Fixtures.sums(chunks.stream()
                        .flatMap(chunk -> Fixtures.slices(chunk).stream())
                        .toList()))
                .hasSize(11)
                .containsEntry("t9/US", 1L)
                .containsEntry("US", 4L);
    }

    @Test
    void theHeadCoversTheRows() {
        assertThat(headAfter(1)).isEqualTo(headAfter(1)).isNotEqualTo(headAfter(2));
    }

    private long headAfter(int listeners) {
        ledger.close();
        ledger = begin(Fixtures.origin(NOON, 0), chunks::add);
        judge(
                T0,
                IntStream.rangeClosed(1, listeners)
                        .mapToObj(user -> new Event(user, 1, T0, "a"))
                        .toArray(Event[]::new));
        judge(T0 + Minutes.MILLIS);
        return chunks.getLast().header().next().head();
    }

    /** Returns how many of the events were counted. */
    private long floodTheNextMinute() {
        long counted = 0;
        String padding = "x".repeat(1_000);
        for (int round = 0; round < 50; round++) {
            Event[] events = IntStream.range(400 * round, 400 * round + 400)
                    .mapToObj(user -> new Event(user, 1, T0 + Minutes.MILLIS, padding + user))
                    .toArray(Event[]::new);
            counted += apply(T0, events).count(Verdict.COUNTED);
        }
        return counted;
    }

    private List<Verdict> judge(long timeMillis, Event... events) {
        return IntStream.range(0, events.length)
                .mapToObj(apply(timeMillis, events)::verdict)
                .toList();
    }

    private Verdicts apply(long timeMillis, Event... events) {
        return ledger.apply(new Entry(RULES, timeMillis, 0, List.of(batch(events))))
                .getFirst();
    }
}
