package hushcount.generator;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Who plays a new release, and when. A listener is a fan of at most one of each day's releases. */
final class Fans {
    static final int NONE = -1;

    /** The chance that a fan's session plays the release in its first minute, which falls by e every so many minutes. */
    private static final double RUSH = 0.8;

    private static final double RUSH_MINUTES = 75;

    /** After the rush, a fan plays the release about this often a day, and less on each day after. */
    private static final double PLAYS_A_DAY = 0.8;

    private static final double KEPT_EACH_DAY = 0.6;

    private final Discography discography;
    private final Audience audience;
    private final long seed;
    private final Choice byFanShare;
    private final double fanShare;

    Fans(Discography discography, Audience audience, long seed) {
        this.discography = discography;
        this.audience = audience;
        this.seed = seed;
        double[] shares = IntStream.range(0, Discography.RELEASES_A_DAY)
                .mapToDouble(Discography::fanShare)
                .toArray();
        byFanShare = new Choice(shares);
        fanShare = Arrays.stream(shares).sum();
    }

    /** The new album that a session plays, or {@link #NONE}. It began at {@code start}, in minutes since day 0. */
    int albumOf(int listener, int region, long session, int start) {
        // Heavy listeners are more often fans.
        double share = fanShare * (0.4 + 1.2 * audience.activityOf(listener, region));
        long taste = Dice.roll(seed, listener);
        int today = Math.floorDiv(start, Model.DAY_MINUTES);
        for (int day = today; day > today - Discography.RELEASE_LIFE_DAYS; day--) {
            double unit = Dice.unit(Dice.roll(taste, day));
            if (unit < share) {
                int rank = byFanShare.at(unit / share);
                int minutesOut = start - day * Model.DAY_MINUTES - discography.minuteOut(day, rank);
                if (minutesOut >= 0
                        && Dice.unit(Dice.roll(session ^ seed, day))
                                < chance(minutesOut, audience.sessionsOf(listener, region))) {
                    return discography.newAlbum(day, rank);
                }
            }
        }
        return NONE;
    }

    private static double chance(double minutesOut, double sessionsADay) {
        return RUSH * StrictMath.exp(-minutesOut / RUSH_MINUTES)
                + PLAYS_A_DAY / (2 + sessionsADay) * StrictMath.pow(KEPT_EACH_DAY, minutesOut / Model.DAY_MINUTES);
    }
}
