package hushcount.server.read.release;

import hushcount.privacy.Parameters;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** What one unit of a count is. */
public enum Counted {
    EVENTS,
    /** A listener adds at most 1 to a key in a day. Estimates are still of events. */
    LISTENERS;

    public static final String HEADER = "Hushcount-Counts";

    /** Listeners only if that holds on every day that is read. The key indexes are those of {@code shown}. */
    public static Counted by(DayKeys shown, Set<Integer> keyIndexes, List<Release> days) {
        List<Set<String>> keys = keyIndexes.stream()
                .map(index -> Set.copyOf(shown.specs().get(index).fields()))
                .toList();
        return days.stream().allMatch(day -> keys.stream().allMatch(key -> countsListeners(day.parameters(), key)))
                ? LISTENERS
                : EVENTS;
    }

    /** A day that lacks the rollup adds nothing, since tracks never stand in for listeners. */
    private static boolean countsListeners(Parameters day, Set<String> key) {
        int index = day.indexOfKey(key);
        return index < 0 || day.capsOf(index).perKey() == 1;
    }

    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
