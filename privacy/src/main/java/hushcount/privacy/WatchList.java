package hushcount.privacy;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * The settings of the rollup that counts each listener's first play of a new release, in its first {@link #MINUTES}. Its keys
 * are a track and its time of release, so a key says by itself which minutes its tree covers.
 *
 * @param share of the budget, which it takes from the main key on days with such releases; 0 turns it off
 * @param points how many watched tracks a listener can count on in a day
 */
public record WatchList(double share, int points) {
    public static final WatchList DEFAULT = new WatchList(0.1, 16);

    /** The key's field for the time of release. */
    public static final String FIELD = "first_plays_since";

    /** In a longer time, heavy listeners would come across more new tracks than they have points. */
    public static final int MINUTES = 128;

    /** The largest standard deviation that any minute of a watched key has, for a scale of 1. */
    static final double MOST_STDDEV = IntStream.range(0, MINUTES)
            .mapToDouble(minute -> Math.sqrt(Timetable.watchedFrom(0).covariance(minute, minute)))
            .max()
            .orElseThrow();

    public WatchList {
        Require.that(share == 0 || (share >= 0.001 && share <= 0.5), "watch.share must be 0, or from 0.001 to 0.5");
        Require.range("watch.points", points, 1, Caps.MOST_EXACT_POINTS);
    }

    /** A minute since the epoch as keys and catalogues hold it, such as {@code 2026-03-06T05:00Z}. */
    public static String timeOf(long minute) {
        return Instant.ofEpochSecond(60 * minute).atOffset(ZoneOffset.UTC).toString();
    }

    /** Empty unless the text is a time with its offset. */
    public static OptionalLong minuteOf(String time) {
        try {
            return time.contains("T")
                    ? OptionalLong.of(Math.floorDiv(OffsetDateTime.parse(time).toEpochSecond(), 60))
                    : OptionalLong.empty();
        } catch (DateTimeException e) {
            return OptionalLong.empty();
        }
    }

    /** The minutes of a day in which a release of that time is watched; none if the text is no time. */
    public static Timetable timetableOf(String time, int day) {
        return Timetable.watchedFrom(minuteOf(time).orElse(Integer.MIN_VALUE) - (long) day * Tree.MINUTES);
    }

    /** Whether a day with these parameters can have the watch list beside its other keys. */
    public boolean fitsBeside(Parameters day) {
        return day.keys().size() < Parameters.MAX_KEYS
                && day.keys().getFirst().shareUnits() > Math.round(share * KeySpec.UNITS)
                && day.versions().rollupsHaveOwnCaps()
                && !day.fields().contains(FIELD);
    }

    /** The day's parameters with the watch list as a last rollup, or unchanged if it is off or does not fit. */
    public Parameters addTo(Parameters day, String trackField) {
        if (share == 0 || !fitsBeside(day)) {
            return day;
        }
        List<KeySpec> rollups = new ArrayList<>(day.rollups());
        rollups.add(new KeySpec(
                List.of(trackField, FIELD),
                share,
                new RollupCaps(points, 1, Repeats.SQUARED),
                new RollupRule(List.of(FIELD), Map.of(), Publishing.WATCHED)));
        return day.tryRollups(rollups).orElse(day);
    }
}
