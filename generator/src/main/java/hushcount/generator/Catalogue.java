package hushcount.generator;

import java.util.List;
import java.util.stream.IntStream;

/** Which tracks are chosen. Tracks are numbered by their rank in the world's chart, from 0; the day's hits follow. */
final class Catalogue {
    private static final int HITS = 12;
    private static final double LARGEST_HIT_SHARE = 0.006;
    private static final double LOCAL_SHARE = 0.4;
    /** Listening to a country's own artists is this many times more concentrated than the world's chart. */
    private static final double LOCAL_CONCENTRATION = 8;

    private final int tracks;
    private final Curve worldRank;
    private final Curve localRank;
    private final int[] localChartStart;
    private final List<Hit> hits;
    private final Choice hitByShare;
    private final double hitShare;

    Catalogue(Shape shape, long seed) {
        tracks = shape.tracks();
        worldRank = ranks(shape.medianRank(), shape.rankSpread(), tracks);
        localRank = ranks(shape.medianRank() / LOCAL_CONCENTRATION, shape.rankSpread(), tracks / 2);
        localChartStart = IntStream.range(0, shape.regions())
                .map(region -> tracks / 4 + Dice.below(Dice.roll(seed, region), tracks / 4))
                .toArray();
        hits = IntStream.range(0, HITS)
                .mapToObj(hit -> {
                    long bits = Dice.roll(~seed, hit);
                    int rampMinutes = 5 + (int) (Dice.spare(bits) * 115);
                    return new Hit(
                            tracks + hit, 60 + Dice.below(bits, 1200), rampMinutes, LARGEST_HIT_SHARE / (hit + 1));
                })
                .toList();
        hitByShare = new Choice(hits.stream().mapToDouble(Hit::share).toArray());
        hitShare = hits.stream().mapToDouble(Hit::share).sum();
    }

    private static Curve ranks(double median, double spread, int count) {
        return Curve.logNormal(median, spread, 1, count).map(rank -> rank - 1);
    }

    List<Hit> hits() {
        return hits;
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

    /** A choice that may fall on one of the day's hits. */
    int anyTrack(int region, int minuteOfDay, long bits) {
        long hitBits = Dice.roll(bits, 0);
        double unit = Dice.unit(hitBits);
        if (unit < hitShare) {
            Hit hit = hits.get(hitByShare.at(unit / hitShare));
            if (Dice.spare(hitBits) * hit.rampMinutes() < minuteOfDay - hit.startMinute()) {
                return hit.track();
            }
        }
        return knownTrack(region, bits);
    }
}
