package hushcount.server.ledger.table;

import hushcount.privacy.Parameters;

/** What a listener's day takes in one copy of the tables, for planning. It reads no table. */
public final class ListenerBytes {
    private static final int PER_LISTENER = 64;
    private static final int PER_EVENT = 18;
    private static final int PER_ROLLUP_KEY = 8;

    private ListenerBytes() {}

    /** For a listener whose counted events all have keys of their own, which takes the most. */
    public static long atMost(Parameters day, int countedEvents) {
        int rollups = day.keys().size() - 1;
        return (long) PER_LISTENER * day.capRules() + (long) countedEvents * (PER_EVENT + PER_ROLLUP_KEY * rollups);
    }
}
