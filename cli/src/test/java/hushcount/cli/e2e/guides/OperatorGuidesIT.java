package hushcount.cli.e2e.guides;

import hushcount.cli.e2e.kafka.Broker;
import hushcount.fixtures.Lengthy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The first hour, and the guides that go on with its cluster. */
@Lengthy
class OperatorGuidesIT {
    @Test
    void theirCommandsPrintWhatThePagesShow(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        try (Broker broker = new Broker(folder);
                Reader reader = new Reader(folder)) {
            reader.follow("first-hour", "catalogue", "keys", "access", "on-call", "upgrading");
            prepareKafka(broker, folder);
            reader.replaceAddress("kafka1:9092", broker.address);
            reader.follow("kafka", "backups", "tidewell");
        }
    }

    /** What the Kafka guide takes as given: a login, three topics, and the record that it shows. */
    private static void prepareKafka(Broker broker, Path folder) throws Exception {
        Files.write(
                folder.resolve("kafka.properties"),
                Broker.login("secret").entrySet().stream().map(Object::toString).toList());
        String play = Reader.page("kafka").split("```json\n", 2)[1].split("\n", 2)[0];
        Map<String, Object> client = broker.client(Map.of());
        try (Admin admin = Admin.create(client);
                KafkaProducer<String, String> producer =
                        new KafkaProducer<>(client, new StringSerializer(), new StringSerializer())) {
            admin.createTopics(Stream.of("plays", "plays-refused", "releases")
                            .map(name -> new NewTopic(name, 1, (short) 1))
                            .toList())
                    .all()
                    .get();
            producer.send(new ProducerRecord<>("plays", play)).get();
        }
    }
}
