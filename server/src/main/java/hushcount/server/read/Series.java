package hushcount.server.read;

import hushcount.privacy.Interval;
import hushcount.privacy.KeyCodec;
import hushcount.server.cluster.Refusal;
import hushcount.server.cluster.View;
import hushcount.server.cluster.View.Unreadable;
import hushcount.server.config.Minutes;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.read.RowLayout.Extra;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** One key's counts through time. They start again at each midnight. */
public final class Series {
    public static final int MOST_POINTS = 50_000;
    private static final int MOST_DAYS = 400;

    private final CounterReader counters;

    public Series(CounterReader counters) {
        this.counters = counters;
    }

    /**
     * The published minutes among {@code from}, {@code from + step} and so on up to {@code to}.
     *
     * @param view one from {@link Releases#viewFor} {@code to}
     */
    public Table read(View view, int from, int to, int step, Map<String, String> key) {
        checkRange(view, from, to, step);
        List<Release> days = new ArrayList<>();
        List<int[]> minutes = new ArrayList<>();
        for (int day = Minutes.day(from); day <= Minutes.day(to); day++) {
            view.newestOf(day).ifPresent(newest -> {
                int last = Math.min(to, newest.proof().minute());
                int first = Math.max(
                        from,
                        Math.max(
                                view.schedule().firstMinute(),
                                Minutes.firstOf(newest.day().number())));
                int[] points = IntStream.iterate(
                                from + Math.ceilDiv(first - from, step) * step,
                                minute -> minute <= last,
                                minute -> minute + step)
                        .toArray();
                if (points.length > 0) {
                    days.add(new Release(view, newest, last));
                    minutes.add(points);
                }
            });
        }
        if (days.isEmpty()) {
            throw view.standing(from) == Unreadable.NOT_YET
                    ? Releases.refusal(Unreadable.NOT_YET, "The minute " + Minutes.format(from))
                    : new Refusal(404, "No minute of that range is published.");
        }
        return lookUp(days, minutes, key);
    }

    private static void checkRange(View view, int from, int to, int step) {
        if (to < from) {
            throw new Refusal(400, "from must not be after to.");
        }
        if (Minutes.day(to) - Minutes.day(from) >= MOST_DAYS || (to - from) / step >= MOST_POINTS) {
            throw new Refusal(
                    400, "A series has at most 400 days and 50,000 points. Give a shorter range or a larger step.");
        }
        for (int end : new int[] {Math.clamp(view.schedule().firstMinute(), from, to), to}) {
            if (view.standing(end) instanceof Unreadable why
                    && (why == Unreadable.PAST_RETENTION || why == Unreadable.UNKNOWN)) {
                throw Releases.refusal(why, "The minute " + Minutes.format(end));
            }
        }
    }

    private Table lookUp(List<Release> days, List<int[]> minutes, Map<String, String> key) {
        List<byte[]> encoded = days.stream().map(day -> day.keys().encode(key)).toList();
        SteadyLookUp lookUp = new SteadyLookUp(counters);
        for (int day = 0; day < days.size(); day++) {
            lookUp.ask(days.get(day), List.of(encoded.get(day)), minutes.get(day));
        }
        List<DayLookUp.Answer> answers = lookUp.await();
        byte[] shown = encoded.getFirst();
        List<Reading> readings = new ArrayList<>();
        for (int day = 0; day < days.size(); day++) {
            KeyCounts counts = answers.get(day).counts(0);
            int keyIndex = KeyCodec.keyIndex(encoded.get(day), 0);
            for (int i = 0; i < minutes.get(day).length; i++) {
                int minute = minutes.get(day)[i];
                double stddev = days.get(day).calibration().stddev(keyIndex, Minutes.ofDay(minute));
                Interval count = counts.hasCount(i) ? Interval.ofRow(counts.count(i), stddev) : null;
                readings.add(new Reading(
                        shown, minute, counts.listed(i), count, answers.get(day).estimate(0, i), null));
            }
        }
        return new RowLayout(
                        days.getFirst().parameters(),
                        Set.of(KeyCodec.keyIndex(shown, 0)),
                        EnumSet.of(Extra.MINUTE, Extra.LISTED))
                .table(Map.of(), readings.stream());
    }
}
