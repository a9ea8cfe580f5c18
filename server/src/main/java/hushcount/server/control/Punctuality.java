package hushcount.server.control;

/** How long the controller's leader has waited for a release that is due, by its steady clock. */
final class Punctuality {
    private static final long WITHHELD_AFTER_MILLIS = 3000;

    private long sinceMillis;
    private boolean wasOnTime;

    Punctuality(long leadsSinceMillis) {
        sinceMillis = leadsSinceMillis;
    }

    void noteOnTime(long steadyMillis) {
        sinceMillis = steadyMillis;
        wasOnTime = true;
    }

    /** Until it was, a release may have been withheld for long before this leader came. */
    boolean wasOnTime() {
        return wasOnTime;
    }

    long waitedMillis(long steadyMillis) {
        return steadyMillis - sinceMillis;
    }

    boolean isOverdue(long steadyMillis) {
        return waitedMillis(steadyMillis) > WITHHELD_AFTER_MILLIS;
    }
}
