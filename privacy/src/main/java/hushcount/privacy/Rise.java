package hushcount.privacy;

import java.util.List;
import java.util.stream.Stream;

/**
 * A rise of self-set caps within their day. From {@code minute} of the day on, the caps have {@code factor} times the points
 * that the day began with, and counts get a further tree of independent noise, √factor times as large. A listener's account
 * stays in the day's first points, and each charge is divided by the factor. docs/internals/privacy-proof.md proves that this keeps the budget.
 *
 * <p>Rises cut a day into <i>periods</i>, which are numbered from 0.
 */
public record Rise(int minute, int factor) {
    /** Each divides a point's thousandths, so a first play's charge needs no rounding. */
    public static final List<Integer> FACTORS = List.of(2, 4, 5, 8, 10, 20, 25, 40, 50, 100, 125, 200, 250);

    /** Caps that may rise have a multiple of so many points, which makes the tallies' strides grow by exactly the factor. */
    public static final int POINTS_DIVISOR = 24;

    public Rise {
        Require.range("a rise's minute", minute, 1, Tree.MINUTES - 1);
        Require.that(FACTORS.contains(factor), "caps cannot rise by a factor of " + factor);
    }

    /** The period that a minute lies in, which is the number of rises up to it. */
    public static int periodAt(List<Rise> rises, int minute) {
        int period = 0;
        while (period < rises.size() && rises.get(period).minute <= minute) {
            period++;
        }
        return period;
    }

    public static int factorOf(List<Rise> rises, int period) {
        return period == 0 ? 1 : rises.get(period - 1).factor;
    }

    public static int factorAt(List<Rise> rises, int minute) {
        return factorOf(rises, periodAt(rises, minute));
    }

    public static int firstMinuteOf(List<Rise> rises, int period) {
        return period == 0 ? 0 : rises.get(period - 1).minute;
    }

    public static int lastMinuteOf(List<Rise> rises, int period) {
        return (period < rises.size() ? rises.get(period).minute : Tree.MINUTES) - 1;
    }

    /**
     * An adversary might time the rises to suit a key's noise, so listing must allow for every choice of them. This is the number
     * of ways to have so many rises by a minute, over the share of listing's delta that they get together: a half for no rise, a
     * quarter for one, and so on.
     */
    static double weightedChoices(int rises, int minute) {
        double choices = 2;
        for (int rise = 0; rise < rises; rise++) {
            choices *= 2.0 * (minute - rise) / (rise + 1) * (FACTORS.size() - rise) / (rise + 1);
        }
        return choices;
    }

    /** The rises with this one after them. */
    public List<Rise> after(List<Rise> earlier) {
        List<Rise> all = Stream.concat(earlier.stream(), Stream.of(this)).toList();
        requireRising(all);
        return all;
    }

    static void requireRising(List<Rise> rises) {
        for (int next = 1; next < rises.size(); next++) {
            Rise before = rises.get(next - 1);
            Require.that(
                    before.minute < rises.get(next).minute && before.factor < rises.get(next).factor,
                    "each rise of a day's caps must be later and larger than the one before");
        }
    }
}
