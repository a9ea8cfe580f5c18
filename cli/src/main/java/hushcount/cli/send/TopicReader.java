package hushcount.cli.send;

import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;

/** Passes a consumer's records and gaps to the destination, and tells {@link Positions} how far that has come. */
record TopicReader(
        Consumer<byte[], byte[]> consumer,
        GroupOffsets offsets,
        Positions positions,
        TopicRecords records,
        Destination destination) {
    static final Duration OUTAGE_PAUSE = Duration.ofSeconds(1);
    private static final Duration POLL = Duration.ofMillis(200);

    /**
     * Passes on one poll, or mends the offsets that kept it from reading, and tells whether that was the last.
     *
     * @param lags hears how many records are left, as soon as Kafka has answered
     * @param atEnd asks for the consumer's positions, which fails on the same offsets as polling does
     */
    boolean poll(LongConsumer lags, BooleanSupplier atEnd) throws IOException {
        unlessClusterIsAway(offsets::checkAssigned);
        try {
            ConsumerRecords<byte[], byte[]> polled = consumer.poll(POLL);
            long lag = consumer.assignment().stream()
                    .mapToLong(partition -> consumer.currentLag(partition).orElse(0))
                    .sum();
            lags.accept(lag);
            records.pass(polled, lag, destination);
            offsets.notePolled(polled);
            positions.noteGiven(polled.nextOffsets());
            return atEnd.getAsBoolean();
        } catch (NoOffsetForPartitionException _) {
            if (!offsets.startOverIfTopicChanged()) {
                unlessClusterIsAway(this::begin);
            }
        } catch (OffsetOutOfRangeException e) {
            // An old topic's offset says nothing of what a new one has lost.
            if (!offsets.startOverIfTopicChanged() && offsets.areChecked(e.partitions())) {
                offsets.resume(e, (partition, from, to) -> records.passGap(partition, from, to, destination));
            }
        }
        return false;
    }

    /** Asks for the receipt of all that was polled. */
    void flush() throws IOException {
        positions.expect(destination.flush(), records.fit());
    }

    private void begin() {
        if (records.areCommitted()) {
            offsets.begin();
        } else {
            offsets.firstOffsets().forEach((partition, first) -> {
                if (consumer.assignment().contains(partition)) {
                    consumer.seek(partition, first);
                }
            });
        }
    }

    /** For a step that needs the bookmark. The next poll tries it again. */
    private static void unlessClusterIsAway(Runnable step) {
        try {
            step.run();
        } catch (Failure e) {
            if (!e.mayPass()) {
                throw e;
            }
            Progress.note("Waiting for the cluster: " + e.getMessage());
            Deadline.sleep(OUTAGE_PAUSE);
        }
    }
}
