package hushcount.client;

import hushcount.wire.RouteTable;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Hands judged submissions to their callers. While one waits for a lost shard, an operator may give up events that it already has
 * acknowledgements for, and only the route tells of that. So one that has waited long is kept until the route has been fetched again.
 */
final class Receipts {
    /** Longer than a failover, and shorter than the lease that such an order waits for. */
    private static final long LONG_WAIT_MILLIS = 10_000;

    private record Kept(Submission submission, long judgedMillis) {}

    private final RouteKeeper routes;
    private final LongSupplier clockMillis;
    private final Queue<Kept> kept = new ArrayDeque<>();

    Receipts(RouteKeeper routes, LongSupplier clockMillis) {
        this.routes = routes;
        this.clockMillis = clockMillis;
    }

    void add(Submission judged) {
        if (hasWaitedLong(judged)) {
            kept.add(new Kept(judged, clockMillis.getAsLong()));
        } else {
            judged.result.complete(judged.verdicts);
        }
    }

    /** Acknowledged events are no longer in memory, so only the caller can send them again. */
    void withdrawIfWrittenOff(Collection<Submission> open, RouteTable earlier, RouteTable later) {
        boolean madeAnew = later.version() < earlier.version();
        if (madeAnew || later.showsWriteOffSince(earlier)) {
            // No cluster is made anew within seconds, so a young submission has all its verdicts from the new one.
            open.stream()
                    .filter(submission -> !madeAnew || hasWaitedLong(submission))
                    .forEach(submission -> submission.verdicts.withdrawAcknowledgements());
        }
    }

    private boolean hasWaitedLong(Submission submission) {
        return clockMillis.getAsLong() - submission.sentMillis >= LONG_WAIT_MILLIS;
    }

    /** The dispatcher must have followed the newest route. */
    void step() {
        while (!kept.isEmpty() && kept.element().judgedMillis < routes.currentAtMillis()) {
            Submission confirmed = kept.remove().submission;
            confirmed.result.complete(confirmed.verdicts);
        }
        if (!kept.isEmpty()) {
            routes.doubt();
        }
    }
}
