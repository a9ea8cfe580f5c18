package hushcount.generator;

import java.util.stream.IntStream;

/** Which tracks are chosen. Tracks are numbered by their rank in the world's chart, from 0; {@link Releases} follow. */
final class Catalogue {
    private static final double LOCAL_SHARE = 0.4;
    /** Listening to a country's own artists is this many times more concentrated than the world's chart. */
    private static final double LOCAL_CONCENTRATION = 8;

    private final int tracks;
    private final Curve worldRank;
    private final Curve localRank;
    private final int[] localChartStart;

    Catalogue(Shape shape, long seed) {
        tracks = shape.tracks();
        worldRank = ranks(shape.medianRank(), shape.rankSpread(), tracks);
        localRank = ranks(shape.medianRank() / LOCAL_CONCENTRATION, shape.rankSpread(), tracks / 2);
        localChartStart = IntStream.range(0, shape.regions())
                .map(region -> tracks / 4 + Dice.below(Dice.roll(seed, region), tracks / 4))
                .toArray();
    }

    private static Curve ranks(double median, double spread, int count) {
        return Curve.logNormal(median, spread, 1, count).map(rank -> rank - 1);
    }

    int rank(int track, int region) {
        int localRank = track - localChartStart[region];
        return localRank >= 0 ? localRank : track;
    }

    /** A track that is never chosen, for traffic that singles one out. */
    int reservedTrack() {
        return tracks + 1024;
    }

    /** A track from deep in the catalogue. */
    int obscureTrack(long bits) {
        return tracks / 2 + Dice.below(bits, tracks / 2);
    }

    /** A choice among the tracks that were out before today. */
    int knownTrack(int region, long bits) {
        boolean local = Dice.spare(bits) < LOCAL_SHARE;
        Curve ranks = local ? localRank : worldRank;
        return (local ? localChartStart[region] : 0) + (int) ranks.at(Dice.unit(bits));
    }

    /** A choice from the world's chart alone. */
    int worldTrack(long bits) {
        return (int) worldRank.at(Dice.unit(bits));
    }
}
