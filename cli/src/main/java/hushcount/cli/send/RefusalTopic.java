package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.kafka.Kafka;
import hushcount.formats.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Writes each refused event to a topic, as the JSON of a {@link RefusalFile}'s line. A long one goes in parts. */
final class RefusalTopic implements Refusals {
    /** Even escaped, this fits Kafka's default of 1 MB. A record that did not would stop the connector for good. */
    private static final int MOST_RECORD_BYTES = 100_000;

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
        byte[] key = (refused.source() + "/" + refused.line()).getBytes(UTF_8);
        byte[] record = refused.recordBytes();
        if (record.length <= MOST_RECORD_BYTES) {
            send(key, Json.write(refused));
            return;
        }
        int parts = Math.ceilDiv(record.length, MOST_RECORD_BYTES);
        for (int part = 0; part < parts; part++) {
            int from = part * MOST_RECORD_BYTES;
            String base64 = Base64.getEncoder()
                    .encodeToString(
                            Arrays.copyOfRange(record, from, Math.min(from + MOST_RECORD_BYTES, record.length)));
            ObjectNode json = Json.MAPPER.valueToTree(
                    new Refused(refused.source(), refused.line(), refused.status(), refused.reason(), "", base64));
            send(key, Json.write(json.put("part", part + 1).put("parts", parts)));
        }
    }

    private void send(byte[] key, byte[] value) {
        var _ = producer.send(new ProducerRecord<>(topic, key, value), (_, problem) -> {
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
