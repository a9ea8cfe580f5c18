package hushcount.privacy;

/**
 * Chooses which of a listener's counted events enter the {@link Delays}. It needs no state beside the points spent.
 *
 * <p>Marks lie along the listener's points, each four times as far out as the one before, from a start that the listener's
 * hash gives. An event is sampled if its charge passes a mark. So half of all first events are sampled however large the caps
 * are, and the caps bound the sample. The choice does not look at an event's delay, so the sample's delayed share stands for
 * that of the events that arrive together, with more weight on light listeners. It thins out as the day goes on.
 */
public final class DelaySample {
    /** The start is a factor with this many random bits, which one more bit may double. */
    private static final int START_BITS = 8;

    private DelaySample() {}

    /**
     * Whether the sample takes this counted event.
     *
     * @param spentBefore thousandths of points, without this event's charge
     * @param spentAfter the same with it
     * @param listenerHash evenly spread low bits, the same for all of the listener's events
     */
    public static boolean takes(long spentBefore, long spentAfter, long listenerHash) {
        long least = 1L << START_BITS;
        long start = (least + (listenerHash & (least - 1))) << (listenerHash >>> START_BITS & 1);
        return powerOfFour((spentBefore + KeySpec.UNITS) * start) != powerOfFour((spentAfter + KeySpec.UNITS) * start);
    }

    /** The most events of one listener and day. The product in {@link #takes} grows by a factor of at most points + 1. */
    static int most(int points) {
        return powerOfFour(points) + 1;
    }

    /** The logarithm to the base 4, rounded down. */
    private static int powerOfFour(long value) {
        return (Long.SIZE - 1 - Long.numberOfLeadingZeros(value)) / 2;
    }
}
