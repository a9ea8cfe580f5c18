package hushcount.generator;

import java.util.Arrays;

/**
 * How an album's or a playlist's popularity differs from its place in the chart: with the listener's activity, the
 * region, the local hour and the day. A choice is drawn from the chart and kept with this chance.
 */
final class Appeal {
    private static final double STRONGEST_LEANING = 0.9;
    private static final double DEEPEST_RHYTHM = 0.7;
    private static final double LEAST_REGIONAL = 0.4;
    private static final double DAILY_DRIFT = 0.08;
    private static final double SLOW_DRIFT = 0.34;
    private static final int SLOW_DAYS = 12;
    private static final double ROOM_FOR_DRIFT = 1.15;
    private static final double LARGEST_DRIFT = 2.2;
    private static final double[] WAVE = new double[48];

    static {
        Arrays.setAll(WAVE, hour -> StrictMath.cos(hour * Math.PI / 12));
    }

    private final long seed;

    Appeal(long seed) {
        this.seed = seed;
    }

    /**
     * @param activity the listener's place among the region's, from 0 for the lightest to 1
     * @param own whether the choice is among the listener's favourites: some albums are returned to, and some heard once
     */
    boolean keeps(int item, double activity, boolean own, int region, int localHour, int day, long bits) {
        long traits = Dice.roll(seed, item);
        long more = Dice.roll(traits, -1);
        double leaning = STRONGEST_LEANING * signed(Dice.unit(traits));
        double depth = DEEPEST_RHYTHM * Dice.spare(traits);
        double chance = (1 + leaning * (own ? 1 : signed(activity * activity)))
                * (1 + depth * WAVE[localHour + Dice.below(more, 24)])
                * (LEAST_REGIONAL + (1 - LEAST_REGIONAL) * Dice.unit(Dice.roll(~traits, region)));
        double bar = Dice.unit(bits) * (1 + Math.abs(leaning)) * (1 + depth) * ROOM_FOR_DRIFT;
        return bar < chance * LARGEST_DRIFT && bar < chance * drift(traits, Dice.spare(more), day);
    }

    private static double drift(long traits, double restlessness, int day) {
        int shifted = day + (int) (traits & 0xFF);
        int knot = Math.floorDiv(shifted, SLOW_DAYS);
        double along = (double) Math.floorMod(shifted, SLOW_DAYS) / SLOW_DAYS;
        double slow = (1 - along) * Dice.unit(Dice.roll(traits, 2L * knot))
                + along * Dice.unit(Dice.roll(traits, 2L * knot + 2));
        double daily = Dice.unit(Dice.roll(traits, 2L * day + 1));
        // Most items drift little, and a few much.
        double size = 0.4 + 1.9 * restlessness * restlessness * restlessness;
        return 1 + size * (SLOW_DRIFT * signed(slow) + DAILY_DRIFT * signed(daily));
    }

    private static double signed(double unit) {
        return 2 * unit - 1;
    }
}
