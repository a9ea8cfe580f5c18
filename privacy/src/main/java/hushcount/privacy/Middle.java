package hushcount.privacy;

/**
 * Where the halves of a group's day so far meet. No value shows when a key was played within a half, so one that leans to
 * either may lie here. So may one whose halves look like a steady key's, if it was played far more than its group just before.
 *
 * @param lowestRatio that the noise leaves open here
 * @param lowestBefore the same for the last span of the earlier half. It is far lower where the ratio rises fast.
 * @param earlyRatio the highest of a key that was played before
 * @param highestRatio of one that was played here
 * @param share of the group's counted events that fell in the last span of the earlier half
 * @param noise the standard deviation of a key's change over that span
 */
record Middle(
        double lowestRatio, double lowestBefore, double earlyRatio, double highestRatio, double share, double noise) {
    /** @param counted the key's running total */
    Scaling widen(Scaling scaling, Rhythm.Timing timing, Waypoints waypoints, double counted) {
        double central = central(waypoints, counted);
        double ratio = scaling.ratio();
        return scaling.reachingDown(ratio + Math.clamp(2 * timing.late(), central, 1) * (lowestRatio - ratio))
                .reachingDown(ratio + central * (lowestBefore - ratio))
                .reaching(ratio + Math.min(1, 2 * timing.early()) * (earlyRatio - ratio))
                .reaching(ratio + central * (highestRatio - ratio));
    }

    /** From 0 to 1: the part of the key's events in that span that surely exceeds its group's share. */
    private double central(Waypoints waypoints, double counted) {
        Long halfway = waypoints.halfway();
        if (halfway == null || counted <= 0) {
            return 0;
        }
        long before = waypoints.beforeHalfway() == null ? 0 : waypoints.beforeHalfway();
        double surely = (double) (halfway - before) - Interval.Z_95 * noise;
        return surely > share * counted ? 1 - share * counted / surely : 0;
    }
}
