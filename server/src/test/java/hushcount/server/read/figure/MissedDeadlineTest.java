package hushcount.server.read.figure;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.fixtures.KnownBug;
import hushcount.server.counter.query.CounterReader;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The padding of a look-up's time, on a clock of its own. The work's duration is given, not measured here. */
class MissedDeadlineTest {
    /** What 100 played keys took over 100 unplayed ones in the privacy audit. */
    private static final long PLAYED_NANOS = 45_000;

    @Test
    @KnownBug(ids = "N10", shownBy = "the mean time of played keys")
    void aLoadedNodeAnswersPlayedKeysAsFastAsOthers() {
        assertThat(meanNanos(PLAYED_NANOS)).as("the mean time of played keys").isEqualTo(meanNanos(0));
    }

    /** Over a millisecond of jitter on either side of the deadline. */
    private static double meanNanos(long extraNanos) {
        return LongStream.range(9_000, 11_000)
                .map(micros -> paddedNanos(1_000 * micros + extraNanos))
                .average()
                .orElseThrow();
    }

    private static long paddedNanos(long workNanos) {
        AtomicLong now = new AtomicLong();
        Environment clock = standIn(
                Environment.class,
                (_, method, arguments) ->
                        method.getName().equals("parkNanos") ? now.addAndGet((long) arguments[0]) : now.get());
        SteadyLookUp lookUp = new SteadyLookUp(clock, standIn(CounterReader.class, (_, _, _) -> null));
        now.addAndGet(workNanos);
        lookUp.finish();
        return now.get();
    }

    private static <T> T standIn(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
