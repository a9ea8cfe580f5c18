package hushcount.server.read.release;

import hushcount.formats.Minutes;
import hushcount.server.admin.Refusal;
import hushcount.server.view.View;
import hushcount.server.view.View.Unreadable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The releases at which a series has rows. Its view must be one from {@link Releases#viewFor(int, int)} all its minutes. */
public final class Timeline {
    private static final int MOST_POINTS = 50_000;
    private static final int MOST_DAYS = 400;

    /** A stop with its period, and what a read makes for it before it knows how much more it needs. */
    private static final int BYTES_PER_POINT = 340;

    private static final int BYTES_PER_LOCAL_START = 128;

    private final List<Stop> stops;
    /** Each period's start in local time, by its first minute. Empty in UTC, where a row's minute shows its date. */
    private final NavigableMap<Integer, String> localStarts;

    /** The published minutes among {@code from}, {@code from + step} and so on up to {@code to}. */
    public static Timeline stepping(View view, int from, int to, int step, Room room) {
        makeRoom(view, from, to, step, room);
        List<Stop> stops = new ArrayList<>();
        for (int point = 0; point <= (to - from) / step; point++) {
            int minute = from + point * step;
            if (view.standing(minute) instanceof View.Published day) {
                stops.add(new Stop(new Release(view, day, minute), null));
            } else {
                Releases.requireKnown(view, minute);
            }
        }
        return new Timeline(view, from, stops, Collections.emptyNavigableMap());
    }

    /** The end of each period from the one that holds {@code from}. The last ends at {@code to} or the newest release. */
    public static Timeline per(View view, int from, int to, Cadence cadence, LocalDays days, Room room) {
        makeRoom(view, from, to, cadence.leastMinutes(), room);
        List<Stop> stops = new ArrayList<>();
        NavigableMap<Integer, String> localStarts = new TreeMap<>();
        for (int start = cadence.startOf(from, days), length; start <= to; start += length) {
            length = cadence.after(start, days) - start;
            if (!days.isUtc()) {
                room.reserve(BYTES_PER_LOCAL_START);
                localStarts.put(start, days.format(start));
            }
            Period.published(view, start, Math.min(to, start + length - 1), length)
                    .filter(period -> period.end().minute() >= from)
                    .ifPresent(period -> stops.add(new Stop(period)));
        }
        return new Timeline(view, from, stops, localStarts);
    }

    private Timeline(View view, int from, List<Stop> stops, NavigableMap<Integer, String> localStarts) {
        if (stops.isEmpty()) {
            throw new Refusal(
                    404,
                    view.standing(from) == Unreadable.NOT_YET
                            ? "That range is not published yet."
                            : "No minute of that range is published.");
        }
        this.stops = stops;
        this.localStarts = localStarts;
    }

    private static void makeRoom(View view, int from, int to, int step, Room room) {
        checkRange(view, from, to, step);
        room.reserve(((to - from) / step + 1L) * BYTES_PER_POINT);
    }

    private static void checkRange(View view, int from, int to, int step) {
        if (to < from) {
            throw new Refusal(400, "from must not be after to.");
        }
        if (Minutes.day(to) - Minutes.day(from) >= MOST_DAYS || (to - from) / step >= MOST_POINTS) {
            throw new Refusal(
                    400, "A series has at most 400 days and 50,000 points. Give a shorter range or a larger step.");
        }
        for (int end : new int[] {Math.clamp(view.firstPossibleMinute(), from, to), to}) {
            if (view.standing(end) instanceof Unreadable why
                    && (why == Unreadable.PAST_RETENTION || why == Unreadable.UNKNOWN)) {
                throw Releases.refusal(why, "The minute " + Minutes.format(end));
            }
        }
    }

    /** With each period as the key or rollup with these fields published it. */
    public Timeline readBy(Set<String> fields) {
        Release first = stops.getFirst().release();
        List<Stop> published = stops.stream()
                .flatMap(stop -> stop.period() == null
                        ? Stream.of(stop)
                        : stop.period().asPublishedBy(fields).map(Stop::new).stream())
                .toList();
        return new Timeline(first.view(), first.minute(), published, localStarts);
    }

    public void requireRoomFor(int keys) {
        if (keys * stops.stream().mapToLong(stop -> stop.spans().size()).sum() > Room.MOST_KEYS) {
            throw new Refusal(
                    413,
                    "A series has at most 250,000 points over all of its keys. Ask for fewer keys or longer periods.");
        }
    }

    public boolean hasLocalPeriods() {
        return !localStarts.isEmpty();
    }

    /** When the period that holds this minute starts, in local time. */
    public String localStartOf(int minute) {
        return localStarts.floorEntry(minute).getValue();
    }

    public List<Stop> stops() {
        return stops;
    }
}
