package hushcount.server.http;

import java.time.Duration;

/** A token bucket. It starts full, and its rate and size are given with each use, since they follow the cluster's size. */
final class Allowance {
    /** What has been taken and has not yet flowed back. */
    private double used;

    private long atNanos;

    Allowance(long nowNanos) {
        atNanos = nowNanos;
    }

    /** Takes the amount and returns zero, or takes nothing and returns how long it is until the amount is there. */
    synchronized Duration take(double amount, double perSecond, double burst, long nowNanos) {
        double lacking = amount - available(perSecond, burst, nowNanos);
        if (lacking > 0) {
            return Duration.ofNanos((long) Math.ceil(lacking / perSecond * 1e9));
        }
        used += amount;
        return Duration.ZERO;
    }

    synchronized double available(double perSecond, double burst, long nowNanos) {
        if (nowNanos - atNanos > 0) {
            used = Math.max(0, used - (nowNanos - atNanos) / 1e9 * perSecond);
            atNanos = nowNanos;
        }
        return burst - used;
    }
}
