package hushcount.cli.send;

import hushcount.cli.kafka.KafkaOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code send --kafka}. */
final class TopicOptions extends KafkaOptions {
    @Option(
            names = "--group",
            paramLabel = "GROUP",
            description = "The consumer group (default: group.id in --kafka-config, else hushcount-CLUSTER_ID).")
    @Nullable
    String group;

    @Option(names = "--ids-from-offsets", description = "For records with no event_id: make it from their place.")
    boolean idsFromOffsets;

    @Option(names = "--refused-topic", paramLabel = "TOPIC", description = "Like --refused, but to this topic.")
    @Nullable
    String refusedTopic;

    @Option(names = "--until-end", description = "Stop at the end that the topic had at the start.")
    boolean untilEnd;
}
