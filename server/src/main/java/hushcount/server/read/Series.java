package hushcount.server.read;

import hushcount.env.Environment;
import hushcount.privacy.KeyCodec;
import hushcount.server.cluster.Refusal;
import hushcount.server.cluster.View;
import hushcount.server.cluster.View.Unreadable;
import hushcount.server.config.Minutes;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.read.RowLayout.Extra;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One key's counts through time. They start again at each midnight. */
public final class Series {
    public static final int MOST_POINTS = 50_000;
    private static final int MOST_DAYS = 400;

    private final Environment env;
    private final CounterReader counters;

    public Series(Environment env, CounterReader counters) {
        this.env = env;
        this.counters = counters;
    }

    /**
     * One day's rows.
     *
     * @param minutes those to look up, in order
     * @param firstRow 1 if the first of them is only there to give the next its change, else 0
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Part(Release day, int[] minutes, int firstRow) {
        /** The time that ends at one of the minutes, and starts after the one before it. */
        Span span(int position) {
            return new Span(
                    position == 0 ? null : minutes[position - 1],
                    new Release(day.view(), day.day(), minutes[position]));
        }
    }

    /**
     * The published minutes among {@code from}, {@code from + step} and so on up to {@code to}.
     *
     * @param view one from {@link Releases#viewFor} {@code to}
     */
    public Table read(View view, int from, int to, int step, Map<String, String> key) {
        checkRange(view, from, to, step);
        List<Part> parts = parts(view, from, to, (day, first) -> {
            int start = from + Math.ceilDiv(first - from, step) * step;
            return new Part(day, stepping(start, day.minute(), step).toArray(), 0);
        });
        return lookUp(parts, key, null);
    }

    /**
     * A row at the end of each period from the one that holds {@code from}, with the change over that period. Periods
     * start at midnight, and the last ends at {@code to} or the newest release.
     */
    public Table readPer(View view, int from, int to, int period, Map<String, String> key) {
        if (Minutes.PER_DAY % period != 0) {
            throw new Refusal(400, "per must divide a day, as 15m, 1h and 1d do.");
        }
        checkRange(view, from, to, period);
        List<Part> parts = parts(view, from, to, (day, first) -> {
            int start = first - Math.floorMod(first, period);
            int firstRow = start > day.firstOfDay() ? 1 : 0;
            IntStream ends = stepping(start - 1 + (1 - firstRow) * period, day.minute() - 1, period);
            return new Part(
                    day, IntStream.concat(ends, IntStream.of(day.minute())).toArray(), firstRow);
        });
        return lookUp(parts, key, period);
    }

    private static IntStream stepping(int first, int last, int step) {
        return IntStream.iterate(first, minute -> minute <= last, minute -> minute + step);
    }

    /** @param pick is given each day's last and first published minute in the range */
    private static List<Part> parts(View view, int from, int to, BiFunction<Release, Integer, Part> pick) {
        List<Part> parts = new ArrayList<>();
        for (int day = Minutes.day(from); day <= Minutes.day(to); day++) {
            Release.newestOf(view, day, to)
                    .filter(last -> last.minute() >= from)
                    .map(last -> pick.apply(last, Math.max(from, last.firstOfDay())))
                    .filter(part -> part.minutes().length > 0)
                    .ifPresent(parts::add);
        }
        if (parts.isEmpty()) {
            throw view.standing(from) == Unreadable.NOT_YET
                    ? new Refusal(404, "That range is not published yet.")
                    : new Refusal(404, "No minute of that range is published.");
        }
        return parts;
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

    private Table lookUp(List<Part> parts, Map<String, String> key, @Nullable Integer period) {
        List<byte[]> encoded =
                parts.stream().map(part -> part.day().keys().encode(key)).toList();
        SteadyLookUp lookUp = new SteadyLookUp(env, counters);
        // Each day is let go once it is read, with all that its estimates worked out.
        Queue<DayLookUp> days = IntStream.range(0, parts.size())
                .mapToObj(day -> new DayLookUp(
                        lookUp,
                        parts.get(day).day(),
                        List.of(encoded.get(day)),
                        parts.get(day).minutes()))
                .collect(Collectors.toCollection(ArrayDeque::new));
        lookUp.finish();
        byte[] shown = encoded.getFirst();
        List<Reading> readings = new ArrayList<>();
        for (Part part : parts) {
            DayLookUp found = days.remove();
            for (int i = part.firstRow(); i < part.minutes().length; i++) {
                int minute = part.minutes()[i];
                readings.add(new Reading(
                        shown,
                        minute,
                        found.listed(0, minute),
                        found.total(0, minute),
                        period == null ? null : found.change(0, part.span(i)),
                        period == null ? null : Coverage.of(List.of(part.span(i)), period)));
            }
        }
        Set<Extra> extras = period != null ? EnumSet.allOf(Extra.class) : EnumSet.of(Extra.MINUTE, Extra.LISTED);
        return new RowLayout(parts.getFirst().day().parameters(), Set.of(KeyCodec.keyIndex(shown, 0)), extras)
                .table(Map.of(), readings.stream());
    }
}
