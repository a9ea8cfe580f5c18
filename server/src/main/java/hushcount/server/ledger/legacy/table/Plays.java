package hushcount.server.ledger.legacy.table;

/** A listener's number of plays of one key, and the minute of the latest, in an {@code int}. No plays are 0. */
final class Plays {
    static final int MINUTE_BITS = 11;
    static final int MINUTE_MASK = (1 << MINUTE_BITS) - 1;

    private Plays() {}

    static int of(int count, int latestMinute) {
        return count << MINUTE_BITS | latestMinute;
    }

    static int count(int plays) {
        return plays >>> MINUTE_BITS;
    }

    static int latestMinute(int plays) {
        return plays & MINUTE_MASK;
    }

    /** With one more. Minutes come in any order. */
    static int after(int plays, int minute) {
        return of(count(plays) + 1, Math.max(latestMinute(plays), minute));
    }
}
