package hushcount.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.Json;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes a release's rows into records. One that Kafka would refuse has its catalogue's details cut, and says so. */
final class RowRecords {
    private static final String CUT_HEADER = "hushcount-cut";

    /** No single record of the catalogue has a longer detail. */
    private static final int KEPT_CHARACTERS = 1024;

    /** More than Kafka adds to a batch of one record. */
    private static final int FRAMING_BYTES = 128;

    private final String topic;
    private final int mostBytes;
    private boolean hasWarned;

    RowRecords(String topic, int mostRequestBytes) {
        this.topic = topic;
        mostBytes = mostRequestBytes - FRAMING_BYTES;
    }

    /** A row's fields stand between its minute and its count, and its details after that. */
    ProducerRecord<byte[], byte[]> of(ObjectNode row, String line) {
        ObjectNode fields = row.objectNode();
        row.propertyStream()
                .takeWhile(member -> !member.getKey().equals("count"))
                .filter(member -> !member.getKey().equals("minute"))
                .forEach(member -> fields.set(member.getKey(), member.getValue()));
        byte[] key = Json.write(fields);
        byte[] value = line.getBytes(UTF_8);
        return key.length + value.length <= mostBytes ? new ProducerRecord<>(topic, key, value) : cut(key, row);
    }

    /** Others may have written anything to the topic, such as a test message. */
    static boolean isRow(ConsumerRecord<byte[], byte[]> record) {
        return record.key() != null
                && record.value() != null
                && new String(record.key(), UTF_8).startsWith("{")
                && new String(record.value(), UTF_8).contains("\"count\":");
    }

    private ProducerRecord<byte[], byte[]> cut(byte[] key, ObjectNode row) {
        List<String> names = row.propertyNames().stream()
                .dropWhile(name -> !name.equals("count"))
                .filter(name -> isLongText(row.required(name)))
                .toList();
        for (String name : names) {
            String text = row.required(name).asString();
            row.put(name, text.substring(0, text.offsetByCodePoints(0, KEPT_CHARACTERS)) + "…");
        }
        ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(topic, key, Json.write(row));
        if (!names.isEmpty()) {
            record.headers().add(CUT_HEADER, String.join(",", names).getBytes(UTF_8));
            warnOnce(key);
        }
        return record;
    }

    private static boolean isLongText(JsonNode value) {
        return value.isString() && value.asString().codePoints().count() > KEPT_CHARACTERS;
    }

    private void warnOnce(byte[] key) {
        if (!hasWarned) {
            System.err.println(
                    "The row of " + new String(key, UTF_8) + " is too large for Kafka, so its details are cut, as"
                            + " those of any such row will be. To keep them whole, raise max.request.size in --kafka-config and"
                            + " the topic's max.message.bytes.");
        }
        hasWarned = true;
    }
}
