package hushcount.bench.fleet;

import hushcount.generator.Event;
import hushcount.generator.load.Sender;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Keeps one producer's {@link Books}, from the verdicts on all that goes through its senders. */
public final class Bookkeeper {
    /** In place of the key of a resent copy, whose original is the one to enter, or of an event that is entered. */
    private static final long COPY = -1;

    /** Its keys are struck out as their events get verdicts. */
    @SuppressWarnings("ArrayRecordComponent") // Compared by identity.
    private record Batch(long[] keys, int[] listeners, int[] minutes) {}

    private final Sample sample;
    private final long firstMinute;
    private final int mainMinute;
    private final int[] from;
    private final int[] through;
    private final int minutes;
    private final SampleCounts acknowledged;
    private final Set<Batch> unsettled = new HashSet<>();
    private final long[] byVerdict = new long[Verdict.values().length];
    private final Distinct listeners = new Distinct();
    private final Distinct keys = new Distinct();
    private long sent;
    private long counted;

    public Bookkeeper(Sample sample, Span span) {
        this.sample = sample;
        firstMinute = span.first().getEpochSecond() / 60;
        mainMinute = span.main();
        through = span.checkpoints().stream().mapToInt(Integer::intValue).toArray();
        from = Arrays.stream(through).map(span::firstIncludedIn).toArray();
        minutes = span.minutes();
        acknowledged = noCounts();
    }

    public Sender around(Sender sender) {
        return new Sender() {
            private long[] batchKeys = new long[MOST_EVENTS];
            private int[] batchListeners = new int[MOST_EVENTS];
            private int[] batchMinutes = new int[MOST_EVENTS];
            private int size;

            @Override
            public void add(Event event) {
                if (size == batchKeys.length) {
                    batchKeys = Arrays.copyOf(batchKeys, 2 * size);
                    batchListeners = Arrays.copyOf(batchListeners, 2 * size);
                    batchMinutes = Arrays.copyOf(batchMinutes, 2 * size);
                }
                batchKeys[size] = event.resent() ? COPY : Sample.keyOf(event);
                batchMinutes[size] = (int) (event.timeMillis() / 60_000 - firstMinute);
                batchListeners[size++] = event.listener();
                sender.add(event);
            }

            @Override
            public CompletableFuture<Verdicts> send() throws InterruptedException {
                Batch batch = new Batch(
                        Arrays.copyOf(batchKeys, size),
                        Arrays.copyOf(batchListeners, size),
                        Arrays.copyOf(batchMinutes, size));
                enterSent(batch);
                size = 0;
                return sender.send().thenApply(verdicts -> enter(batch, verdicts));
            }
        };
    }

    private synchronized void enterSent(Batch batch) {
        sent += batch.keys.length;
        unsettled.add(batch);
    }

    private synchronized Verdicts enter(Batch batch, Verdicts verdicts) {
        long[] sentKeys = batch.keys;
        boolean settled = true;
        for (int event = 0; event < sentKeys.length; event++) {
            Verdict verdict = verdicts.verdict(event);
            byVerdict[verdict.code()]++;
            if (verdict.acknowledged() && sentKeys[event] != COPY) {
                // A producer whose clock is a little ahead has its first events counted just before the run.
                long minute = Math.max(0, verdicts.minute(event) - firstMinute);
                if (minute <= mainMinute) {
                    counted++;
                    listeners.add(batch.listeners[event]);
                    keys.add(sentKeys[event]);
                }
                enterSampled(acknowledged, sentKeys[event], minute);
            }
            if (verdict == Verdict.RETRY) {
                settled = false;
            } else {
                sentKeys[event] = COPY;
            }
        }
        if (settled) {
            unsettled.remove(batch);
        }
        return verdicts;
    }

    private void enterSampled(SampleCounts counts, long key, long minute) {
        int number = sample.numberOf(key);
        if (number == Sample.NONE) {
            return;
        }
        if (number < Sample.HEAD && minute < minutes) {
            counts.headByMinute()[(int) minute]++;
        }
        for (int checkpoint = 0; checkpoint < through.length; checkpoint++) {
            if (minute >= from[checkpoint] && minute <= through[checkpoint]) {
                counts.checkpoints().get(checkpoint)[number]++;
            }
        }
    }

    private SampleCounts noCounts() {
        return new SampleCounts(
                new long[minutes],
                List.of(new long[through.length][sample.keys().size()]));
    }

    private SampleCounts doubtful() {
        SampleCounts counts = noCounts();
        for (Batch batch : unsettled) {
            for (int event = 0; event < batch.keys.length; event++) {
                if (batch.keys[event] != COPY) {
                    enterSampled(counts, batch.keys[event], Math.max(0, batch.minutes[event]));
                }
            }
        }
        return counts;
    }

    synchronized long unanswered() {
        return sent - Arrays.stream(byVerdict).sum() + byVerdict[Verdict.RETRY.code()];
    }

    public synchronized Books books() {
        Map<String, Long> verdicts = new TreeMap<>();
        for (Verdict verdict : Verdict.values()) {
            if (byVerdict[verdict.code()] > 0) {
                verdicts.put(verdict.name().toLowerCase(Locale.ROOT), byVerdict[verdict.code()]);
            }
        }
        return new Books(
                verdicts,
                unanswered(),
                acknowledged.copy(),
                doubtful(),
                counted,
                listeners.registers(),
                keys.registers());
    }
}
