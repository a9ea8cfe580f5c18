package hushcount.server.view;

/** The real time, as far as a group's clocks tell it: one wrong clock cannot put it outside these bounds. */
public record RealTime(long earliestMillis, long latestMillis) {
    /** Too few clocks have answered since this node started. */
    public static final RealTime UNKNOWN = new RealTime(Long.MIN_VALUE, Long.MAX_VALUE);

    public static RealTime at(long millis) {
        return new RealTime(millis, millis);
    }

    public boolean isKnown() {
        return !equals(UNKNOWN);
    }

    public long earliestOr(long ownMillis) {
        return isKnown() ? earliestMillis : ownMillis;
    }

    public RealTime plus(long millis) {
        return isKnown() ? new RealTime(earliestMillis + millis, latestMillis + millis) : this;
    }
}
