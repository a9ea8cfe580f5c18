package hushcount.privacy.estimate.filter;

import static hushcount.privacy.estimate.Belief.square;

import hushcount.privacy.Interval;
import java.util.List;

/**
 * How far the ratio may run within each piece of a period. Listeners run out of points as they play, so in a piece that holds most
 * of their day so far, the first minutes lose nothing and the last most. Nothing that is read shows in which of them a key was played.
 */
final class Bursts {
    static final Bursts NONE = new Bursts(new double[0]);

    /** The rise gets steeper, so a piece's last minutes lie further from its ratio than its first. */
    private static final double STEEPER_AT_END = 4;

    /** By piece: how far below its ratio that of its first minutes may lie. */
    private final double[] rises;

    /** How much lower or higher a key's ratio may be. */
    record Doubt(double down, double up) {}

    private Bursts(double[] rises) {
        this.rises = rises;
    }

    /** @param eventsOfDay up to the end of the last piece */
    static Bursts of(List<Traffic> pieces, Scales scales, double eventsOfDay) {
        double before = Math.max(0, eventsOfDay - Traffic.eventsOf(pieces));
        double[] rises = new double[pieces.size()];
        for (int i = 0; i < rises.length; i++) {
            double events = pieces.get(i).events().mean();
            // From the piece's start to its middle, the ratio is taken to grow with the square of the events so far.
            rises[i] = scales.ratios()[i] * (1 - square(before / Math.max(1, before + events / 2)));
            before += events;
        }
        return new Bursts(rises);
    }

    /** Under a cap by the hour, listeners begin afresh every hour. So any piece's first events may have lost nothing, as a backlog's do. */
    static Bursts underHourlyCap(List<Traffic> pieces) {
        // Noisy tallies draw a backlog's ratio towards its neighbours', so it is taken at the highest that they leave
        // open.
        return new Bursts(pieces.stream()
                .mapToDouble(piece -> piece.highestRatio(Interval.Z_95))
                .toArray());
    }

    /** How far below a piece's ratio that of its first minutes may lie. */
    double riseOf(int piece) {
        return rises[piece];
    }

    /** A key of one piece gets that piece's whole doubt. One of many pieces was hardly played at the same end of each. */
    Doubt about(double[] events, double perEvent) {
        double down = 0;
        double up = 0;
        for (int i = 0; i < rises.length; i++) {
            double weight = square(Math.clamp(events[i] * perEvent, 0, 1));
            down += weight * rises[i];
            up += weight * STEEPER_AT_END * rises[i] * (1 + rises[i]);
        }
        return new Doubt(down, up);
    }
}
