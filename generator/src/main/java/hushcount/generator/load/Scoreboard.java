package hushcount.generator.load;

import hushcount.generator.Traffic;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Where a driver's threads add up their verdicts, a batch at a time. */
final class Scoreboard {
    /** So many neighbouring events share the latency of the first, which is the longest. */
    private static final int LATENCY_GROUP = 16;

    private final Traffic traffic;
    private final Tally tally;
    private final long[] byVerdict = new long[Verdict.values().length];
    private final Histogram latencyMicros = new Histogram(3);
    private long ownCpuNanos;

    /** Events {@code first} onwards of a share, with their keys for the tally and the time that their verdicts came. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Answer(Share share, long first, long[] keys, Verdicts verdicts, long nanos) {}

    Scoreboard(Traffic traffic, Tally tally) {
        this.traffic = traffic;
        this.tally = tally;
    }

    synchronized void add(Answer answer) {
        int events = answer.keys.length;
        for (int event = 0; event < events; event++) {
            Verdict verdict = answer.verdicts.verdict(event);
            byVerdict[verdict.code()]++;
            if (answer.keys[event] != Tally.NOT_SAMPLED && verdict.acknowledged()) {
                tally.add(answer.keys[event], answer.verdicts.minute(event));
            }
        }
        for (int event = 0; event < events; event += LATENCY_GROUP) {
            long nanos = answer.nanos - traffic.pace().dueNanos(answer.share.index(answer.first + event));
            latencyMicros.recordValueWithCount(Math.max(0, nanos / 1000), Math.min(LATENCY_GROUP, events - event));
        }
    }

    synchronized void addOwnCpu(long nanos) {
        ownCpuNanos += nanos;
    }

    synchronized Score score(Duration elapsed, long due) {
        Map<Verdict, Long> verdicts = new EnumMap<>(Verdict.class);
        for (Verdict verdict : Verdict.values()) {
            verdicts.put(verdict, byVerdict[verdict.code()]);
        }
        long backlog = Math.max(0, due - Arrays.stream(byVerdict).sum());
        return new Score(elapsed, verdicts, backlog, latencyMicros.copy(), Duration.ofNanos(ownCpuNanos));
    }

    synchronized List<Tally.Row> tally() {
        return tally.rows();
    }
}
