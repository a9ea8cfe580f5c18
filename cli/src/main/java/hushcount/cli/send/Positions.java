package hushcount.cli.send;

import hushcount.cli.api.Failure;
import hushcount.cli.send.TopicRecords.Fit;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides every offset that a connector commits. It asks neither Kafka nor the cluster; {@link GroupOffsets} does.
 *
 * <p>Each offset between the group's first and its committed one has a reason: its record got a verdict, or was left out by options
 * that have found an event, or is among the stored refusals, or lies in a gap that was reported. The destination's {@link Receipt}
 * vouches for verdicts, refusals and reports, and a {@link Cursor} holds back what rests on the options.
 */
final class Positions {
    private final Mark mark;
    private final Map<TopicPartition, Cursor> cursors = new HashMap<>();
    /** As many as the destination has batches in flight. */
    private final Deque<Step> waiting = new ArrayDeque<>();

    private final Map<TopicPartition, OffsetAndMetadata> given = new HashMap<>();
    private boolean restsOnEarlierRun;
    private boolean isTopicNew;

    private record Step(Map<TopicPartition, OffsetAndMetadata> next, CompletableFuture<Receipt> receipt, Fit fit) {}

    /** Tells the destination of deleted offsets, or fails. */
    interface GapReport {
        void report(TopicPartition partition, long from, long to) throws IOException;
    }

    Positions(Mark mark) {
        this.mark = mark;
    }

    /**
     * Where the partitions without an offset begin. A group's first member commits them for all, so one that lacks an offset later
     * was added since, and the group is owed all its records. A group that lacks them all is new only if it has no bookmark. An
     * offset before the partition's first makes the next poll find the gap.
     *
     * @param earliest the first offset that Kafka has of each of those partitions
     * @param others the group's offsets in the other partitions
     */
    Map<TopicPartition, OffsetAndMetadata> firstOffsets(
            Map<TopicPartition, Long> earliest,
            Collection<OffsetAndMetadata> others,
            Optional<Map<Integer, Long>> bookmark) {
        Map<TopicPartition, Long> offsets = new HashMap<>(earliest);
        if (bookmark.isPresent()) {
            // What is still there is read again, since deleting a group's offsets is how operators ask for that.
            offsets.replaceAll(
                    (partition, first) -> Math.min(first, bookmark.get().getOrDefault(partition.partition(), 0L)));
        } else if (isTopicNew || others.stream().anyMatch(Mark::isOn)) {
            offsets.replaceAll((_, _) -> 0L);
        }
        Map<TopicPartition, OffsetAndMetadata> first = new HashMap<>();
        offsets.forEach((partition, offset) -> first.put(partition, Mark.plain(new OffsetAndMetadata(offset))));
        return first;
    }

    /** The destination has been given all that comes before these offsets. */
    void noteGiven(Map<TopicPartition, OffsetAndMetadata> next) {
        given.putAll(next);
    }

    /** Passes the offsets from {@code position} up to {@code earliest}, which Kafka has deleted. */
    void passDeleted(
            TopicPartition partition,
            long position,
            long earliest,
            @Nullable OffsetAndMetadata committed,
            GapReport gaps)
            throws IOException {
        long firstUnread = Math.max(position, mark.firstUnread(committed));
        if (firstUnread < earliest) {
            gaps.report(partition, firstUnread, earliest);
        }
        restsOnEarlierRun |= firstUnread > position;
        given.put(partition, new OffsetAndMetadata(earliest));
    }

    /** The log was cut back, so records that were not read may now have the offsets from {@code end} on. */
    void rewind(TopicPartition partition, long end, @Nullable OffsetAndMetadata committed) {
        waiting.forEach(step -> step.next.computeIfPresent(partition, (_, next) -> Cursor.atMost(next, end)));
        cursorOf(partition).startAt(committed);
        cursorOf(partition).rewind(end);
    }

    /** The group is owed all of a topic that was made again, so what is already deleted from it shows as a gap. */
    void startOver(Collection<TopicPartition> assigned) {
        isTopicNew = true;
        assigned.forEach(partition -> restartAt(partition, 0));
    }

    /** The next commit replaces the group's offset with this one. */
    void restartAt(TopicPartition partition, long offset) {
        forget(Set.of(partition));
        cursorOf(partition).pass(new OffsetAndMetadata(offset), false);
    }

    void forget(Collection<TopicPartition> partitions) {
        waiting.forEach(step -> step.next.keySet().removeAll(partitions));
        given.keySet().removeAll(partitions);
        cursors.keySet().removeAll(partitions);
    }

    /** Takes the receipt for all that was given so far, and acts on those that have come. */
    void expect(CompletableFuture<Receipt> receipt, Fit fit) {
        if (!given.isEmpty()) {
            // The earlier run found no event in what it read, so its doubt is this run's too.
            waiting.add(new Step(
                    new HashMap<>(given), receipt, restsOnEarlierRun && fit == Fit.UNTRIED ? Fit.IN_DOUBT : fit));
            given.clear();
        }
        restsOnEarlierRun = false;
        while (!waiting.isEmpty() && waiting.getFirst().receipt.isDone()) {
            awaitFirstReceipt();
        }
    }

    void awaitReceipts() {
        while (!waiting.isEmpty()) {
            awaitFirstReceipt();
        }
    }

    /** A step without a final receipt stays first, so that nothing after it is ever committed. */
    private void awaitFirstReceipt() {
        if (waiting.getFirst().receipt.join() != Receipt.FINAL) {
            throw new Failure(
                    "some records got no verdict, so their offsets are not committed. Run the command again.");
        }
        Step step = waiting.removeFirst();
        step.next.forEach((partition, next) -> cursorOf(partition).pass(next, step.fit == Fit.IN_DOUBT));
        if (step.fit == Fit.PROVEN) {
            cursors.values().forEach(Cursor::release);
        }
    }

    /** Whether some offsets will stay held, unless an event comes. */
    boolean holdsAny(Fit fit) {
        return fit == Fit.IN_DOUBT
                || (fit == Fit.UNTRIED && cursors.values().stream().anyMatch(Cursor::isHeld));
    }

    boolean hasUncommitted() {
        return cursors.values().stream().anyMatch(Cursor::isUncommitted);
    }

    /** They may be committed once the refusals so far are stored. The group's offsets are asked for only if some are held. */
    Map<TopicPartition, OffsetAndMetadata> toCommit(
            Function<Set<TopicPartition>, Map<TopicPartition, OffsetAndMetadata>> committed) {
        Set<TopicPartition> unstarted = new HashSet<>(cursors.keySet());
        unstarted.removeIf(partition -> !cursorOf(partition).lacksStart());
        if (!unstarted.isEmpty()) {
            committed
                    .apply(unstarted)
                    .forEach((partition, offset) -> cursorOf(partition).startAt(offset));
        }
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        cursors.forEach((partition, cursor) -> cursor.toCommit().ifPresent(offset -> offsets.put(partition, offset)));
        return offsets;
    }

    void noteCommitted() {
        cursors.values().forEach(Cursor::noteCommitted);
    }

    private Cursor cursorOf(TopicPartition partition) {
        return cursors.computeIfAbsent(partition, _ -> new Cursor(mark));
    }
}
