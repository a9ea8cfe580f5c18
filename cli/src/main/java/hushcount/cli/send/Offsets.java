package hushcount.cli.send;

import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Commits an offset only once every record before it has its verdict, and the refused ones are stored. A commit that
 * is missed costs only duplicates. It runs on the consumer's thread.
 */
final class Offsets implements ConsumerRebalanceListener {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration COMMIT_PATIENCE = Duration.ofSeconds(5);

    private final Consumer<?, ?> consumer;
    private final Refusals refusals;
    /** As many as the destination has batches in flight. */
    private final Deque<Poll> waiting = new ArrayDeque<>();

    private final Map<TopicPartition, OffsetAndMetadata> ready = new HashMap<>();
    private Deadline nextCommit = Deadline.after(PERIOD);
    private boolean assigned;

    private record Poll(CompletableFuture<?> accounted, Map<TopicPartition, OffsetAndMetadata> next) {}

    Offsets(Consumer<?, ?> consumer, Refusals refusals) {
        this.consumer = consumer;
        this.refusals = refusals;
    }

    /** False until the group has dealt out its partitions, and while it does so again. */
    boolean isAssigned() {
        return assigned;
    }

    void commitAfter(CompletableFuture<?> accounted, Map<TopicPartition, OffsetAndMetadata> next) {
        if (!next.isEmpty()) {
            waiting.add(new Poll(accounted, new HashMap<>(next)));
        }
        while (!waiting.isEmpty() && waiting.getFirst().accounted.isDone()) {
            awaitFirst();
        }
        if (nextCommit.passed()) {
            commit();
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
        waiting.forEach(poll -> poll.next.keySet().removeAll(partitions));
        ready.keySet().removeAll(partitions);
    }

    /** A poll that failed stays first, so that nothing after it is ever committed. */
    private void awaitFirst() {
        waiting.getFirst().accounted.join();
        ready.putAll(waiting.removeFirst().next);
    }

    private void commit() {
        nextCommit = Deadline.after(PERIOD);
        if (ready.isEmpty()) {
            return;
        }
        try {
            refusals.store();
            consumer.commitSync(ready, COMMIT_PATIENCE);
            ready.clear();
        } catch (CommitFailedException | RebalanceInProgressException | TimeoutException e) {
            Progress.note("The offsets are not committed yet: " + e.getMessage());
        } catch (IOException e) {
            throw new Failure("cannot write the refused events", e);
        }
    }
}
