package hushcount.bench.fleet;

import hushcount.generator.Event;
import hushcount.generator.load.Sender;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Keeps one producer's {@link Books}, from the verdicts on all that goes through its senders. */
final class Bookkeeper {
    /** In place of the key of a resent copy, whose original is the one to enter. */
    private static final long COPY = -1;

    private final Sample sample;
    private final long firstMinute;
    private final int mainMinute;
    private final int[] from;
    private final int[] through;
    private final long[][] checkpoints;
    private final long[] headByMinute;
    private final long[] byVerdict = new long[Verdict.values().length];
    private final Distinct listeners = new Distinct();
    private final Distinct keys = new Distinct();
    private long sent;
    private long counted;

    Bookkeeper(Sample sample, Span span) {
        this.sample = sample;
        firstMinute = span.first().getEpochSecond() / 60;
        mainMinute = span.main();
        through = span.checkpoints().stream().mapToInt(Integer::intValue).toArray();
        from = Arrays.stream(through).map(span::firstIncludedIn).toArray();
        checkpoints = new long[through.length][sample.keys().size()];
        headByMinute = new long[span.minutes()];
    }

    Sender around(Sender sender) {
        return new Sender() {
            private final long[] batchKeys = new long[MOST_EVENTS];
            private final int[] batchListeners = new int[MOST_EVENTS];
            private int size;

            @Override
            public void add(Event event) {
                batchKeys[size] = event.resent() ? COPY : Sample.keyOf(event);
                batchListeners[size++] = event.listener();
                sender.add(event);
            }

            @Override
            public CompletableFuture<Verdicts> send() throws InterruptedException {
                long[] sentKeys = Arrays.copyOf(batchKeys, size);
                int[] sentListeners = Arrays.copyOf(batchListeners, size);
                enterSent(size);
                size = 0;
                return sender.send().thenApply(verdicts -> enter(sentKeys, sentListeners, verdicts));
            }
        };
    }

    private synchronized void enterSent(int events) {
        sent += events;
    }

    private synchronized Verdicts enter(long[] sentKeys, int[] sentListeners, Verdicts verdicts) {
        for (int event = 0; event < sentKeys.length; event++) {
            Verdict verdict = verdicts.verdict(event);
            byVerdict[verdict.code()]++;
            if (verdict.acknowledged() && sentKeys[event] != COPY) {
                // A producer whose clock is a little ahead has its first events counted just before the run.
                long minute = Math.max(0, verdicts.minute(event) - firstMinute);
                if (minute <= mainMinute) {
                    counted++;
                    listeners.add(sentListeners[event]);
                    keys.add(sentKeys[event]);
                }
                int number = sample.numberOf(sentKeys[event]);
                if (number != Sample.NONE) {
                    enterSampled(number, minute);
                }
            }
        }
        return verdicts;
    }

    private void enterSampled(int number, long minute) {
        if (number < Sample.HEAD && minute < headByMinute.length) {
            headByMinute[(int) minute]++;
        }
        for (int checkpoint = 0; checkpoint < through.length; checkpoint++) {
            if (minute >= from[checkpoint] && minute <= through[checkpoint]) {
                checkpoints[checkpoint][number]++;
            }
        }
    }

    synchronized long unanswered() {
        return sent - Arrays.stream(byVerdict).sum() + byVerdict[Verdict.RETRY.code()];
    }

    synchronized Books books() {
        Map<String, Long> verdicts = new TreeMap<>();
        for (Verdict verdict : Verdict.values()) {
            if (byVerdict[verdict.code()] > 0) {
                verdicts.put(verdict.name().toLowerCase(Locale.ROOT), byVerdict[verdict.code()]);
            }
        }
        List<long[]> copies = Arrays.stream(checkpoints).map(long[]::clone).toList();
        return new Books(
                verdicts, unanswered(), headByMinute.clone(), copies, counted, listeners.registers(), keys.registers());
    }
}
