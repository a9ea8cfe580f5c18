package hushcount.bench.flink;

import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** What the job's tasks report. They run in the benchmark's own JVM. */
final class Meters {
    static final LongAdder CAPPED = new LongAdder();
    static final LongAdder COUNTED = new LongAdder();
    static final LongAdder RELEASED_ROWS = new LongAdder();
    static final LongAccumulator LONGEST_LAG_MILLIS = new LongAccumulator(Math::max, 0);

    private Meters() {}

    static long judged() {
        return CAPPED.sum() + COUNTED.sum();
    }
}
