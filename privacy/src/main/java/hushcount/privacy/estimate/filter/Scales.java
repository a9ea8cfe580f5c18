package hushcount.privacy.estimate.filter;

import java.util.Arrays;
import java.util.List;

/**
 * What a group's keys are read against in each piece of a period. Not to be changed.
 *
 * @param counted the group's counted events
 * @param ratios its refused events for each counted one
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Scales(double[] counted, double[] ratios) {
    static final Scales NONE = new Scales(new double[0], new double[0]);

    /** The pieces' ratios are raised by at most this factor to add up to the whole's. */
    private static final double MOST_STRETCH = 1.5;

    /** No piece is quite empty, so that each can be divided by. */
    static final double LEAST_COUNTED = 0.001;

    /**
     * Each piece's own ratio, adjusted so that a key which is played like its group gets the ratio of the whole. Refused events
     * that no piece can carry, since next to nothing was counted there, are spread over all.
     */
    static Scales of(List<Traffic> pieces, double ofWhole, double most) {
        double[] counted = new double[pieces.size()];
        double[] ratios = new double[pieces.size()];
        Arrays.setAll(counted, i -> Math.max(LEAST_COUNTED, pieces.get(i).counted()));
        Arrays.setAll(ratios, i -> Math.min(most, pieces.get(i).safeRatio()));
        double mean = new Scales(counted, ratios).meanRatio(ratios.length);
        double stretch = mean == 0 ? 1 : Math.min(MOST_STRETCH, ofWhole / mean);
        double rest = Math.max(0, ofWhole - stretch * mean);
        Arrays.setAll(ratios, i -> stretch * ratios[i] + rest);
        return new Scales(counted, ratios);
    }

    /** With one more piece at the end. The refused events that it cannot carry are spread over all. */
    Scales followedBy(Traffic piece, double most, double leftOut) {
        Scales longer = new Scales(Arrays.copyOf(counted, size() + 1), Arrays.copyOf(ratios, size() + 1));
        double ratio = Math.min(most, piece.safeRatio());
        longer.counted[size()] = Math.max(LEAST_COUNTED, piece.counted());
        longer.ratios[size()] = (1 - leftOut) * ratio;
        double unplaced = Math.max(0, piece.events().mean() - (1 + ratio) * longer.counted[size()]);
        double rest = (1 - leftOut) * unplaced / Math.max(1, longer.countedIn(longer.size()));
        Arrays.setAll(longer.ratios, i -> longer.ratios[i] + rest);
        return longer;
    }

    /** This part of the way to other scales of the same pieces. Only the shape of the counted events glides, and not their sum. */
    Scales towards(Scales other, double way) {
        double level = other.countedIn(size()) / countedIn(size());
        Scales between = new Scales(new double[size()], new double[size()]);
        Arrays.setAll(between.counted, i -> (1 - way) * level * counted[i] + way * other.counted[i]);
        Arrays.setAll(between.ratios, i -> (1 - way) * ratios[i] + way * other.ratios[i]);
        return between;
    }

    /** Without this share of the refusals. */
    Scales without(double share) {
        return new Scales(
                counted, Arrays.stream(ratios).map(ratio -> (1 - share) * ratio).toArray());
    }

    int size() {
        return ratios.length;
    }

    /** In the first so many pieces. */
    double countedIn(int pieces) {
        double sum = 0;
        for (int i = 0; i < pieces; i++) {
            sum += counted[i];
        }
        return sum;
    }

    /** The ratio of a key that is played like its group in the first so many pieces. */
    double meanRatio(int pieces) {
        double refused = 0;
        for (int i = 0; i < pieces; i++) {
            refused += ratios[i] * counted[i];
        }
        return refused / countedIn(pieces);
    }
}
