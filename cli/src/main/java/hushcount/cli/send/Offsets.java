package hushcount.cli.send;

import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.kafka.Kafka;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;

/**
 * Commits an offset only once every record before it has its verdict, and the refused ones are stored. A commit that
 * is missed costs only duplicates. It runs on the consumer's thread.
 */
final class Offsets implements ConsumerRebalanceListener {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration COMMIT_PATIENCE = Duration.ofSeconds(5);

    private final Consumer<?, ?> consumer;
    private final GroupBookmark bookmark;
    private final Mark mark;
    private final Refusals refusals;
    private final BooleanSupplier topicChanged;
    /** As many as the destination has batches in flight. */
    private final Deque<Poll> waiting = new ArrayDeque<>();

    private final Map<TopicPartition, OffsetAndMetadata> read = new HashMap<>();
    private final Map<TopicPartition, OffsetAndMetadata> ready = new HashMap<>();
    /** They have their receipts, and are ready once the options are no longer in doubt. */
    private final Map<TopicPartition, OffsetAndMetadata> held = new HashMap<>();
    /** Those of {@link #held} that no commit's {@link Mark} tells of yet. */
    private final Map<TopicPartition, OffsetAndMetadata> unmarked = new HashMap<>();

    private boolean wasInDoubt;
    private Deadline nextCommit = Deadline.after(PERIOD);
    private boolean assigned;

    private record Poll(
            CompletableFuture<Receipt> accounted, Map<TopicPartition, OffsetAndMetadata> next, boolean inDoubt) {}

    Offsets(
            Consumer<?, ?> consumer,
            GroupBookmark bookmark,
            Mark mark,
            Refusals refusals,
            BooleanSupplier topicChanged) {
        this.bookmark = bookmark;
        this.mark = mark;
        this.topicChanged = topicChanged;
        this.consumer = consumer;
        this.refusals = refusals;
    }

    /** False until the group has dealt out its partitions, and while it does so again. */
    boolean isAssigned() {
        return assigned;
    }

    /**
     * Commits first offsets at once, or records that come and go while nobody reads would leave no gap. The next poll finds
     * them, or asks again.
     */
    void begin(Map<TopicPartition, OffsetAndMetadata> first) {
        Map<TopicPartition, OffsetAndMetadata> marked = new HashMap<>(first);
        marked.replaceAll((_, offset) -> Mark.plain(offset));
        try {
            consumer.commitSync(marked, COMMIT_PATIENCE);
            bookmark.note(marked);
        } catch (KafkaException e) {
            noteIfPassing(e);
        }
    }

    /** Notes that the destination has been given all that comes before these offsets. */
    void advance(Map<TopicPartition, OffsetAndMetadata> next) {
        next.forEach((partition, offset) -> read.put(partition, Mark.plain(offset)));
    }

    /** The receipt is for all that was given so far. While the options are in doubt, the offsets stay where they are. */
    void commitAfter(CompletableFuture<Receipt> accounted, boolean inDoubt) {
        if (!read.isEmpty() || inDoubt != wasInDoubt) {
            waiting.add(new Poll(accounted, new HashMap<>(read), inDoubt));
            read.clear();
            wasInDoubt = inDoubt;
        }
        while (!waiting.isEmpty() && waiting.getFirst().accounted.isDone()) {
            awaitFirst();
        }
        if (nextCommit.passed()) {
            if (isIdle()) {
                watchTopic();
            }
            commit();
            bookmark.saveIfDue();
        }
    }

    void commitAll() {
        while (!waiting.isEmpty()) {
            awaitFirst();
        }
        commit();
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        assigned = true;
    }

    /** The next owner would otherwise send again what is in flight here. */
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        commitAll();
        onPartitionsLost(partitions);
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> partitions) {
        assigned = false;
        forget(partitions);
    }

    private void forget(Collection<TopicPartition> partitions) {
        waiting.forEach(poll -> poll.next.keySet().removeAll(partitions));
        List.of(read, held, unmarked, ready).forEach(offsets -> offsets.keySet().removeAll(partitions));
    }

    /** A poll without a final receipt stays first, so that nothing after it is ever committed. */
    private void awaitFirst() {
        if (waiting.getFirst().accounted.join() != Receipt.FINAL) {
            throw new Failure(
                    "some records got no verdict, so their offsets are not committed. Run the command again.");
        }
        Poll poll = waiting.removeFirst();
        held.putAll(poll.next);
        if (poll.inDoubt) {
            unmarked.putAll(poll.next);
        } else {
            ready.putAll(held);
            held.clear();
            unmarked.clear();
        }
    }

    /** Readies the held partitions' offsets once more as they stand, marked with how far they were read. */
    private void markHeld() {
        if (unmarked.isEmpty()) {
            return;
        }
        Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(unmarked.keySet(), COMMIT_PATIENCE);
        unmarked.forEach((partition, next) -> {
            OffsetAndMetadata standing = ready.getOrDefault(partition, committed.get(partition));
            // Without one, the records that are still there would be passed over.
            if (standing != null) {
                ready.put(partition, mark.held(standing, next.offset()));
            }
        });
        unmarked.clear();
    }

    /** Tells whether it did. The group is owed all of a new topic, so what is already deleted from it shows as a gap. */
    boolean startOverIfTopicChanged() {
        if (!topicChanged.getAsBoolean()) {
            return false;
        }
        Progress.note("The topic was deleted and made again, and is read from its start.");
        forget(consumer.assignment());
        for (TopicPartition partition : consumer.assignment()) {
            consumer.seek(partition, 0);
            // Kafka has deleted the group's offsets with the topic.
            ready.put(partition, Mark.plain(new OffsetAndMetadata(0)));
        }
        return true;
    }

    /** A new topic that is as long as the old one brings no record, and so no commit. */
    private void watchTopic() {
        try {
            startOverIfTopicChanged();
        } catch (KafkaException e) {
            if (!Kafka.isOutage(e)) {
                throw e;
            }
        }
    }

    private boolean isIdle() {
        return ready.isEmpty() && unmarked.isEmpty();
    }

    private void commit() {
        nextCommit = Deadline.after(PERIOD);
        if (isIdle()) {
            return;
        }
        try {
            refusals.store();
            startOverIfTopicChanged();
            markHeld();
            consumer.commitSync(ready, COMMIT_PATIENCE);
            bookmark.note(ready);
            ready.clear();
        } catch (KafkaException e) {
            noteIfPassing(e);
        } catch (IOException e) {
            throw new Failure("cannot write the refused events", e);
        }
    }

    private static void noteIfPassing(KafkaException e) {
        if (!(e instanceof CommitFailedException || e instanceof RebalanceInProgressException || Kafka.isOutage(e))) {
            throw e;
        }
        Progress.note("The offsets are not committed yet: " + e.getMessage());
    }
}
