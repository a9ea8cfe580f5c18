package hushcount.bench.flink;

import hushcount.bench.speed.FlinkOrder;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.local.FreePorts;
import hushcount.cli.setup.Hosts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.AbstractDeserializationSchema;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.streaming.api.datastream.DataStreamSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Three Kafka brokers on loopback, each a process, with three copies of every record. No TLS and no sync. */
final class KafkaFeed implements Feed {
    private static final int BROKERS = 3;
    private static final int PARTITIONS = 6;
    private static final long PARTITION_BYTES = 512 << 20;

    /** The brokers delete what is older, whether or not it was read. At full speed that is a quarter of a minute. */
    static final long RETAINED_BYTES = PARTITIONS * PARTITION_BYTES;

    private static final Duration START_PATIENCE = Duration.ofMinutes(2);
    private static final String TOPIC = "events";
    private static final String GROUP = "hushcount";
    private static final String CLUSTER_ID = "hushcount-bench-000000";

    private final int firstPort = FreePorts.find(BROKERS);
    private final String bootstrap = list(broker -> address(broker, 0));
    private final List<Process> brokers = new CopyOnWriteArrayList<>();
    private final KafkaProducer<byte[], byte[]> producer;

    private static final class Unchanged extends AbstractDeserializationSchema<byte[]> {
        private static final long serialVersionUID = 1;

        @Override
        public byte[] deserialize(byte[] record) {
            return record;
        }
    }

    KafkaFeed(Path scratch) throws IOException, InterruptedException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopBrokers));
        for (int broker = 0; broker < BROKERS; broker++) {
            startBroker(broker, Files.createDirectories(scratch.resolve("broker" + broker)));
        }
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
            if (!Deadline.after(START_PATIENCE)
                    .await(() -> join(admin.describeCluster().nodes()).size() == BROKERS)) {
                throw new Failure("the Kafka brokers did not start");
            }
            NewTopic topic = new NewTopic(TOPIC, PARTITIONS, (short) BROKERS);
            join(admin.createTopics(List.of(topic)).all());
        }
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                bootstrap,
                "acks",
                "all",
                "linger.ms",
                50,
                "batch.size",
                512 << 10,
                "buffer.memory",
                128L << 20);
        producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    private void startBroker(int broker, Path home) throws IOException, InterruptedException {
        Path settings = Files.writeString(home.resolve("server.properties"), """
                process.roles=broker,controller
                node.id=%d
                listeners=PLAINTEXT://%s,CONTROLLER://%s
                controller.listener.names=CONTROLLER
                controller.quorum.voters=%s
                log.dirs=%s
                min.insync.replicas=2
                log.segment.bytes=%d
                log.retention.bytes=%d
                log.retention.check.interval.ms=5000
                log.segment.delete.delay.ms=1000
                """.formatted(
                        broker,
                        address(broker, 0),
                        address(broker, 1),
                        list(n -> n + "@" + address(n, 1)),
                        home.resolve("data"),
                        PARTITION_BYTES / 4,
                        PARTITION_BYTES));
        if (java("kafka.tools.StorageTool", "format", "-t", CLUSTER_ID, "-c", settings.toString())
                        .waitFor()
                != 0) {
            throw new Failure("cannot format " + home);
        }
        brokers.add(java("kafka.Kafka", settings.toString()));
    }

    private static Process java(String... mainAndArguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "--sun-misc-unsafe-memory-access=allow",
                FlinkOrder.ERRORS_ONLY,
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(List.of(mainAndArguments));
        return new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    private static <T> T join(KafkaFuture<T> answer) {
        return answer.toCompletionStage().toCompletableFuture().join();
    }

    private String address(int broker, int port) {
        return Hosts.LOOPBACK + ":" + (firstPort + broker * Hosts.PORTS_APART + port);
    }

    private static String list(IntFunction<String> forBroker) {
        return IntStream.range(0, BROKERS).mapToObj(forBroker).collect(Collectors.joining(","));
    }

    @Override
    public DataStreamSource<byte[]> source(StreamExecutionEnvironment job) {
        KafkaSource<byte[]> source = KafkaSource.<byte[]>builder()
                .setBootstrapServers(bootstrap)
                .setTopics(TOPIC)
                .setValueOnlyDeserializer(new Unchanged())
                .setProperty("max.poll.records", "10000")
                .setProperty("commit.offsets.on.checkpoint", "false")
                .build();
        return job.fromSource(source, WatermarkStrategy.noWatermarks(), "kafka");
    }

    /** Records have no Kafka key, so the producer fills one large batch at a time. */
    @Override
    public CompletableFuture<Void> offer(byte[][] records) {
        CompletableFuture<Void> taken = new CompletableFuture<>();
        AtomicInteger waiting = new AtomicInteger(records.length);
        Callback onAnswer = (_, failure) -> {
            if (failure != null) {
                taken.completeExceptionally(failure);
            } else if (waiting.decrementAndGet() == 0) {
                taken.complete(null);
            }
        };
        for (byte[] record : records) {
            var _ = producer.send(new ProducerRecord<>(TOPIC, record), onAnswer);
        }
        return taken;
    }

    /** The options with which {@code hushcount send} reads the topic. */
    List<String> connectorOptions() {
        return List.of("--kafka", bootstrap, "--topic", TOPIC, "--group", GROUP);
    }

    /** The records that {@code hushcount send} has committed as done. */
    long committedByConnector() {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
            return join(admin.listConsumerGroupOffsets(GROUP).partitionsToOffsetAndMetadata()).values().stream()
                    .mapToLong(OffsetAndMetadata::offset)
                    .sum();
        }
    }

    @Override
    public List<ProcessHandle> processes() {
        return brokers.stream().map(Process::toHandle).toList();
    }

    private void stopBrokers() {
        brokers.forEach(broker -> broker.destroyForcibly().onExit().join());
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
        stopBrokers();
    }
}
