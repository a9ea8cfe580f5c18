package hushcount.server.read.keys;

import hushcount.formats.Minutes;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.release.Release;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;

/** The days on which a sum of some keys would have an event twice. A duet makes it so only while it is in the catalogue. */
public final class SharedEvents {
    /** By day, the positions of the sums. Days that made their keys alike share one set. */
    private final Map<Integer, BitSet> sumsByDay = new HashMap<>();

    /** @param search gives the positions of the sums that have an event twice on a day */
    SharedEvents(List<Release> days, Function<Release, BitSet> search) {
        for (List<Release> alike : Editions.alike(days)) {
            BitSet sums = search.apply(alike.getFirst());
            alike.forEach(day -> sumsByDay.put(Minutes.day(day.minute()), sums));
        }
    }

    /** Tells for one of the sums whether a release's day is such a day. */
    public Predicate<Release> daysOf(int sum) {
        return day ->
                Objects.requireNonNull(sumsByDay.get(Minutes.day(day.minute()))).get(sum);
    }
}
