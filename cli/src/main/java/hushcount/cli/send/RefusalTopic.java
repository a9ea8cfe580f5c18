package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.kafka.Kafka;
import hushcount.server.config.Json;
import java.io.IOException;
import java.time.Duration;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** Writes each refused event to a topic, as the JSON of a {@link RefusalFile}'s line. */
final class RefusalTopic implements Refusals {
    /** Even escaped, this fits Kafka's default of 1 MB. A record that did not would stop the connector for good. */
    private static final int MOST_RECORD_CHARS = 100_000;

    private final String topic;
    private final Producer<byte[], byte[]> producer;
    private volatile @Nullable Exception failure;

    RefusalTopic(Kafka kafka, String topic) {
        this.topic = topic;
        try (Consumer<?, ?> consumer = kafka.consumer(null)) {
            kafka.partitions(consumer, topic);
        }
        producer = kafka.producer(null);
    }

    @Override
    public boolean needsRecords() {
        return true;
    }

    @Override
    public void add(Refused refused) {
        String record = refused.record();
        Refused fitting = new Refused(
                refused.source(),
                refused.line(),
                refused.status(),
                refused.reason(),
                record.length() > MOST_RECORD_CHARS ? "" : record);
        byte[] key = (refused.source() + "/" + refused.line()).getBytes(UTF_8);
        var _ = producer.send(new ProducerRecord<>(topic, key, Json.write(fitting)), (_, problem) -> {
            if (problem != null) {
                failure = problem;
            }
        });
    }

    /** The producer passes records on by itself. */
    @Override
    public void flush() throws IOException {
        Exception problem = failure;
        if (problem != null) {
            throw new IOException("topic " + topic + ": " + problem.getMessage(), problem);
        }
    }

    @Override
    public void store() throws IOException {
        producer.flush();
        flush();
    }

    /** What is not stored by now belongs to records that will be read again. */
    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }
}
