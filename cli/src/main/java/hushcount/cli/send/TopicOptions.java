package hushcount.cli.send;

import hushcount.cli.kafka.KafkaOptions;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code send --kafka}. */
final class TopicOptions extends KafkaOptions {
    @Option(
            names = "--group",
            paramLabel = "GROUP",
            description = "The consumer group (default: group.id in --kafka-config, else one for this cluster"
                    + " and --where).")
    @Nullable
    String group;

    @Option(
            names = "--schema-registry",
            paramLabel = "URL",
            description = "For records in Avro, Protobuf or JSON that name their schema in this registry.")
    @Nullable
    URI registry;

    @Option(
            names = "--schema-registry-ca",
            paramLabel = "FILE",
            description = "The certificates to trust for the registry (default: those that Java trusts).")
    @Nullable
    Path registryAuthority;

    @Option(
            names = "--metrics",
            paramLabel = "HOST:PORT",
            description = "Serve /metrics on this loopback address, to monitor tokens.")
    @Nullable
    String metrics;

    @Option(names = "--ids-from-offsets", description = "For records with no event_id: make it from their place.")
    boolean idsFromOffsets;

    @Option(names = "--refused-topic", paramLabel = "TOPIC", description = "Like --refused, but to this topic.")
    @Nullable
    String refusedTopic;

    @Option(
            names = "--unique-keys",
            description = "Read a topic that is or may be compacted. If it is, no two events may have the same key.")
    boolean uniqueKeys;

    @Option(names = "--until-end", description = "Stop at the end that the topic had at the start.")
    boolean untilEnd;
}
