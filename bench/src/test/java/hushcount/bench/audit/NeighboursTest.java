package hushcount.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.PreferredKeys;
import hushcount.privacy.Tallies;
import hushcount.privacy.TallyRule;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.settings.SettingsToml;
import hushcount.wire.EventBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two days under one secret that differ in one listener, from the ledger to the published values. */
class NeighboursTest {
    private static final int[] LAST_MINUTE = {Minutes.PER_DAY - 1};
    private static final int TARGET = 0;
    private static final int TRACKS = 300;

    private record Play(int minute, int listener, long id, List<String> key) {}

    @Test
    void aBotMovesItsOwnKeysWithinTheCapsAndNothingElse() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        List<Play> plays = new ArrayList<>();
        for (int event = 0; event < 40_000; event++) {
            int listener = random.nextBoolean() ? TARGET : 1 + random.nextInt(100);
            int track = listener == TARGET ? 2 * random.nextInt(1 + event / 300) : random.nextInt(TRACKS);
            plays.add(new Play(event / 28, listener, random.nextLong(), List.of("t" + track, "US")));
        }
        List<byte[]> keys = Stream.of(
                        IntStream.range(0, TRACKS)
                                .mapToObj(track -> KeyCodec.encode(0, List.of("t" + track, "US")))
                                .toList(),
                        Tallies.keys(Parameters.DEFAULT, 0, List.of()),
                        Tallies.keys(Parameters.DEFAULT, 0, List.of("US")))
                .flatMap(List::stream)
                .toList();
        long[] moved = movedByTarget(Parameters.DEFAULT, plays, keys);

        Caps caps = Parameters.DEFAULT.caps();
        assertThat(IntStream.range(0, TRACKS))
                .allMatch(track -> moved[track] >= 0 && moved[track] <= (track % 2 == 0 ? caps.perKey() : 0));
        assertThat(IntStream.range(0, TRACKS).mapToLong(track -> moved[track]).sum())
                .isBetween((long) caps.points() / caps.perKey(), (long) caps.points());
        int tiers = (moved.length - TRACKS) / 2;
        long[] overEveryone = Arrays.copyOfRange(moved, TRACKS, TRACKS + tiers);
        assertThat(Arrays.copyOfRange(moved, TRACKS + tiers, moved.length)).isEqualTo(overEveryone);
        assertThat(Arrays.stream(overEveryone).map(each -> each * each).sum()).isBetween(24L * 24 + 12 * 12, 32L * 32);
    }

    /** Its fresh keys last until its points are spent, and it then goes on until it has filled every tier. */
    @Test
    void aBotWhoseEveryEventFillsAKeyStaysWithinTheTalliesNorm() throws IOException {
        Parameters parameters = Parameters.DEFAULT.withCaps(new Caps(120, 1, 0));
        SplittableRandom random = new SplittableRandom(1);
        List<Play> plays = IntStream.range(0, 120_000)
                .mapToObj(
                        event -> new Play(event / 10_000, TARGET, random.nextLong(), List.of("t" + event % 200, "US")))
                .toList();

        long[] moved = movedByTarget(parameters, plays, Tallies.keys(parameters, 0, List.of("US")));

        assertThat(moved).containsExactly(12, 24, 12, 8, 8, 5);
    }

    @Test
    void aBotMovesEachLevelOfActivityByOneAndARollupWithinItsOwnCaps() throws IOException {
        Parameters parameters = SettingsToml.parse(
                        "rollups = [{key = ['region'], share = 0.2, points = 100, per_key = 7}]")
                .privacy();
        SplittableRandom random = new SplittableRandom(1);
        List<Play> plays = IntStream.range(0, 6000)
                .mapToObj(event -> new Play(
                        event / 5,
                        event % 2 == 0 ? TARGET : 1 + random.nextInt(100),
                        random.nextLong(),
                        List.of("t" + event, "US")))
                .toList();
        List<byte[]> tallies = Tallies.keys(parameters, 1, List.of("US"));
        List<byte[]> keys = Stream.of(Activity.keys(), List.of(KeyCodec.encode(1, List.of("US"))), tallies)
                .flatMap(List::stream)
                .toList();

        long[] moved = movedByTarget(parameters, plays, keys);

        // 3,000 points reach the level of 2,048.
        assertThat(Arrays.copyOf(moved, Activity.LEVELS))
                .containsExactly(1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 0, 0, 0, 0, 0, 0);
        assertThat(moved[Activity.LEVELS]).isEqualTo(7);
        assertThat(Arrays.stream(moved, moved.length - tallies.size(), moved.length)
                        .map(each -> each * each)
                        .sum())
                .isBetween(24L * 24, 32L * 32);
    }

    @Test
    void aBotStaysWithinTheCapsOverPreferredAndOtherKeysTogether() throws IOException {
        // Three in four of the filter's bits are set, so it holds about a third of all keys.
        Calibration calibration = new PreferredKeys("t3vevbd73r0=").onDayWith(120, 4);
        Parameters parameters = calibration.parameters();
        PreferredKeys.Filter preferred = calibration.preferences();
        List<byte[]> tracks = IntStream.range(0, 4000)
                .mapToObj(track -> KeyCodec.encode(0, List.of("t" + track, "US")))
                .toList();

        SplittableRandom random = new SplittableRandom(1);
        List<Play> plays = IntStream.range(0, 8000)
                .mapToObj(event -> new Play(
                        event / 6,
                        event % 2 == 0 ? TARGET : 1 + random.nextInt(100),
                        random.nextLong(),
                        List.of("t" + (event / 2 * 1009) % 4000, "US")))
                .toList();
        List<byte[]> keys = Stream.of(
                        tracks,
                        Tallies.keys(parameters, 0, List.of(), false),
                        Tallies.keys(parameters, 0, List.of(), true))
                .flatMap(List::stream)
                .toList();

        long[] moved = movedByTarget(calibration, plays, keys);

        assertThat(Arrays.stream(moved, 0, 4000).map(each -> each * each).sum()).isBetween(110L, 120L);
        assertThat(IntStream.range(0, 4000)
                        .filter(track -> preferred.contains(tracks.get(track), 0, tracks.get(track).length))
                        .mapToLong(track -> moved[track])
                        .sum())
                .isGreaterThan(40);
        assertThat(Arrays.stream(moved, moved.length - TallyRule.tiers(parameters.versions()), moved.length)
                        .sum())
                .isPositive();
        assertThat(Arrays.stream(moved, 4000, moved.length)
                        .map(each -> each * each)
                        .sum())
                .isBetween(100L, 32L * 32);
    }

    @Test
    void keysThatLookAlikeAreCappedAndCountedApart() throws IOException {
        List<List<String>> alike = List.of(
                List.of("a", "bc"),
                List.of("ab", "c"),
                List.of("a,b", "c"),
                List.of("a", "b,c"),
                List.of("A", "bc"),
                List.of("a ", "bc"),
                List.of("\u00e9", "c"),
                List.of("e\u0301", "c"),
                List.of("x".repeat(127), "xc"),
                List.of("x".repeat(128), "c"));
        List<Play> plays = IntStream.range(0, 5 * alike.size())
                .mapToObj(id -> new Play(0, TARGET, id, alike.get(id % alike.size())))
                .toList();
        List<byte[]> keys = alike.stream().map(key -> KeyCodec.encode(0, key)).toList();
        assertThat(movedByTarget(Parameters.DEFAULT.withCaps(new Caps(100, 2, 0)), plays, keys))
                .containsOnly(2);
    }

    private static long[] movedByTarget(Parameters parameters, List<Play> plays, List<byte[]> keys) throws IOException {
        return movedByTarget(Calibration.of(parameters), plays, keys);
    }

    private static long[] movedByTarget(Calibration calibration, List<Play> plays, List<byte[]> keys)
            throws IOException {
        List<KeyCounts> with = publish(calibration, plays, keys);
        List<KeyCounts> without = publish(
                calibration,
                plays.stream().filter(play -> play.listener() != TARGET).toList(),
                keys);
        return IntStream.range(0, keys.size())
                .mapToLong(key -> with.get(key).count(0) - without.get(key).count(0))
                .toArray();
    }

    private static List<KeyCounts> publish(Calibration calibration, List<Play> plays, List<byte[]> keys)
            throws IOException {
        try (Pipeline day = new Pipeline(calibration, Bug.NONE, 1)) {
            plays.stream()
                    .collect(Collectors.groupingBy(Play::minute, TreeMap::new, Collectors.toList()))
                    .forEach((minute, ofMinute) -> day.send(minute, batchOf(calibration, ofMinute)));
            day.send(Minutes.PER_DAY);
            return day.lookUp(day.history(), keys, LAST_MINUTE);
        }
    }

    private static EventBatch batchOf(Calibration calibration, List<Play> plays) {
        EventBatch.Writer events =
                new EventBatch.Writer(calibration.parameters().fields());
        for (Play play : plays) {
            events.add(play.listener(), 0, play.id(), Pipeline.millis(play.minute()));
            play.key().forEach(events::value);
        }
        return events.finish();
    }
}
