package hushcount.cli.send;

import hushcount.cli.api.Failure;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;

/** Notices that a topic was deleted and made again. A consumer would go on at the old one's offsets. */
final class TopicIdentity {
    private static final int PATIENCE_MILLIS = 5_000;

    private final Admin admin;
    private final String topic;
    private Uuid id;

    TopicIdentity(Admin admin, String topic) {
        this.topic = topic;
        this.admin = admin;
        id = ask(new DescribeTopicsOptions());
    }

    /** Whether the topic is another than at the last call. */
    boolean hasChanged() {
        Uuid before = id;
        id = ask(new DescribeTopicsOptions().timeoutMs(PATIENCE_MILLIS));
        return !id.equals(before);
    }

    private Uuid ask(DescribeTopicsOptions options) {
        try {
            return admin.describeTopics(List.of(topic), options)
                    .allTopicNames()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join()
                    .values()
                    .iterator()
                    .next()
                    .topicId();
        } catch (CompletionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new Failure("Kafka", e);
        }
    }
}
