package hushcount.privacy.estimate;

import java.util.OptionalDouble;

/**
 * Estimates the raw, uncapped events of one group's keys in one day. It reads published values only, so it costs no
 * privacy. One per thread. Minutes are minutes of the day.
 *
 * <p>Published estimates follow from an estimator's arithmetic, so any change to that needs a new version.
 */
public interface Estimator {
    /** A day's published values of some reserved keys, such as the tiers of one group's tallies. */
    interface Published {
        long tally(int position, int minute);
    }

    /** A key's running total. Like a count it may be negative, so that sums over many small keys stay unbiased. */
    Estimate total(int minute, Waypoints before, long now);

    /** A key's events after one minute and up to another, from its published values at both and the waypoints of the later. */
    Estimate change(int since, int minute, long before, Waypoints between, long now);

    /** The share of the day's events so far that the caps refused, bots' loops aside. It errs high, and is empty if it cannot be told. */
    default OptionalDouble mostRefusedShare(int minute) {
        return OptionalDouble.empty();
    }

    /** The day's counted events so far, without the noise taken out. Empty if the tallies cannot tell them. */
    default OptionalDouble countedEvents(int minute) {
        return OptionalDouble.empty();
    }

    /** This estimator for the group's keys of this step among the day's {@code Prices}. Only days that can have prices have other steps than 0. */
    default Estimator atPrice(int step) {
        return this;
    }

    /** From the estimator over everyone, that of the group with these tallies. */
    Estimator ofGroup(Published groups);
}
