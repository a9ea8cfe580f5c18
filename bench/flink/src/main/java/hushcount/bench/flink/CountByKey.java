package hushcount.bench.flink;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hushcount.formats.Json;
import hushcount.privacy.DayPlan;
import hushcount.privacy.noise.Publisher;
import java.io.IOException;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.types.LongValue;
import org.apache.flink.util.Collector;

/**
 * Counts, and releases the listed keys each minute with hushcount's own noise. Only keys at or above the floor have a
 * timer: one for every key would take many seconds a minute.
 */
@SuppressWarnings("NullAway.Init") // Flink calls open first.
final class CountByKey extends KeyedProcessFunction<String, byte[], Tuple2<String, Long>> {
    private static final long serialVersionUID = 1;
    private static final long MINUTE_MILLIS = 60_000;

    private final byte[] plan;
    private final long floor;
    private transient Publisher publisher;
    private transient ValueState<LongValue> counts;
    private transient ValueState<Boolean> listed;

    CountByKey(DayPlan plan) {
        this.plan = Json.write(plan);
        floor = plan.calibration().floor(0);
    }

    static int minuteOfDay(long millis) {
        return (int) (millis / MINUTE_MILLIS % 1440);
    }

    @Override
    public void open(OpenContext context) {
        publisher = new Publisher(Json.read(plan, DayPlan.class));
        counts = getRuntimeContext().getState(new ValueStateDescriptor<>("count", Types.VALUE(LongValue.class)));
        listed = getRuntimeContext().getState(new ValueStateDescriptor<>("listed", Types.BOOLEAN));
    }

    @Override
    public void processElement(byte[] record, Context context, Collector<Tuple2<String, Long>> rows)
            throws IOException {
        LongValue count = counts.value();
        if (count == null) {
            count = new LongValue();
            counts.update(count);
        }
        count.setValue(count.getValue() + 1);
        Meters.COUNTED.increment();
        if (count.getValue() == floor) {
            long now = context.timerService().currentProcessingTime();
            context.timerService().registerProcessingTimeTimer((now / MINUTE_MILLIS + 1) * MINUTE_MILLIS);
        }
    }

    @Override
    public void onTimer(long minuteEnd, OnTimerContext context, Collector<Tuple2<String, Long>> rows)
            throws IOException {
        byte[] key = context.getCurrentKey().getBytes(ISO_8859_1);
        int minute = minuteOfDay(minuteEnd - 1);
        long count = counts.value().getValue();
        if (listed.value() != null
                || publisher.firstListed(key, 0, key.length, minute, minute, count) != Publisher.NOT_LISTED) {
            listed.update(true);
            rows.collect(Tuple2.of(context.getCurrentKey(), publisher.publish(key, 0, key.length, minute, count)));
            Meters.RELEASED_ROWS.increment();
        }
        context.timerService().registerProcessingTimeTimer(minuteEnd + MINUTE_MILLIS);
        Meters.LONGEST_LAG_MILLIS.accumulate(System.currentTimeMillis() - minuteEnd);
    }
}
