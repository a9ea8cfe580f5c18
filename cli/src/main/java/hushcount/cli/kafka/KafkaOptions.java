package hushcount.cli.kafka;

import hushcount.cli.api.Failure;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.common.config.SaslConfigs;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a command finds Kafka. */
public class KafkaOptions {
    private static final String ALLOWED_TOKEN_ENDPOINTS = "org.apache.kafka.sasl.oauthbearer.allowed.urls";

    @Option(
            names = "--kafka",
            paramLabel = "BROKERS",
            required = true,
            description = "Kafka's bootstrap servers, as HOST:PORT apart by commas.")
    String brokers = "";

    @Option(names = "--topic", paramLabel = "TOPIC", required = true, description = "The topic, which must exist.")
    String topic = "";

    @Option(
            names = "--kafka-config",
            paramLabel = "FILE",
            description = "Properties for Kafka's client, such as those for TLS and SASL.")
    @Nullable
    Path file;

    public String topic() {
        return topic;
    }

    public Kafka load() throws IOException {
        Properties properties = new Properties();
        if (file != null) {
            // With a byte-order mark, the first property would be unknown to Kafka, and so be ignored.
            properties.load(new StringReader(Files.readString(file).replaceFirst("^\\x{FEFF}", "")));
        }
        Map<String, Object> given = new HashMap<>();
        properties.stringPropertyNames().forEach(name -> given.put(name, properties.getProperty(name)));
        if (brokers.contains("/")) {
            throw Failure.misuse("--kafka takes HOST:PORT, and --topic the topic");
        }
        // Kafka's list guards servers that run other people's configurations. This one is the user's own.
        String tokenEndpoint = properties.getProperty(SaslConfigs.SASL_OAUTHBEARER_TOKEN_ENDPOINT_URL);
        if (tokenEndpoint != null) {
            System.getProperties().putIfAbsent(ALLOWED_TOKEN_ENDPOINTS, tokenEndpoint.strip());
        }
        return new Kafka(brokers, given);
    }
}
