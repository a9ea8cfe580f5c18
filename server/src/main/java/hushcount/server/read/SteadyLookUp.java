package hushcount.server.read;

import hushcount.server.counter.query.CounterReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * One request's look-ups. They end at a deadline that depends on their size alone, so that the time does not tell a
 * played key from an unplayed one. Look-ups that miss it end at a whole multiple of it.
 */
final class SteadyLookUp {
    private static final long BASE_NANOS = 10_000_000;
    private static final long NANOS_PER_KEY = 2_000;
    private static final long NANOS_PER_VALUE = 1_000;

    private final CounterReader counters;
    private final long startNanos = System.nanoTime();
    private final List<DayLookUp> asked = new ArrayList<>();
    private long stepNanos = BASE_NANOS;

    SteadyLookUp(CounterReader counters) {
        this.counters = counters;
    }

    void ask(Release release, List<byte[]> keys, int[] minutes) {
        DayLookUp lookUp = new DayLookUp(counters, release, keys, minutes);
        stepNanos += lookUp.keysAsked() * NANOS_PER_KEY + lookUp.valuesAsked() * NANOS_PER_VALUE;
        asked.add(lookUp);
    }

    /** The answers, in the order asked. A failure, too, waits for the deadline. */
    List<DayLookUp.Answer> await() {
        try {
            return asked.stream().map(DayLookUp::await).toList();
        } finally {
            long deadline = startNanos + Math.ceilDiv(System.nanoTime() - startNanos, stepNanos) * stepNanos;
            while (deadline - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
                LockSupport.parkNanos(deadline - System.nanoTime());
            }
        }
    }
}
