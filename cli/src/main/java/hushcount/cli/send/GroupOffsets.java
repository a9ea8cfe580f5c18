package hushcount.cli.send;

import hushcount.cli.api.Failure;
import hushcount.cli.kafka.Kafka;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;

/**
 * Tells {@link Positions} what Kafka and the bookmark hold, and carries out what it decides. A commit that is missed costs only
 * duplicates. It runs on the consumer's thread.
 */
final class GroupOffsets implements ConsumerRebalanceListener {
    private static final Duration COMMIT_PATIENCE = Duration.ofSeconds(5);

    private final Consumer<?, ?> consumer;
    private final TopicIdentity topic;
    private final Positions positions;
    private final Bookmark bookmark;
    private final Landmarks landmarks;
    private final Refusals refusals;
    /** These are paused until it is known that their offsets are of the present topic. */
    private final Set<TopicPartition> unchecked = new HashSet<>();

    private String announcedTopicId = "";
    private boolean assigned;
    private int newStarts;

    GroupOffsets(
            Consumer<?, ?> consumer,
            TopicIdentity topic,
            Landmarks landmarks,
            Positions positions,
            Bookmark bookmark,
            Refusals refusals) {
        this.consumer = consumer;
        this.topic = topic;
        this.positions = positions;
        this.bookmark = bookmark;
        this.landmarks = landmarks;
        this.refusals = refusals;
    }

    /** False until the group has dealt out its partitions, and while it does so again. */
    boolean isAssigned() {
        return assigned && unchecked.isEmpty();
    }

    /** How often the topic was, or may have been, found to be a new one. */
    int newStarts() {
        return newStarts;
    }

    /** Of each partition that has no offset. */
    Map<TopicPartition, OffsetAndMetadata> firstOffsets() {
        Set<TopicPartition> partitions = consumer.partitionsFor(topic.name()).stream()
                .map(info -> new TopicPartition(topic.name(), info.partition()))
                .collect(Collectors.toCollection(HashSet::new));
        Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>(consumer.committed(partitions));
        committed.values().removeIf(Objects::isNull);
        partitions.removeAll(committed.keySet());
        Map<Integer, Bookmark.Spot> spots = bookmark.read();
        if (!spots.isEmpty() && !topic.isKnown()) {
            // Other members must still find their own offsets gone, which is their only sign of a new topic.
            partitions.retainAll(consumer.assignment());
        }
        Map<TopicPartition, Long> earliest = consumer.beginningOffsets(partitions);
        return positions.firstOffsets(earliest, committed.values(), unreadOf(earliest, spots));
    }

    /** By partition, the first offset that the group is not known to have read of the present topic. None if the group is new. */
    private Optional<Map<Integer, Long>> unreadOf(
            Map<TopicPartition, Long> earliest, Map<Integer, Bookmark.Spot> spots) {
        Map<Integer, Long> unread = new HashMap<>();
        earliest.forEach((partition, first) -> {
            Bookmark.Spot spot = spots.get(partition.partition());
            if (spot == null) {
                return;
            }
            if (topic.surelyIs(spot.topicId())) {
                unread.put(partition.partition(), spot.offset());
            } else if (!topic.mayHaveBeen(spot.topicId())) {
                announceNewTopic();
            } else if (first > 0) {
                Progress.note(
                        ("The group has lost its offset in %s. Without a topic id, that looks just like a topic that was"
                                        + " made again, so all that the partition has deleted is taken for a gap.")
                                .formatted(TopicRecords.sourceOf(partition)));
            }
        });
        return spots.isEmpty() ? Optional.empty() : Optional.of(unread);
    }

    /** Lets newly assigned partitions be read, each from where this cluster's records of the present topic end. */
    void checkAssigned() {
        if (unchecked.isEmpty()) {
            return;
        }
        startOverIfTopicChanged();
        Map<Provenance, Map<TopicPartition, OffsetAndMetadata>> committed = committedBy(unchecked);
        if (committed.containsKey(Provenance.OTHER_RUN)) {
            returnToBookmark(committed.get(Provenance.OTHER_RUN).keySet());
        }
        if (committed.containsKey(Provenance.EARLIER_TOPIC)) {
            startOver(committed.get(Provenance.EARLIER_TOPIC).keySet());
        }
        if (!topic.isKnown()) {
            committed
                    .getOrDefault(Provenance.TRUSTED, Map.of())
                    .forEach((partition, offset) ->
                            Mark.landmarkOf(offset, topic).ifPresent(landmark -> landmarks.trust(partition, landmark)));
            startOverWhereReplaced();
        }
        consumer.resume(Set.copyOf(unchecked));
        unchecked.clear();
    }

    private Map<Provenance, Map<TopicPartition, OffsetAndMetadata>> committedBy(Set<TopicPartition> partitions) {
        Map<Integer, Bookmark.Spot> spots = bookmark.read();
        return consumer.committed(partitions).entrySet().stream()
                .filter(offset -> offset.getValue() != null)
                .collect(Collectors.groupingBy(
                        offset -> Provenance.of(
                                offset.getValue(),
                                topic,
                                bookmark.run(),
                                Optional.ofNullable(spots.get(offset.getKey().partition()))),
                        Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    /** What another run's connector has read was not sent here. */
    private void returnToBookmark(Set<TopicPartition> partitions) {
        Map<Integer, Bookmark.Spot> spots = bookmark.read();
        consumer.beginningOffsets(partitions).forEach((partition, first) -> {
            Bookmark.Spot spot = spots.get(partition.partition());
            long next = spots.isEmpty() ? first : spot != null && topic.mayHaveBeen(spot.topicId()) ? spot.offset() : 0;
            positions.restartAt(partition, next);
            consumer.seek(partition, next);
            Progress.note(
                    ("The group's offset in %s may be that of another run of the cluster, such as a rehearsal. This one goes on"
                                    + " from its own, %d.")
                            .formatted(TopicRecords.sourceOf(partition), next));
        });
    }

    boolean areChecked(Set<TopicPartition> partitions) {
        return Collections.disjoint(partitions, unchecked);
    }

    /** A group that an earlier release began, or whose offsets were set by hand, may commit nothing for a week. */
    void noteInBookmark(Set<TopicPartition> partitions) {
        bookmark.note(committedBy(partitions).getOrDefault(Provenance.TRUSTED, Map.of()));
    }

    /**
     * Commits first offsets at once, or records that come and go while nobody reads would leave no gap. The next poll finds
     * them, or asks again.
     */
    void begin() {
        Map<TopicPartition, OffsetAndMetadata> first = firstOffsets();
        if (!topic.isKnown()) {
            // This commit would hide that they were gone.
            moveTo(first);
            newStarts++;
        }
        try {
            commit(first);
        } catch (KafkaException e) {
            noteIfPassing(e);
        }
    }

    /** Moves the consumer in partitions that no longer have its offset. Kafka's client would skip a gap in silence. */
    void resume(OffsetOutOfRangeException problem, Positions.GapReport gaps) throws IOException {
        Map<TopicPartition, OffsetAndMetadata> committed = committedInTopic(problem.partitions());
        Map<TopicPartition, Long> earliest = consumer.beginningOffsets(problem.partitions());
        for (var wanted : problem.offsetOutOfRangePartitions().entrySet()) {
            TopicPartition partition = wanted.getKey();
            long next = earliest.getOrDefault(partition, 0L);
            if (wanted.getValue() < next) {
                positions.passDeleted(partition, wanted.getValue(), next, committed.get(partition), gaps);
            } else {
                next = cutOf(partition, problem).orElse(next);
                positions.rewind(partition, next, committed.get(partition));
                Progress.note("%s no longer has the offset %d, and is read again from %d."
                        .formatted(TopicRecords.sourceOf(partition), wanted.getValue(), next));
            }
            consumer.seek(partition, next);
        }
    }

    /** Without those that are signed for an earlier topic or another run, which stay until their partition's next commit. */
    Map<TopicPartition, OffsetAndMetadata> committedInTopic(Set<TopicPartition> partitions) {
        Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>(consumer.committed(partitions));
        committed
                .values()
                .removeIf(offset -> offset == null
                        || Provenance.of(offset, topic, bookmark.run(), Optional.empty()) != Provenance.TRUSTED);
        return committed;
    }

    private static Optional<Long> cutOf(TopicPartition partition, OffsetOutOfRangeException problem) {
        return problem instanceof LogTruncationException truncation
                ? Optional.ofNullable(truncation.divergentOffsets().get(partition))
                        .map(OffsetAndMetadata::offset)
                : Optional.empty();
    }

    /** Tells whether it did. */
    boolean startOverIfTopicChanged() {
        if (!topic.hasChanged()) {
            return false;
        }
        startOver(consumer.assignment());
        return true;
    }

    void notePolled(ConsumerRecords<byte[], byte[]> polled) {
        if (!topic.isKnown()) {
            landmarks.notePolled(polled);
        }
    }

    private void startOverWhereReplaced() {
        Set<TopicPartition> replaced = landmarks.findReplaced();
        if (!replaced.isEmpty()) {
            startOver(replaced);
        }
    }

    private void startOver(Set<TopicPartition> partitions) {
        landmarks.forget(partitions);
        announceNewTopic();
        newStarts++;
        positions.startOver(partitions);
        partitions.forEach(partition -> consumer.seek(partition, 0));
    }

    private void announceNewTopic() {
        if (!announcedTopicId.equals(topic.id())) {
            announcedTopicId = topic.id();
            Progress.note("The topic was deleted and made again, and is read from its start.");
        }
    }

    /** Waits for the receipts first. */
    void commitAll() {
        positions.awaitReceipts();
        commitSettled();
    }

    /** A turn of a running connector. */
    void keepUp() {
        if (bookmark.followRun()) {
            // The group's offsets are now another run's, so the check returns to the bookmark.
            Set<TopicPartition> own = consumer.assignment();
            positions.forget(own);
            consumer.pause(own);
            unchecked.addAll(own);
        }
        if (!positions.hasUncommitted()) {
            watchTopic();
        }
        commitSettled();
        bookmark.saveIfDue();
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        assigned = true;
        consumer.pause(partitions);
        unchecked.addAll(partitions);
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
        unchecked.removeAll(partitions);
        positions.forget(partitions);
        landmarks.forget(partitions);
    }

    /** A new topic that is as long as the old one brings no record, and so no commit. */
    private void watchTopic() {
        try {
            startOverIfTopicChanged();
            var _ = readAgainWhereOffsetsAreGone();
        } catch (KafkaException e) {
            if (!Kafka.isOutage(e)) {
                throw e;
            }
        }
    }

    private void commitSettled() {
        if (!positions.hasUncommitted()) {
            return;
        }
        try {
            refusals.store();
            startOverIfTopicChanged();
            if (!readAgainWhereOffsetsAreGone()) {
                commit(positions.toCommit(partitions -> consumer.committed(partitions, COMMIT_PATIENCE)));
                positions.noteCommitted();
            }
        } catch (KafkaException e) {
            noteIfPassing(e);
        } catch (IOException e) {
            throw new Failure("cannot write the refused events", e);
        }
    }

    /**
     * Without topic ids, the first sign of a topic that was made again is that Kafka deletes its groups' offsets with the old one. Such
     * partitions begin as after a restart, which at worst brings duplicates. Tells whether there were any.
     */
    private boolean readAgainWhereOffsetsAreGone() {
        if (topic.isKnown()) {
            return false;
        }
        Set<TopicPartition> gone = new HashSet<>(consumer.assignment());
        Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(gone, COMMIT_PATIENCE);
        gone.removeIf(partition -> committed.get(partition) != null);
        if (gone.isEmpty()) {
            startOverWhereReplaced();
            return false;
        }
        try {
            Map<TopicPartition, OffsetAndMetadata> first = firstOffsets();
            first.keySet().retainAll(gone);
            moveTo(first);
            newStarts++;
            commit(first);
            Progress.note(
                    "The group has lost offsets, as when its topic is made again. Those partitions are read again.");
        } catch (Failure e) {
            if (!e.mayPass()) {
                throw e;
            }
            Progress.note("Waiting for the cluster: " + e.getMessage());
        } catch (KafkaException e) {
            noteIfPassing(e);
        }
        return true;
    }

    private void moveTo(Map<TopicPartition, OffsetAndMetadata> offsets) {
        positions.forget(offsets.keySet());
        landmarks.forget(offsets.keySet());
        consumer.assignment().stream()
                .filter(offsets::containsKey)
                .forEach(partition -> consumer.seek(partition, offsets.get(partition)));
    }

    private void commit(Map<TopicPartition, OffsetAndMetadata> offsets) {
        Map<TopicPartition, OffsetAndMetadata> marked = new HashMap<>(offsets);
        marked.replaceAll((partition, offset) ->
                Mark.signed(offset, Mark.Signature.of(topic, bookmark.run()), landmarks.of(partition)));
        consumer.commitSync(marked, COMMIT_PATIENCE);
        bookmark.note(offsets);
    }

    private static void noteIfPassing(KafkaException e) {
        if (!(e instanceof CommitFailedException || e instanceof RebalanceInProgressException || Kafka.isOutage(e))) {
            throw e;
        }
        Progress.note("The offsets are not committed yet: " + e.getMessage());
    }
}
