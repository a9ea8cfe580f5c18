package hushcount.bench.faults.judge;

import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Span;

/** What clients felt of a fault: the longest waits for an acknowledgement and for a release, and the reads that no other node mended. */
public record Impact(double stallSeconds, double lagSeconds, long unmendedReads) {
    public static final double MOST_STALL_SECONDS = 3;
    public static final double MOST_LAG_SECONDS = 5;

    private static final double SECOND = 1e9;

    /** A minute that ended this long before a fault may still be on its way. */
    private static final long RELEASE_UNDER_WAY_NANOS = 500_000_000;

    public static Impact of(History history, Span fault) {
        return of(history, fault, Long.MAX_VALUE);
    }

    /** The Java client's batches span the shards, so the slowest shows when the last shard came back. */
    public static Impact of(History history, Span fault, long blamedUntilNanos) {
        return new Impact(
                history.clientWaits()
                                .filter(wait -> wait.fromNanos() <= fault.toNanos())
                                .mapToLong(wait -> Math.min(wait.toNanos(), blamedUntilNanos)
                                        - Math.max(wait.fromNanos(), fault.fromNanos()))
                                .reduce(0, Math::max)
                        / SECOND,
                history.releaseWaits.values().stream()
                        .filter(wait -> wait.fromNanos() >= fault.fromNanos() - RELEASE_UNDER_WAY_NANOS
                                && wait.fromNanos() <= fault.toNanos())
                        .mapToDouble(Span::seconds)
                        .reduce(0, Math::max),
                history.unmendedReads.stream().filter(fault::overlaps).count());
    }

    boolean isAsPromised() {
        return stallSeconds <= MOST_STALL_SECONDS && lagSeconds <= MOST_LAG_SECONDS && unmendedReads == 0;
    }

    @Override
    public String toString() {
        return "acknowledgements waited %.2f s, a release %.2f s; %d reads not mended"
                .formatted(stallSeconds, lagSeconds, unmendedReads);
    }
}
