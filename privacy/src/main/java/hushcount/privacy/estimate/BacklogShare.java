package hushcount.privacy.estimate;

import hushcount.privacy.estimate.DelayedEvents.Noisy;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How many of a long delay class's arrivals may have happened in one period. Such a class is hours wide. Arrivals that trickle in, as
 * from phones that were offline, come from all of those hours alike. But a backlog comes at once, and all of it may be from that period.
 */
public final class BacklogShare {
    private static final int PIECE_MINUTES = 60;

    /** The day's rhythm keeps a trickle's busiest hour under this many times its usual one. */
    private static final double LEAST_TIMES_THE_TRICKLE = 2;

    /** What a class gained after one minute and up to another. */
    public interface Gains {
        Noisy between(int after, int through);
    }

    private record Piece(int minutes, Noisy gain) {
        double rate() {
            return gain.value() / minutes;
        }
    }

    private BacklogShare() {}

    /** The minutes at which {@link #of} may read the class, in order: both of these, and the hours' ends between them. */
    public static int[] edges(int after, int through) {
        return IntStream.rangeClosed(after, through)
                .filter(minute -> minute == after || minute == through || (minute + 1) % PIECE_MINUTES == 0)
                .toArray();
    }

    /**
     * Every backlog among the arrivals after one minute and up to another, and the period's part of the rest.
     *
     * @param weight the part of a trickle that belongs to the period
     */
    public static Noisy of(int after, int through, double weight, Gains gains) {
        Noisy all = gains.between(after, through);
        Noisy share = all.times(weight);
        if (weight == 1 || !all.standsClear()) {
            return share;
        }
        int[] edges = edges(after, through);
        List<Piece> pieces = IntStream.range(1, edges.length)
                .mapToObj(at -> new Piece(edges[at] - edges[at - 1], gains.between(edges[at - 1], edges[at])))
                .toList();
        double trickle = usualRateOf(pieces);
        for (Piece piece : pieces) {
            Noisy excess = new Noisy(piece.gain.value() - trickle * piece.minutes, piece.gain.variance());
            if (piece.rate() > LEAST_TIMES_THE_TRICKLE * trickle && excess.standsClear()) {
                share = share.plus(excess.times(1 - weight));
            }
        }
        return share;
    }

    /** The lower median. One piece alone may be all backlog. */
    private static double usualRateOf(List<Piece> pieces) {
        double[] rates = pieces.stream().mapToDouble(Piece::rate).sorted().toArray();
        return rates.length == 1 ? 0 : Math.max(0, rates[(rates.length - 1) / 2]);
    }
}
