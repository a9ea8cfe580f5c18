package hushcount.bench.audit;

import hushcount.formats.Minutes;
import hushcount.privacy.Accountant;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Publishing;
import hushcount.privacy.Repeats;
import hushcount.privacy.RollupCaps;
import hushcount.privacy.RollupRule;
import hushcount.privacy.Timetable;
import hushcount.privacy.WatchList;
import hushcount.server.catalogue.CatalogueWriter;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.settings.SettingsToml;
import hushcount.wire.EventBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Attacks a daily rollup by artist, an hourly one by album and the watch list together. Each trial's target plays an album of
 * duets, which comes out at 17:00, more often than any cap allows and on both sides of a restart. The main key has next to no
 * share, and refuses most of those plays.
 */
final class RollupGame {
    private static final int ARTISTS = 1;
    private static final int ALBUMS = 2;
    private static final int WATCHED = 3;

    static final Parameters CLAIM =
            new WatchList(0.33, 2).addTo(SettingsToml.parse("""
                    privacy.delta = 0.05
                    estimate.share = 0
                    caps = { points = 4, per_key = 1 }
                    rollups = [
                      { key = ["artist"], from_catalogue = true, publish = "daily", share = 0.333, points = 8, per_key = 3 },
                      { key = ["album"], from_catalogue = true, publish = "hourly", share = 0.333, points = 6, per_key = 4 },
                    ]
                    """).privacy(), "track");

    /** The largest shift that keeps the guarantee. */
    static final double ALLOWED_SHIFT = 1 / Accountant.multiplier(CLAIM.epsilon(), 0.9 * CLAIM.delta());

    private static final Calibration CALIBRATION = Calibration.of(CLAIM);
    private static final int TRACKS = 4;
    private static final int RELEASE = 1020;
    private static final String TIME_OF_RELEASE = WatchList.timeOf(Minutes.firstOf(Pipeline.DAY) + RELEASE);
    private static final List<Integer> PLAYED_MINUTES = List.of(200, RELEASE, RELEASE + 70, 1380);
    private static final int[] WHOLE_DAY = IntStream.range(0, Minutes.PER_DAY).toArray();
    private static final int TRIALS_PER_DAY = 250;

    /** Each is a wrong plan that the ledger is handed. */
    enum Planted {
        NONE,
        /** Each of a duet's two artists costs half, as if the event were charged once. */
        DUET_CHARGED_ONCE,
        /** The daily rollup gets the discount for repeats in different hours, which its one release does not earn. */
        DAILY_CHARGED_BY_THE_HOUR,
        /** The watch list goes on counting after its last minute. */
        WATCHED_TOO_LONG;

        Calibration inLedger() {
            List<KeySpec> keys = new ArrayList<>(CLAIM.keys());
            switch (this) {
                case NONE -> {}
                case DUET_CHARGED_ONCE ->
                    change(keys, ARTISTS, new RollupCaps(16, 3, Repeats.SQUARED), Publishing.DAILY);
                case DAILY_CHARGED_BY_THE_HOUR ->
                    change(keys, ARTISTS, new RollupCaps(8, 3, Repeats.EXACT), Publishing.HOURLY);
                case WATCHED_TOO_LONG -> change(keys, WATCHED, keys.get(WATCHED).caps(), Publishing.MINUTELY);
            }
            return Calibration.of(CLAIM.tryRollups(keys.subList(1, keys.size())).orElseThrow());
        }

        private static void change(List<KeySpec> keys, int index, RollupCaps caps, Publishing publishing) {
            KeySpec right = keys.get(index);
            keys.set(
                    index,
                    new KeySpec(
                            right.fields(),
                            right.share(),
                            caps,
                            new RollupRule(
                                    right.rule().fromCatalogue(), right.rule().where(), publishing)));
        }
    }

    /** A key's minutes with noise of their own, and their weights in the likelihood-ratio test. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Clue(Timetable timetable, int[] minutes, double[] weights) {
        /** A value that moves in any other minute gives the target away. */
        double score(double[] values) {
            for (int minute = 0; minute < values.length; minute++) {
                int leaf = timetable.leafOf(minute);
                if (values[minute] != (leaf >= 0 && timetable.isPublished(minute) ? values[minutes[leaf]] : 0)) {
                    return Double.POSITIVE_INFINITY;
                }
            }
            return weighted(values);
        }

        double weighted(double[] values) {
            return Covariance.dot(weights, at(minutes, values), minutes.length);
        }
    }

    private RollupGame() {}

    static Audit.Outcome play(Planted bug, int trials, long seed) throws IOException {
        List<double[]> with = day(bug, 0, 1, _ -> true);
        List<double[]> without = day(bug, 0, 1, _ -> false);
        List<Clue> clues = new ArrayList<>();
        double squaredShift = 0;
        double squaredShiftOfScores = 0;
        for (byte[] key : keysOf(0)) {
            int place = clues.size();
            double[] moved = Arrays.stream(WHOLE_DAY)
                    .mapToDouble(minute -> with.get(place)[minute] - without.get(place)[minute])
                    .toArray();
            clues.add(clueOf(key, moved));
            squaredShift += clues.getLast().score(moved);
            squaredShiftOfScores += clues.getLast().weighted(moved);
        }
        double[][] scores = new double[2][Math.ceilDiv(trials, TRIALS_PER_DAY) * TRIALS_PER_DAY / 2];
        for (int first = 0; first < trials; first += TRIALS_PER_DAY) {
            List<double[]> read = day(bug, seed + first, TRIALS_PER_DAY, trial -> trial % 2 == 1);
            for (int at = 0; at < read.size(); at++) {
                int trial = first + at / clues.size();
                scores[trial % 2][trial / 2] +=
                        clues.get(at % clues.size()).score(read.get(at)) / Math.sqrt(squaredShiftOfScores);
            }
        }
        return new Audit.Outcome(
                2 * scores[0].length,
                Math.sqrt(squaredShift),
                Bounds.of(scores[0], scores[1], Math.sqrt(squaredShiftOfScores), CLAIM.delta()));
    }

    private static Clue clueOf(byte[] key, double[] moved) {
        Timetable timetable = Objects.requireNonNull(CALIBRATION.timetable(Pipeline.DAY, key, 0, key.length));
        int[] minutes = Arrays.stream(WHOLE_DAY)
                .filter(minute -> timetable.covers(minute) && timetable.isPublished(minute))
                .toArray();
        double scale = CALIBRATION.scale(KeyCodec.keyIndex(key, 0));
        Covariance covariance = new Covariance(
                minutes.length, (row, column) -> scale * scale * timetable.covariance(minutes[row], minutes[column]));
        return new Clue(timetable, minutes, covariance.solve(at(minutes, moved)));
    }

    private static double[] at(int[] minutes, double[] values) {
        return Arrays.stream(minutes).mapToDouble(minute -> values[minute]).toArray();
    }

    /** Every minute's published value of each trial's keys. */
    private static List<double[]> day(Planted bug, long seed, int trials, IntPredicate present) throws IOException {
        Path file = Files.createTempFile("hushcount-audit-", ".catalogue");
        try (CheckedFile catalogue = writeCatalogue(file, trials);
                Pipeline day = new Pipeline(CALIBRATION, bug.inLedger(), catalogue, seed)) {
            for (int minute : PLAYED_MINUTES) {
                day.send(minute);
                if (minute == PLAYED_MINUTES.get(1)) {
                    day.crash();
                }
                day.send(
                        minute,
                        IntStream.range(0, trials)
                                .filter(present)
                                .mapToObj(trial -> plays(trial, minute))
                                .toArray(EventBatch[]::new));
            }
            day.send(Minutes.PER_DAY);
            List<byte[]> keys = IntStream.range(0, trials)
                    .mapToObj(RollupGame::keysOf)
                    .flatMap(List::stream)
                    .toList();
            return day.lookUp(day.history(), keys, WHOLE_DAY).stream()
                    .map(RollupGame::valuesOf)
                    .toList();
        } finally {
            Files.delete(file);
        }
    }

    private static double[] valuesOf(KeyCounts counts) {
        return Arrays.stream(WHOLE_DAY).mapToDouble(counts::count).toArray();
    }

    private static CheckedFile writeCatalogue(Path file, int trials) throws IOException {
        try (CatalogueWriter writer = new CatalogueWriter(file, "track")) {
            for (int row = 0; row < 2 * TRACKS * trials; row++) {
                int trial = row / (2 * TRACKS);
                int track = row / 2 % TRACKS;
                writer.add(
                        List.of(trial + "/" + track, "", trial + "/" + row % 2, "album " + trial, "", timeOf(track)));
            }
            writer.finish();
        }
        return CheckedFile.open(file, () -> {});
    }

    /** The first track came out at midnight, so its watch is over when the target plays it. */
    private static String timeOf(int track) {
        return track == 0 ? WatchList.timeOf(Minutes.firstOf(Pipeline.DAY)) : TIME_OF_RELEASE;
    }

    /** One play at first, so that repeats lie hours apart, and later the whole album. */
    private static EventBatch plays(int trial, int minute) {
        EventBatch.Writer events = new EventBatch.Writer(CLAIM.fields());
        for (int track = 0; track < (minute == PLAYED_MINUTES.getFirst() ? 1 : TRACKS); track++) {
            events.add(trial * 0x9e3779b97f4a7c15L, 0, (long) minute * TRACKS + track, Pipeline.millis(minute))
                    .value(trial + "/" + track)
                    .value("R");
        }
        return events.finish();
    }

    private static List<byte[]> keysOf(int trial) {
        List<byte[]> keys = new ArrayList<>(List.of(
                KeyCodec.encode(ARTISTS, List.of(trial + "/0")),
                KeyCodec.encode(ARTISTS, List.of(trial + "/1")),
                KeyCodec.encode(ALBUMS, List.of("album " + trial))));
        IntStream.range(0, TRACKS)
                .forEach(track -> keys.add(KeyCodec.encode(WATCHED, List.of(trial + "/" + track, timeOf(track)))));
        return keys;
    }
}
