package hushcount.privacy.noise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Publishing;
import hushcount.privacy.Repeats;
import hushcount.privacy.RollupCaps;
import hushcount.privacy.RollupRule;
import hushcount.privacy.Timetable;
import hushcount.privacy.Tree;
import hushcount.privacy.WatchList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The noise of hourly and daily rollups, and of the watch list. */
class TimetableNoiseTest {
    private static final int DAY = 20_518;
    private static final int HOURLY = 1;
    private static final int DAILY = 2;
    private static final int WATCHED = 3;
    private static final int RELEASE = 301;
    private static final Calibration CALIBRATION = Calibration.of(WatchList.DEFAULT.addTo(
            Parameters.DEFAULT
                    .tryRollups(List.of(rollup("album", Publishing.HOURLY), rollup("artist", Publishing.DAILY)))
                    .orElseThrow(),
            "track"));
    private static final Salts SALTS = Salts.NONE
            .then(0, 1)
            .then(70, 2)
            .then(75, 3)
            .then(304, 4)
            .then(340, 5)
            .then(1000, 6);

    private final Publisher publisher =
            new Publisher(new DayPlan(DAY, CALIBRATION, new DaySecret("ab".repeat(32)))).under(SALTS);

    private static KeySpec rollup(String field, Publishing publishing) {
        return new KeySpec(
                List.of(field),
                0.1,
                new RollupCaps(1000, 8, Repeats.EXACT),
                new RollupRule(List.of(), Map.of(), publishing));
    }

    private static byte[] key(int keyIndex, int number) {
        return keyIndex == WATCHED ? watched(number, RELEASE) : KeyCodec.encode(keyIndex, List.of("k" + number));
    }

    private static byte[] watched(int number, int release) {
        return KeyCodec.encode(WATCHED, List.of("k" + number, WatchList.timeOf((long) DAY * Tree.MINUTES + release)));
    }

    private long[] published(byte[] key, long count) {
        long[] counts = new long[Tree.MINUTES];
        Arrays.fill(counts, count);
        publisher.publishSeries(key, 0, key.length, 0, Tree.MINUTES - 1, counts);
        return counts;
    }

    @ParameterizedTest
    @CsvSource({
        "1, -1, 59",
        "1, 59, 119",
        "1, 299, 719",
        "1, -1, 1439",
        "2, -1, 1439",
        "3, -1, 301",
        "3, 303, 304",
        "3, 315, 360",
        "3, 360, 900"
    })
    void aChangeHasItsStatedNoiseWhateverTheSalts(int keyIndex, int from, int to) {
        double variance = IntStream.range(0, 10_000)
                .mapToObj(number -> key(keyIndex, number))
                .mapToLong(key -> publisher.publish(key, 0, key.length, to, 0)
                        - (from < 0 ? 0 : publisher.publish(key, 0, key.length, from, 0)))
                .map(change -> change * change)
                .average()
                .orElseThrow();

        byte[] key = key(keyIndex, 0);
        double stated = CALIBRATION.scale(keyIndex)
                * CALIBRATION.timetable(DAY, key, 0, key.length).stddevOfChange(from, to);
        assertThat(Math.sqrt(variance)).isCloseTo(stated, withinPercentage(3));
    }

    @Test
    void noMinuteWithoutAReleaseDependsOnTheCount() {
        assertThat(minutesThatShow(key(DAILY, 0))).containsExactly(1439);
        assertThat(minutesThatShow(key(HOURLY, 0))).hasSize(24).allMatch(minute -> minute % 60 == 59);
        assertThat(minutesThatShow(key(WATCHED, 0))).startsWith(RELEASE);
        assertThat(minutesThatShow(watched(0, -WatchList.MINUTES))).isEmpty();
        assertThat(minutesThatShow(watched(0, Tree.MINUTES))).isEmpty();
        assertThat(minutesThatShow(KeyCodec.encode(WATCHED, List.of("k", "Tomorrow"))))
                .isEmpty();
    }

    private List<Integer> minutesThatShow(byte[] key) {
        long[] unplayed = published(key, 0);
        long[] played = published(key, 1 << 30);
        return IntStream.range(0, Tree.MINUTES)
                .filter(minute -> played[minute] != unplayed[minute]
                        || publisher.firstListed(key, 0, key.length, minute, minute, 1 << 30) != Publisher.NOT_LISTED)
                .boxed()
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {HOURLY, DAILY, WATCHED})
    void everyWayToReadAKeyGivesTheSameValues(int keyIndex) {
        byte[] key = key(keyIndex, 0);
        long[] series = published(key, 1000);

        for (int gap : new int[] {1, 7, 60, 480}) {
            int[] minutes = IntStream.range(0, Tree.MINUTES)
                    .filter(minute -> (minute + 1) % gap == 0)
                    .toArray();
            long[] expected =
                    Arrays.stream(minutes).mapToLong(minute -> series[minute]).toArray();
            var counts =
                    new ExactCounts(Arrays.stream(minutes).mapToLong(_ -> 1000).toArray());
            assertThat(counts.publish(0, publisher, key, minutes)).isEqualTo(expected);
            assertThat(Arrays.stream(minutes)
                            .mapToLong(minute -> counts.publish(0, publisher, key, 0, key.length, minute))
                            .toArray())
                    .isEqualTo(expected);
        }
    }

    @Test
    void aReleaseLateInTheEveningIsWatchedForTheRestOfItsMinutesAfterMidnight() {
        byte[] key = watched(0, -100);
        Timetable timetable = CALIBRATION.timetable(DAY, key, 0, key.length);

        assertThat(IntStream.range(0, Tree.MINUTES).filter(timetable::covers))
                .hasSize(28)
                .startsWith(0);
    }

    @ParameterizedTest
    @CsvSource({"1, 1020, 1079", "1, 1079, 1079", "2, 1439, 1439"})
    void aNewSaltInAnyMinuteOfALeafChangesItsNoiseAndNoEarlierOne(int keyIndex, int salted, int release) {
        long[] before = published(key(keyIndex, 0), 0);
        publisher.under(SALTS.then(salted, 7));

        assertThat(Arrays.mismatch(before, published(key(keyIndex, 0), 0))).isEqualTo(release);
    }

    /** Published days are read with these. */
    @Test
    void theSharesNeverChange() {
        assertThat(List.of(
                        Timetable.of(Publishing.HOURLY).shares().hashCode(),
                        Timetable.of(Publishing.WATCHED).shares().hashCode()))
                .containsExactly(-1885225346, -1737983051);
    }
}
