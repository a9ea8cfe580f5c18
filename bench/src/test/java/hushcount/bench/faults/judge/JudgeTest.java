package hushcount.bench.faults.judge;

import static hushcount.bench.faults.history.History.Status.CAPPED;
import static hushcount.bench.faults.history.History.Status.COMMITTED;
import static hushcount.bench.faults.history.History.Status.COUNTED;
import static hushcount.bench.faults.history.History.Status.DUPLICATE;
import static hushcount.bench.faults.history.History.Status.EARLY;
import static hushcount.bench.faults.history.History.Status.INVALID;
import static hushcount.bench.faults.history.History.Status.LATE;
import static hushcount.bench.faults.history.History.Status.RETRY;
import static hushcount.bench.faults.judge.Findings.Promise.DOCUMENTED_ANSWERS;
import static hushcount.bench.faults.judge.Findings.Promise.LATEST_NEVER_GOES_BACK;
import static hushcount.bench.faults.judge.Findings.Promise.P1_ONE_VALUE;
import static hushcount.bench.faults.judge.Findings.Promise.P2_EXACTLY_ONCE;
import static hushcount.bench.faults.judge.Findings.Promise.P3_WHOLE_AND_IN_ORDER;
import static hushcount.bench.faults.judge.Findings.Promise.P4_CAPS;
import static hushcount.bench.faults.judge.Findings.Promise.P5_BUDGET;
import static hushcount.bench.faults.judge.Findings.Promise.RECOVERY;
import static hushcount.bench.faults.judge.Findings.Promise.REFUSALS_ARE_JUSTIFIED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Change;
import hushcount.bench.faults.history.History.Exchange;
import hushcount.bench.faults.history.History.Listing;
import hushcount.bench.faults.history.History.Moment;
import hushcount.bench.faults.history.History.Order;
import hushcount.bench.faults.history.History.Play;
import hushcount.bench.faults.history.History.Read;
import hushcount.bench.faults.history.History.Reply;
import hushcount.bench.faults.history.History.Result;
import hushcount.bench.faults.history.History.Rollback;
import hushcount.bench.faults.history.History.Row;
import hushcount.bench.faults.history.History.Selection;
import hushcount.bench.faults.history.History.Status;
import hushcount.bench.faults.history.History.Sum;
import hushcount.bench.faults.history.Keys;
import hushcount.bench.faults.history.Lateness;
import hushcount.bench.faults.history.Rules;
import hushcount.bench.faults.history.Rules.Kind;
import hushcount.bench.faults.judge.Findings.Promise;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.json.JsonMapper;

/** Starts from an honest history around midnight, and doctors it in one way at a time. */
class JudgeTest {
    private static final int BEFORE = History.minuteOf("2026-03-05T23:59:00Z");
    private static final int AFTER = BEFORE + 1;
    private static final List<String> KEY = List.of("track", "region");
    private static final Kind EXACT_KEY = new Kind(KEY, 1, 6, 2, false, 1, 0, 0, 2, 2);
    private static final Rules EXACT = rules(Rules.SQUARED, EXACT_KEY);
    private static final Rules NOISY = rules(Rules.SQUARED, new Kind(KEY, 1, 6, 2, false, 1, 0, 30, 500, 500));
    private static final Keys KEYS = new Keys(EXACT.kinds(), "run");

    private static Rules rules(List<Double> overlaps, Kind... kinds) {
        return new Rules(5, overlaps, new Lateness(600_000), 120_000, false, false, true, List.of(kinds));
    }

    private static Row row(int minute, int key, long count, double stddev, boolean listed) {
        return new Row(minute, key, count, stddev, count, count, count, listed);
    }

    /** The first event of user 1, who has reached the cap on key 1 before midnight. */
    private static final Play FIRST = new Play(0, 1, 1, History.startOf(BEFORE).toEpochMilli(), true);

    private static Play withOtherPayload(Play play, int minutesOlder) {
        return new Play(play.id(), play.user(), 3, play.timeMillis() - minutesOlder * 60_000L, true);
    }

    static final class Story {
        final History history = new History();
        int clock = BEFORE;
        int events = 1;
        long nanos;

        Story() {
            send(FIRST, RETRY).send(FIRST, DUPLICATE).send(play(1, 1), COUNTED);
            send(play(1, 1), RETRY, CAPPED);
            send(play(2, 2), COUNTED).send(play(3, 2), COUNTED).send(play(4, 2), COUNTED);
            send(play(5, 3, -11), LATE).send(play(5, 3, 3), EARLY);
            row(BEFORE, 1, 2).row(BEFORE, 2, 3).row(BEFORE, 3, 0);
            list(Selection.WHOLE, 1, 2).list(1, 2);
        }

        Story pastMidnight() {
            clock = AFTER;
            return this;
        }

        Play play(int user, int key) {
            return play(user, key, 0);
        }

        Play play(int user, int key, int minutesAhead) {
            return new Play(
                    events++, user, key, History.startOf(clock + minutesAhead).toEpochMilli(), true);
        }

        Story send(Play play, Status... attempts) {
            Stream.of(attempts).forEach(status -> send(play, status, clock));
            return this;
        }

        Story send(Play play, Status status, int minute) {
            history.exchanges.add(new Exchange("n1", now(), now(), List.of(play), List.of(new Result(status, minute))));
            return this;
        }

        Story oneEach(int user, int keys) {
            for (int key = 10; key < 10 + keys; key++) {
                send(play(user, key), COUNTED);
            }
            return this;
        }

        Story row(int minute, int key, long count) {
            return row(JudgeTest.row(minute, key, count, 0, count >= EXACT_KEY.mostThreshold()));
        }

        Story row(Row row) {
            history.saw(List.of(row), "n1");
            return this;
        }

        Story replaceRows(int key, long count) {
            history.rows.clear();
            history.listings.clear();
            return row(BEFORE, key, count);
        }

        Story list(int limit, Integer... keys) {
            Order order = limit == Selection.WHOLE ? Order.FIXED : Order.BY_COUNT;
            return list(new Selection(BEFORE, KEYS.whole(0), order, History.NO_MINUTE, limit), keys);
        }

        Story risers(Integer... keys) {
            row(BEFORE - 1, 1, 0).row(BEFORE - 1, 2, 0);
            return list(new Selection(BEFORE, KEYS.whole(0), Order.BY_CHANGE, BEFORE - 1, keys.length), keys);
        }

        Story list(Selection selection, Integer... keys) {
            history.listings.put(new Listing(selection, List.of(keys)), "n1");
            return this;
        }

        Story change(int key, int since, int minute, long count, long by) {
            history.changes.put(new Change(JudgeTest.row(minute, key, count, 0, false), since, by), "n1");
            return this;
        }

        Story plan(double epsilon) {
            history.plans.put(JsonMapper.shared().valueToTree(Map.of("epsilon", epsilon)), "n1");
            return this;
        }

        Story read(Reply reply, int minute) {
            history.reads.add(new Read("n1", now(), now(), reply, minute));
            return this;
        }

        Story rollBack(boolean statusExplains) {
            history.rollback = new Rollback(BEFORE - 1, statusExplains);
            return this;
        }

        private Moment now() {
            long millis = History.startOf(clock).toEpochMilli();
            return new Moment(nanos++, millis, millis, clock - 1);
        }

        Set<Promise> broken(Rules rules) {
            return Judge.judge(history, rules, new Keys(rules.kinds(), "run"))
                    .findings()
                    .counts()
                    .keySet();
        }
    }

    @Test
    void anHonestHistoryPasses() {
        Story story = new Story().pastMidnight().send(FIRST, DUPLICATE, BEFORE);
        story.send(story.play(1, 1), COUNTED).row(AFTER, 1, 1).row(AFTER, 2, 0);
        story.send(story.play(6, 4), COMMITTED, DUPLICATE).risers(2, 1);
        story.send(withOtherPayload(FIRST, 0), DUPLICATE, BEFORE).plan(2).plan(2);
        story.change(1, BEFORE - 1, AFTER, 1, 3).change(1, BEFORE, AFTER, 1, 1);
        story.read(Reply.LATEST, BEFORE).read(Reply.NOT_FOUND, AFTER);

        assertThat(story.broken(EXACT)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "2, false"})
    void anEventWithALostAnswerThatThenWasLateMayHaveBeenCountedOnce(int count, boolean allowed) {
        Story story = new Story();
        Play edge = story.play(6, 4, -10);
        story.send(edge, RETRY).pastMidnight().send(edge, LATE).row(BEFORE, 4, count);

        assertThat(story.broken(EXACT).isEmpty()).isEqualTo(allowed);
    }

    /** Keys 0 and 3 are listed at 22:55. Key 1 has the track of one and the region of the other, and key 4 another track. */
    @ParameterizedTest
    @CsvSource({
        "0, 31, 55, 10, true",
        "0, 31, 53, 10, false",
        "0, 30, 55, 10, false",
        "1, 31, 100, 10, true",
        "1, 31, 98, 10, false",
        "1, 31, 85, 8.5, true",
        "1, 31, 83, 8.5, false",
        "4, 31, 100, 10, false"
    })
    void onlyAKeyThatCanBeKnownIsListedBelowTheFloor(
            int key, int minuteOfDay, int count, double statedStddevs, boolean allowed) {
        Kind kind = new Kind(KEY, 1, 6, 2, false, 1, 0, 30, 500, 500);
        Rules rules = new Rules(5, Rules.SQUARED, new Lateness(600_000), 120_000, false, true, true, List.of(kind));
        Story story = new Story();
        story.clock = History.minuteOf("2026-03-05T22:50:00Z");
        story.send(story.play(6, 0), COUNTED).send(story.play(7, 3), COUNTED);
        story.history.rows.keySet().removeIf(row -> row.key() == 3);
        int minute = AFTER + minuteOfDay;
        story.history.knownKeyThresholds.put(minute / History.DAY_MINUTES, statedStddevs);
        story.row(row(minute - 1, key, 0, 10, false)).row(row(minute, key, count, 10, true));

        assertThat(story.broken(rules).contains(P5_BUDGET)).isEqualTo(!allowed);
    }

    @ParameterizedTest
    @CsvSource({"9, false", "10, true"})
    void anAcknowledgedEventIsLateOnlyOnceItsDayIs(int minutesPastMidnight, boolean allowed) {
        Story story = new Story();
        story.clock = AFTER + minutesPastMidnight;
        story.send(withOtherPayload(FIRST, 5), LATE);

        assertThat(story.broken(EXACT)).isEqualTo(allowed ? Set.of() : Set.of(P2_EXACTLY_ONCE));
    }

    /** The lateness was 10 minutes until midnight, and it is now 00:02. */
    @ParameterizedTest
    @CsvSource({
        "30, 20, COUNTED, true",
        "30, 20, LATE, false",
        "30, 31, LATE, true",
        "30, 31, COUNTED, false",
        "5, 6, LATE, true",
        "5, 6, COUNTED, false"
    })
    void aChangedLatenessHoldsFromItsMidnight(int lateness, int age, Status verdict, boolean allowed) {
        Rules rules = rules(Rules.SQUARED, EXACT_KEY);
        rules.lateness().change(History.startOf(AFTER).toEpochMilli(), lateness * 60_000L);
        Story story = new Story();
        story.clock = AFTER + 2;
        story.send(story.play(6, 4, -age), verdict);

        assertThat(story.broken(rules).isEmpty()).isEqualTo(allowed);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "30, true", "75, false"})
    void theNoiseMustBeOfItsStatedSize(double stddev, boolean allowed) {
        Story story = new Story();
        Random random = new Random(1);
        for (int key = 0; key < Keys.CHOICES; key++) {
            story.row(row(AFTER, key, Math.round(random.nextGaussian(0, stddev)), 30, false));
        }

        assertThat(story.broken(NOISY).contains(P5_BUDGET)).isEqualTo(!allowed);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, true"})
    void spacedRepeatsCostLessOnlyInAnotherMinute(int minutesApart, boolean allowed) {
        Story story = new Story().pastMidnight().oneEach(6, 4);
        story.clock += minutesApart;
        story.send(story.play(6, 10), COUNTED);
        Rules spaced = rules(List.of(0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.5), EXACT_KEY);

        assertThat(story.broken(spaced).contains(P4_CAPS)).isEqualTo(!allowed);
        assertThat(story.broken(EXACT)).contains(P4_CAPS);
    }

    @Test
    void minutesOverlapByTheSharesAboveTheirPartingLessItsOwn() {
        Rules spaced = rules(Rules.spaced(Collections.nCopies(Rules.LEVELS, 1.0 / 12)), EXACT_KEY);

        assertThat(spaced.overlap(AFTER, AFTER + 1)).isCloseTo(10.0 / 12, within(1e-9));
        assertThat(spaced.overlap(AFTER + 1023, AFTER + 1024)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"2, false", "3, true"})
    void aRollupHoldsTheEventsOfAllItsKeys(int count, boolean allowed) {
        Rules rules = rules(
                Rules.SQUARED,
                new Kind(KEY, 0.5, 6, 2, false, 1, 0, 0, 2, 2),
                new Kind(List.of("track"), 0.5, 6, 2, false, 1, 0, 0, 2, 2));
        Story story = new Story().pastMidnight();
        story.history.listings.clear();
        story.send(story.play(6, 4), COUNTED).send(story.play(7, 4), COUNTED).send(story.play(7, 5), COUNTED);
        story.row(AFTER, new Keys(rules.kinds(), "run").of(story.play(6, 4))[1], count);

        assertThat(story.broken(rules).isEmpty()).isEqualTo(allowed);
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void aRollupCapsItsOwnKeysAndNoVerdict(int count, boolean allowed) {
        Rules rules = rules(
                Rules.SQUARED,
                new Kind(KEY, 0.5, 6, 2, false, 1, 0, 0, 2, 2),
                new Kind(List.of("track"), 0.5, 6, 2, false, 1, 0, 0, 2, 2));
        Story story = new Story().pastMidnight();
        story.history.listings.clear();
        story.send(story.play(7, 4), COUNTED).send(story.play(7, 4), COUNTED).send(story.play(7, 5), COUNTED);
        story.row(AFTER, new Keys(rules.kinds(), "run").of(story.play(7, 4))[1], count);

        assertThat(story.broken(rules).isEmpty()).isEqualTo(allowed);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void aRollupHoldsNoMoreOfAListenerThanItsOwnPointsPayFor(int beyond, boolean allowed) {
        Rules rules = rules(
                Rules.SQUARED,
                new Kind(KEY, 0.5, 6, 2, false, 1, 0, 0, 2, 2),
                new Kind(List.of("track"), 0.5, 2, 2, false, 1, 0, 0, 2, 2));
        Story story = new Story().pastMidnight();
        story.history.listings.clear();
        for (int key : List.of(4, 6, 8, 10)) {
            Play play = story.play(7, key);
            story.send(play, COUNTED).row(AFTER, new Keys(rules.kinds(), "run").of(play)[1], key >= 8 ? beyond : 1);
        }

        assertThat(story.broken(rules)).isEqualTo(allowed ? Set.of() : Set.of(P4_CAPS));
    }

    @ParameterizedTest
    @CsvSource({
        "true, 60, 39, false",
        "true, 60, 40, true",
        "true, 150, 49, false",
        "true, 150, 50, true",
        "false, 60, 40, false"
    })
    void onlySelfSetCapsThinAndOnlyHeavyListeners(boolean paced, int points, int counted, boolean allowed) {
        Rules rules = new Rules(
                Integer.MAX_VALUE,
                Rules.SQUARED,
                new Lateness(600_000),
                120_000,
                false,
                false,
                true,
                List.of(new Kind(KEY, 1, points, 2, paced, 1, 0, 0, 2, 2)));
        Story story = new Story().pastMidnight().oneEach(7, counted);
        story.send(story.play(7, 4), CAPPED);

        assertThat(story.broken(rules)).isEqualTo(allowed ? Set.of() : Set.of(REFUSALS_ARE_JUSTIFIED));
    }

    @ParameterizedTest
    @CsvSource({
        "false, 1, 1, 6, true",
        "false, 1, 1, 7, false",
        "true, 1, 1, 6, true",
        "true, 1, 1, 7, false",
        "false, 500, 500, 74, true",
        "false, 500, 500, 75, false",
        "false, 500, 1, 8, true",
        "false, 500, 1, 9, false"
    })
    void fingerprintsRefuseNoMoreThanTheirShareOfWhatHasRoom(
            boolean spaced, int listeners, int losers, int capped, boolean allowed) {
        Rules rules = new Rules(
                Integer.MAX_VALUE,
                spaced ? Rules.spaced(Collections.nCopies(Rules.LEVELS, 1.0 / 12)) : Rules.SQUARED,
                new Lateness(600_000),
                120_000,
                false,
                false,
                true,
                List.of(new Kind(KEY, 1, 2_000, 2, false, 1, 0, 0, 2, 2)));
        Story story = new Story().pastMidnight();
        for (int listener = 0; listener < listeners; listener++) {
            story.oneEach(7 + listener, 200);
        }
        for (int event = 0; event < capped; event++) {
            story.send(story.play(7 + event % losers, 10 + event), CAPPED);
        }

        assertThat(story.broken(rules)).isEqualTo(allowed ? Set.of() : Set.of(REFUSALS_ARE_JUSTIFIED));
    }

    @ParameterizedTest
    @MethodSource
    void aDoctoredHistoryFails(Promise promise, Consumer<Story> doctor) {
        Story story = new Story();
        doctor.accept(story);

        assertThat(story.broken(EXACT)).contains(promise);
    }

    static Stream<Arguments> aDoctoredHistoryFails() {
        return Stream.of(
                lie("two values", P1_ONE_VALUE, s -> s.row(BEFORE, 2, 4)),
                lie("two estimates", P1_ONE_VALUE, s -> s.row(new Row(BEFORE, 2, 3, 0, 3, 3, 4, true))),
                lie("listed in a release only", P1_ONE_VALUE, s -> s.row(row(BEFORE, 2, 3, 0, false))),
                lie(
                        "a wrong change",
                        P1_ONE_VALUE,
                        s -> s.risers(2)
                                .history
                                .changes
                                .put(new Change(row(BEFORE, 2, 3, 0, true), BEFORE - 1, 2), "n1")),
                lie(
                        "a change that forgets yesterday",
                        P1_ONE_VALUE,
                        s -> s.risers(2).change(2, BEFORE - 1, AFTER, 0, 0)),
                lie(
                        "a sum that is not its rows'",
                        P1_ONE_VALUE,
                        s -> s.history.sums.put(new Sum(BEFORE, 0, 4, 5), "n1")),
                lie("another payload counted", P2_EXACTLY_ONCE, s -> s.send(withOtherPayload(FIRST, 0), COUNTED)),
                lie(
                        "another payload called a duplicate, but counted",
                        P2_EXACTLY_ONCE,
                        s -> s.send(withOtherPayload(FIRST, 0), DUPLICATE).replaceRows(3, 1)),
                lie(
                        "the first payload dropped",
                        P2_EXACTLY_ONCE,
                        s -> s.send(withOtherPayload(FIRST, 0), DUPLICATE).replaceRows(1, 1)),
                lie("a wrong interval", DOCUMENTED_ANSWERS, s -> s.row(new Row(BEFORE, 9, 0, 0, -3, 3, 0, false))),
                lie("a day's budget changes", P5_BUDGET, s -> s.plan(2).plan(3)),
                lie("risers without the fastest", P3_WHOLE_AND_IN_ORDER, s -> s.risers(1)),
                lie(
                        "committed in Kafka but not counted",
                        P2_EXACTLY_ONCE,
                        s -> s.send(s.play(6, 4), COMMITTED, COUNTED)),
                lie(
                        "listed below the threshold",
                        P5_BUDGET,
                        s -> s.pastMidnight().send(s.play(6, 4), COUNTED).row(row(AFTER, 4, 1, 0, true))),
                lie("two orders of a download", P1_ONE_VALUE, s -> s.list(Selection.WHOLE, 2, 1)),
                lie("a lost event", P2_EXACTLY_ONCE, s -> s.replaceRows(2, 2)),
                lie("an event too many", P2_EXACTLY_ONCE, s -> s.replaceRows(2, 4)),
                lie("a capped event counted unanswered", P2_EXACTLY_ONCE, s -> s.replaceRows(1, 3)),
                lie("yesterday's count today", P2_EXACTLY_ONCE, s -> s.row(AFTER, 2, 3)),
                lie("counted twice", P2_EXACTLY_ONCE, s -> s.send(s.play(6, 4), COUNTED, COUNTED)),
                lie(
                        "an id forgotten at midnight",
                        P2_EXACTLY_ONCE,
                        s -> s.pastMidnight().send(FIRST, COUNTED)),
                lie("a duplicate called capped", P2_EXACTLY_ONCE, s -> s.send(FIRST, CAPPED)),
                lie(
                        "counted in a published minute",
                        P2_EXACTLY_ONCE,
                        s -> s.send(s.play(6, 4, -1), COUNTED, BEFORE - 1)),
                lie("counted in the future", P2_EXACTLY_ONCE, s -> s.send(s.play(6, 4), COUNTED, AFTER)),
                lie("a late event counted", P2_EXACTLY_ONCE, s -> s.send(s.play(6, 4, -11), COUNTED)),
                lie("an early event counted", P2_EXACTLY_ONCE, s -> s.send(s.play(6, 4, 3), COUNTED, BEFORE + 3)),
                lie("a gap", P3_WHOLE_AND_IN_ORDER, s -> s.read(Reply.NOT_FOUND, BEFORE - 1)),
                lie("an open minute published", P3_WHOLE_AND_IN_ORDER, s -> s.read(Reply.FOUND, BEFORE)),
                lie("a partial download", P3_WHOLE_AND_IN_ORDER, s -> s.list(Selection.WHOLE, 2)),
                lie("a top without the largest", P3_WHOLE_AND_IN_ORDER, s -> s.list(1, 1)),
                lie("a top out of order", P3_WHOLE_AND_IN_ORDER, s -> s.list(2, 1, 2)),
                lie(
                        "a large key unlisted",
                        P3_WHOLE_AND_IN_ORDER,
                        s -> s.replaceRows(1, 2).row(row(BEFORE, 2, 3, 0, false))),
                lie("past the cap on a key", P4_CAPS, s -> s.send(s.play(1, 1), COUNTED)),
                lie("past the points", P4_CAPS, s -> s.oneEach(1, 3)),
                lie("past the cap on an hour", P4_CAPS, s -> s.oneEach(6, 6)),
                lie("an unplayed key listed", P5_BUDGET, s -> s.row(row(BEFORE, 9, 0, 0, true))),
                lie(
                        "a release after a rollback",
                        P5_BUDGET,
                        s -> s.rollBack(true).pastMidnight().read(Reply.LATEST, BEFORE)),
                lie("a silent rollback", P5_BUDGET, s -> s.rollBack(false)),
                lie("latest goes back", LATEST_NEVER_GOES_BACK, s -> s.read(Reply.LATEST, BEFORE - 2)),
                lie("late but on time", REFUSALS_ARE_JUSTIFIED, s -> s.send(s.play(6, 4, -10), LATE)),
                lie("early but on time", REFUSALS_ARE_JUSTIFIED, s -> s.send(s.play(6, 4, 2), EARLY)),
                lie("invalid but well formed", REFUSALS_ARE_JUSTIFIED, s -> s.send(s.play(6, 4), INVALID)),
                lie(
                        "capped by yesterday",
                        REFUSALS_ARE_JUSTIFIED,
                        s -> s.pastMidnight().send(s.play(1, 1), CAPPED)),
                lie("no verdict", RECOVERY, s -> s.send(s.play(6, 4), RETRY)));
    }

    private static Arguments lie(String name, Promise broken, Consumer<Story> doctor) {
        return argumentSet(name, broken, doctor);
    }
}
