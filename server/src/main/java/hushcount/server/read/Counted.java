package hushcount.server.read;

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
    static Counted by(Release shown, Set<Integer> keyIndexes, List<Release> days) {
        return days.stream()
                        .allMatch(day -> keyIndexes.stream()
                                .map(index -> day.parameters().capsOf(day.keys().keyIndex(index, shown.keys())))
                                .allMatch(caps -> caps.perKey() == 1))
                ? LISTENERS
                : EVENTS;
    }

    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
