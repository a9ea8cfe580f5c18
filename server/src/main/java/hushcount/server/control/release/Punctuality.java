package hushcount.server.control.release;

/** How long the controller's leader has waited for a release that is due, by its steady clock. */
public final class Punctuality {
    private static final long WITHHELD_AFTER_MILLIS = 3000;

    private long sinceMillis;
    private boolean wasOnTime;

    public Punctuality(long leadsSinceMillis) {
        sinceMillis = leadsSinceMillis;
    }

    public void noteOnTime(long steadyMillis) {
        sinceMillis = steadyMillis;
        wasOnTime = true;
    }

    /** Until it was, a release may have been withheld for long before this leader came. */
    public boolean wasOnTime() {
        return wasOnTime;
    }

    public long waitedMillis(long steadyMillis) {
        return steadyMillis - sinceMillis;
    }

    public boolean isOverdue(long steadyMillis) {
        return waitedMillis(steadyMillis) > WITHHELD_AFTER_MILLIS;
    }
}
