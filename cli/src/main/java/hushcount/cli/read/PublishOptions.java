package hushcount.cli.read;

import hushcount.cli.kafka.KafkaOptions;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code export --kafka}. */
final class PublishOptions extends KafkaOptions {
    @Option(
            names = "--resume-at",
            paramLabel = "TIME",
            description =
                    "The release to go on from, when the command asks for it, as once Kafka has deleted the topic's last marker.")
    @Nullable
    Instant resumeAt;
}
