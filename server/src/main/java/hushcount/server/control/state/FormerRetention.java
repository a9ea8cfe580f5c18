package hushcount.server.control.state;

/**
 * A retention that has been shortened, but holds through the days that had a plan by then. A recovery loses those plans.
 *
 * @param days 0 for ever
 */
public record FormerRetention(int days, int lastDay) {
    /** Holds on no day. */
    public static final FormerRetention NONE = new FormerRetention(0, 0);
}
