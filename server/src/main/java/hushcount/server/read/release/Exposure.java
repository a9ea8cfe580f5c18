package hushcount.server.read.release;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Publishing;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Rise;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the duration of a look-up could tell about one listener.
 *
 * @param keys the most of the look-up's keys that the caps let her touch in a day, with those of their {@link RefusedListeners} that she can
 * @param days those that it reads, but for any with a test's epsilon, which protects nobody
 */
public record Exposure(int keys, List<Integer> days) {
    private static final int ALWAYS_COUNTED_KEYS = 100;

    /** As how many keys of one day it counts, if the listener plays the same keys on each. */
    public double signal() {
        return keys * Math.sqrt(Math.max(1, days.size()));
    }

    /** For keys that the analyst has named, in the encoding of the release's day. */
    public static Exposure of(List<byte[]> keys, Release encoding, List<Stop> stops) {
        return of(
                keys.size(),
                stops,
                keys.stream().anyMatch(key -> isDaily(encoding.parameters(), KeyCodec.keyIndex(key, 0))));
    }

    /** For keys that are listed, or that stand in for a rollup's. */
    public static Exposure of(int keys, Stop stop) {
        return of(keys, List.of(stop), false);
    }

    /**
     * For a ranking over several days. A daily rollup's key that was listed on all of them is known to have been played on each.
     *
     * @param atTimesUnlisted how many of the keys were not listed on one of the days
     */
    public static Exposure ofRanking(int keys, int atTimesUnlisted, int keyIndex, Stop stop) {
        Exposure ofOthers = of(keys, stop);
        Exposure ofDaily =
                of(atTimesUnlisted, List.of(stop), isDaily(stop.release().parameters(), keyIndex));
        return ofDaily.keys > ofOthers.keys ? ofDaily : ofOthers;
    }

    private static Exposure of(int keys, List<Stop> stops, boolean readsDailyRollup) {
        List<Release> days = Release.lastOfEachDay(Stop.daysOf(stops)).stream()
                .filter(day -> day.parameters().epsilon() <= Parameters.MAX_PRODUCTION_EPSILON)
                .toList();
        int ofOneListener = days.stream()
                .mapToInt(day -> keysOfOneListener(day.calibration(), readsDailyRollup))
                .reduce(ALWAYS_COUNTED_KEYS, Math::max);
        int notes = days.stream()
                .mapToInt(day -> notesOfOneListener(day.parameters()))
                .max()
                .orElse(0);
        return new Exposure(
                Math.min(keys, ofOneListener) + Math.min(keys, notes),
                days.stream().map(day -> Minutes.day(day.minute())).toList());
    }

    private static int keysOfOneListener(Calibration day, boolean withDailyRollups) {
        Parameters parameters = day.parameters();
        return Rise.factorOf(day.rises(), day.rises().size())
                * IntStream.range(0, parameters.keys().size())
                        .filter(key -> withDailyRollups || !isDaily(parameters, key))
                        .map(key -> parameters.capsOf(key).points())
                        .sum();
    }

    /** Each key is read with its refused listeners, among whom she is noted once for each kind of key. A group's are read like its tallies. */
    private static int notesOfOneListener(Parameters day) {
        return (int) IntStream.range(0, day.keys().size())
                .filter(key -> RefusedListeners.areNotedFor(day, key))
                .count();
    }

    private static boolean isDaily(Parameters day, int keyIndex) {
        return keyIndex < day.keys().size() && day.keys().get(keyIndex).rule().publishing() == Publishing.DAILY;
    }
}
