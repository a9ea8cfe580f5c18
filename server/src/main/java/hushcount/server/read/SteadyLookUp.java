package hushcount.server.read;

import hushcount.env.Environment;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.Row;
import java.util.ArrayList;
import java.util.List;

/**
 * One request's look-ups. They end at a deadline that depends on their size alone, so that the time does not tell a
 * played key from an unplayed one. Look-ups that miss it end at a whole multiple of it.
 */
final class SteadyLookUp {
    private static final long BASE_NANOS = 10_000_000;
    private static final long NANOS_PER_KEY = 2_000;
    private static final long NANOS_PER_VALUE = 1_000;

    private final Environment env;
    private final CounterReader counters;
    private final long startNanos;
    private final List<DayLookUp> asked = new ArrayList<>();
    private long stepNanos = BASE_NANOS;

    SteadyLookUp(Environment env, CounterReader counters) {
        this.env = env;
        startNanos = env.nanoTime();
        this.counters = counters;
    }

    void ask(Release release, List<byte[]> keys, int[] minutes) {
        add(new DayLookUp(counters, release, keys, minutes));
    }

    void askTallies(Release release, List<Row> rows) {
        add(DayLookUp.ofRows(counters, release, rows));
    }

    private void add(DayLookUp lookUp) {
        stepNanos += lookUp.keysAsked() * NANOS_PER_KEY + lookUp.valuesAsked() * NANOS_PER_VALUE;
        asked.add(lookUp);
    }

    /** The answers, in the order asked. A failure, too, waits for the deadline. */
    List<DayLookUp.Answer> await() {
        try {
            return asked.stream().map(DayLookUp::await).toList();
        } finally {
            long deadline = startNanos + Math.ceilDiv(env.nanoTime() - startNanos, stepNanos) * stepNanos;
            while (deadline - env.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
                env.parkNanos(deadline - env.nanoTime());
            }
        }
    }
}
