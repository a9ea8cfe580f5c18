package hushcount.server.read;

import hushcount.privacy.Parameters;
import java.util.Locale;
import java.util.Set;

/** What one unit of a count is. */
public enum Counted {
    EVENTS,
    /** A listener adds at most 1 to a key in a day. Estimates are still of events. */
    LISTENERS;

    public static final String HEADER = "Hushcount-Counts";

    static Counted by(Parameters parameters, Set<Integer> keyIndexes) {
        return keyIndexes.stream().allMatch(index -> parameters.capsOf(index).perKey() == 1) ? LISTENERS : EVENTS;
    }

    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
