package hushcount.cli.kafka;

import hushcount.cli.api.Failure;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Makes Kafka's clients. The user's properties override our defaults, but not what the guarantees rest on. */
public final class Kafka {
    public static final Duration FIRST_CONTACT = Duration.ofSeconds(15);
    private static final String OFFSET_RESET = "auto.offset.reset";
    private static final String FOR_EVER_MILLIS = Integer.toString(Integer.MAX_VALUE);

    private final String brokers;
    private final Map<String, Object> given;

    Kafka(String brokers, Map<String, Object> given) {
        this.brokers = brokers;
        this.given = given;
    }

    public String property(String name, String otherwise) {
        return given.getOrDefault(name, otherwise).toString();
    }

    /** With no group, it can only be assigned partitions. It never picks an offset by itself. */
    public Consumer<byte[], byte[]> consumer(@Nullable String group) {
        if (group != null && !property(OFFSET_RESET, "earliest").strip().equalsIgnoreCase("earliest")) {
            throw mustBe(OFFSET_RESET, "earliest");
        }
        Map<String, Object> properties = merge(
                Map.of("max.poll.records", "4096", "fetch.min.bytes", "524288", "receive.buffer.bytes", "-1"),
                Map.of(
                        "enable.auto.commit", "false",
                        "isolation.level", "read_committed",
                        "allow.auto.create.topics", "false"));
        properties.put(OFFSET_RESET, "none");
        // A fetch costs as much as hundreds of records, so it waits to fill. But a reader without a group reads
        // partitions
        // in turn, and a fetch that waits at the end of one holds up the next.
        properties.putIfAbsent("fetch.max.wait.ms", group == null ? "10" : "50");
        properties.compute("group.id", (_, _) -> group);
        return new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /** With an id, it writes in transactions. Without, it waits out any outage, where Kafka's default gives up in minutes. */
    public Producer<byte[], byte[]> producer(@Nullable String transactionalId) {
        Map<String, String> defaults = new HashMap<>(Map.of("batch.size", "262144", "linger.ms", "20"));
        defaults.putAll(
                transactionalId == null
                        ? Map.of("delivery.timeout.ms", FOR_EVER_MILLIS, "max.block.ms", FOR_EVER_MILLIS)
                        : Map.of("transaction.timeout.ms", "600000"));
        Map<String, Object> properties = merge(defaults, Map.of("enable.idempotence", "true", "acks", "all"));
        properties.compute("transactional.id", (_, _) -> transactionalId);
        return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** Of a producer, which refuses a larger record. */
    public int mostRequestBytes() {
        String name = ProducerConfig.MAX_REQUEST_SIZE_CONFIG;
        String usual = String.valueOf(ProducerConfig.configDef().defaultValues().get(name));
        return Integer.parseInt(property(name, usual).strip());
    }

    public Admin admin() {
        return Admin.create(merge(Map.of(), Map.of()));
    }

    /** Also the first contact. A producer would create a mistyped topic, so this takes a consumer. */
    public List<TopicPartition> partitions(Consumer<?, ?> consumer, String topic) {
        try {
            List<TopicPartition> partitions = consumer.partitionsFor(topic, FIRST_CONTACT).stream()
                    .map(info -> new TopicPartition(topic, info.partition()))
                    .toList();
            if (partitions.isEmpty()) {
                throw new Failure("Kafka has no topic '" + topic + "'");
            }
            return partitions;
        } catch (TimeoutException e) {
            throw new Failure("no answer from Kafka at " + brokers + ". If it needs TLS or SASL, give --kafka-config.");
        }
    }

    /** Asks the brokers, where a producer or consumer would answer from its cache. */
    public static TopicDescription describe(Admin admin, String topic, Duration patience) {
        DescribeTopicsOptions options = new DescribeTopicsOptions().timeoutMs((int) patience.toMillis());
        return join(
                admin.describeTopics(List.of(topic), options).allTopicNames().thenApply(topics -> topics.get(topic)));
    }

    public static boolean isCompacted(Admin admin, String topic) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        ConfigEntry policy = join(admin.describeConfigs(List.of(resource)).all().thenApply(all -> all.get(resource)))
                .get(TopicConfig.CLEANUP_POLICY_CONFIG);
        return policy != null && String.valueOf(policy.value()).contains(TopicConfig.CLEANUP_POLICY_COMPACT);
    }

    public static String clusterId(Admin admin) {
        return String.valueOf(join(admin.describeCluster().clusterId()));
    }

    /** Unlike those that our consumers see, these lie beyond any open transaction. */
    public static Map<TopicPartition, Long> uncommittedEnds(Admin admin, List<TopicPartition> partitions) {
        Map<TopicPartition, Long> ends = new HashMap<>();
        join(admin.listOffsets(partitions.stream().collect(Collectors.toMap(each -> each, _ -> OffsetSpec.latest())))
                        .all())
                .forEach((partition, end) -> ends.put(partition, end.offset()));
        return ends;
    }

    private static <T> T join(KafkaFuture<T> answer) {
        try {
            return answer.toCompletionStage().toCompletableFuture().join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : e;
        }
    }

    /** Whether the brokers were only away. */
    public static boolean isOutage(KafkaException problem) {
        return causesOf(problem).anyMatch(RetriableException.class::isInstance);
    }

    private static Stream<Throwable> causesOf(KafkaException problem) {
        return Stream.<Throwable>iterate(problem, Objects::nonNull, Throwable::getCause);
    }

    /** Kafka's outer message is often just "Failed to construct kafka consumer". */
    public static Failure failure(KafkaException problem) {
        return new Failure(causesOf(problem)
                .filter(each -> !String.valueOf(each.getCause()).equals(each.getMessage()))
                .map(each -> each instanceof DisconnectException ? "the connection was lost" : Failure.describe(each))
                .distinct()
                .collect(Collectors.joining(": ", "Kafka: ", "")));
    }

    private static Failure mustBe(String name, String value) {
        return new Failure("--kafka-config: " + name + " must be " + value + ", or be left out");
    }

    private Map<String, Object> merge(Map<String, String> defaults, Map<String, String> fixed) {
        // Each failed connection is logged.
        Map<String, Object> properties =
                new HashMap<>(Map.of("reconnect.backoff.ms", "500", "reconnect.backoff.max.ms", "5000"));
        properties.putAll(defaults);
        properties.putAll(given);
        fixed.forEach((name, value) -> {
            if (!property(name, value).strip().equalsIgnoreCase(value)) {
                throw mustBe(name, value);
            }
        });
        properties.putAll(fixed);
        properties.put("bootstrap.servers", brokers);
        return properties;
    }
}
