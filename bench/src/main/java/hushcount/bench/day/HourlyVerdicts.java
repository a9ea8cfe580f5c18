package hushcount.bench.day;

import hushcount.bench.fleet.Span;
import hushcount.generator.Event;
import hushcount.generator.load.Sender;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What became of one producer's events, by the hour of the cluster's clock in which they were sent. */
final class HourlyVerdicts {
    private final Span span;
    private final Supplier<Instant> clock;
    private final List<Hour> hours;

    /**
     * One hour.
     *
     * @param judged all events but the duplicates
     * @param longestWaitMillis from handing a batch to the client until its last verdict
     */
    record Hour(long judged, long counted, long longestWaitMillis) {
        static final Hour EMPTY = new Hour(0, 0, 0);

        Hour plus(Hour other) {
            return new Hour(
                    judged + other.judged,
                    counted + other.counted,
                    Math.max(longestWaitMillis, other.longestWaitMillis));
        }

        double countedShare() {
            return (double) counted / Math.max(1, judged);
        }
    }

    HourlyVerdicts(Span span, Supplier<Instant> clock) {
        this.span = span;
        this.clock = clock;
        hours = new ArrayList<>(Collections.nCopies(Math.ceilDiv(span.minutes(), 60), Hour.EMPTY));
    }

    Sender around(Sender sender) {
        return new Sender() {
            private int size;

            @Override
            public void add(Event event) {
                size++;
                sender.add(event);
            }

            @Override
            public CompletableFuture<Verdicts> send() throws InterruptedException {
                long hour = Duration.between(span.first(), clock.get()).toHours();
                long began = System.nanoTime();
                int events = size;
                size = 0;
                return sender.send().thenApply(verdicts -> {
                    enter(hour, tally(verdicts, events, (System.nanoTime() - began) / 1_000_000));
                    return verdicts;
                });
            }
        };
    }

    private static Hour tally(Verdicts verdicts, int events, long waitMillis) {
        long judged = 0;
        long counted = 0;
        for (int event = 0; event < events; event++) {
            Verdict verdict = verdicts.verdict(event);
            judged += verdict == Verdict.DUPLICATE ? 0 : 1;
            counted += verdict == Verdict.COUNTED ? 1 : 0;
        }
        return new Hour(judged, counted, waitMillis);
    }

    private synchronized void enter(long hour, Hour batch) {
        int index = Math.clamp(hour, 0, hours.size() - 1);
        hours.set(index, hours.get(index).plus(batch));
    }

    synchronized List<Hour> hours() {
        return List.copyOf(hours);
    }
}
