package hushcount.generator;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Each day's new hits, which fade over the days after. They are numbered past the catalogue's end. */
final class Releases {
    static final int NONE = -1;

    private static final int HITS_A_DAY = 12;
    private static final double KEPT_EACH_DAY = 0.6;
    /** A hit's number comes round again after this many days. */
    private static final int CYCLE_DAYS = 64;

    private final int firstTrack;
    private final long seed;
    private final double largestShare;
    private final Choice byShare;
    private final double share;

    /** A hit is played for {@code lifeDays}, the day that it comes out included. */
    Releases(int firstTrack, long seed, double largestShare, int lifeDays) {
        this.largestShare = largestShare;
        this.firstTrack = firstTrack;
        this.seed = seed;
        double[] shares = IntStream.range(0, lifeDays * HITS_A_DAY)
                .mapToDouble(each -> share(each % HITS_A_DAY) * StrictMath.pow(KEPT_EACH_DAY, age(each)))
                .toArray();
        byShare = new Choice(shares);
        share = Arrays.stream(shares).sum();
    }

    List<Hit> on(int day) {
        return IntStream.range(0, HITS_A_DAY)
                .mapToObj(hit -> {
                    long bits = timing(day, hit);
                    return new Hit(track(day, hit), startMinute(bits), rampMinutes(bits), share(hit));
                })
                .toList();
    }

    /** The hit that a new choice falls on, at a minute since day 0, or {@link #NONE}. */
    int chosen(int minute, long bits) {
        double unit = Dice.unit(bits);
        if (unit >= share) {
            return NONE;
        }
        int each = byShare.at(unit / share);
        int day = Math.floorDiv(minute, Model.DAY_MINUTES) - age(each);
        long timing = timing(day, each % HITS_A_DAY);
        int sinceRelease = minute - day * Model.DAY_MINUTES - startMinute(timing);
        return Dice.spare(bits) * rampMinutes(timing) < sinceRelease ? track(day, each % HITS_A_DAY) : NONE;
    }

    private static int age(int each) {
        return each / HITS_A_DAY;
    }

    private double share(int hit) {
        return largestShare / (hit + 1);
    }

    private int track(int day, int hit) {
        return firstTrack + Math.floorMod(day, CYCLE_DAYS) * HITS_A_DAY + hit;
    }

    private long timing(int day, int hit) {
        return Dice.roll(seed, (long) day * HITS_A_DAY + hit);
    }

    private static int startMinute(long timing) {
        return 60 + Dice.below(timing, 1200);
    }

    private static int rampMinutes(long timing) {
        return 5 + (int) (Dice.spare(timing) * 115);
    }
}
