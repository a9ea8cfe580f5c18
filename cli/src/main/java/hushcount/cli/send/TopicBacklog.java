package hushcount.cli.send;

import hushcount.client.Backlog;
import hushcount.wire.Watermark;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;

/**
 * How far a connector has read, in time. It asks Kafka now and then where its partitions end, and has passed the moment of a question
 * once it has read up to the answer. Records' own times would let one listener decide a mark, and so would waiting for verdicts.
 */
final class TopicBacklog implements Backlog {
    private static final long PERIOD_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long PERIOD_WHILE_BEHIND_NANOS = Duration.ofMinutes(1).toNanos();
    private static final int MOST_SAMPLES = 240;

    private record Sample(long askedNanos, CompletableFuture<Map<TopicPartition, Long>> ends) {}

    private final LongSupplier nanoTime;
    private final long startNanos;
    private final Deque<Sample> unreached = new ArrayDeque<>();
    private Set<TopicPartition> own = Set.of();
    private long askedNanos;
    private long passedNanos;
    private int passedParts;
    private int allParts = 1;
    private boolean isStranded;

    TopicBacklog(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        startNanos = nanoTime.getAsLong();
        passedNanos = startNanos;
    }

    /** @param positions of the partitions that this member reads; none while the group deals them out */
    synchronized void note(
            Map<TopicPartition, Long> positions,
            int partitions,
            Function<Set<TopicPartition>, CompletableFuture<Map<TopicPartition, Long>>> askForEnds) {
        long now = nanoTime.getAsLong();
        allParts = Math.max(1, Math.max(partitions, positions.size()));
        if (!own.equals(positions.keySet())) {
            own = Set.copyOf(positions.keySet());
            unreached.clear();
            passedParts = 0;
            askedNanos = now - PERIOD_NANOS;
        }
        unreached.removeIf(sample -> sample.ends.isCompletedExceptionally());
        // From the newest, since a log that was cut back or made anew never reaches its earlier ends.
        unreached.reversed().stream()
                .filter(sample -> isReached(sample, positions))
                .findFirst()
                .ifPresent(this::pass);
        if (!own.isEmpty() && now - askedNanos >= (unreached.isEmpty() ? PERIOD_NANOS : PERIOD_WHILE_BEHIND_NANOS)) {
            if (unreached.size() == MOST_SAMPLES) {
                unreached.removeLast();
            }
            askedNanos = now;
            unreached.add(new Sample(now, askForEnds.apply(own)));
        }
    }

    private static boolean isReached(Sample sample, Map<TopicPartition, Long> positions) {
        return sample.ends.state() == CompletableFuture.State.SUCCESS
                && sample.ends.resultNow().entrySet().stream()
                        .allMatch(end -> positions.getOrDefault(end.getKey(), -1L) >= end.getValue());
    }

    private void pass(Sample reached) {
        passedNanos = reached.askedNanos;
        passedParts = own.size();
        unreached.removeIf(sample -> sample.askedNanos - reached.askedNanos <= 0);
    }

    /** The whole group has read what the topic held when this member started. */
    synchronized void noteGroupAtFirstEnds() {
        passedNanos = passedParts == allParts ? passedNanos : startNanos;
        passedParts = allParts;
    }

    /** A run that was to end anyway is not missed, nor a first try whose options were wrong. */
    synchronized void noteFailure(boolean wasToEnd) {
        isStranded = !wasToEnd && passedNanos != startNanos;
    }

    @Override
    public synchronized boolean isStranded() {
        return isStranded;
    }

    @Override
    public synchronized Watermark.Reach reach() {
        return new Watermark.Reach(
                TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong() - passedNanos), passedParts, allParts);
    }
}
