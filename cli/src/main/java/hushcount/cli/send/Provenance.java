package hushcount.cli.send;

import hushcount.wire.Greeting;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/** What a committed offset says of the records that this cluster has been sent. */
enum Provenance {
    /** It was committed for this topic and this run of the cluster, or was set on purpose. */
    TRUSTED,
    /** Kafka deletes a group's offsets with their topic, unless the group's coordinator misses that. */
    EARLIER_TOPIC,
    /** A rehearsal has the live cluster's id, and so its default group. */
    OTHER_RUN;

    /** The run is empty if the nodes are of 6.0.0. Of an offset that does not name its topic or run, the bookmark tells. */
    static Provenance of(
            OffsetAndMetadata committed, TopicIdentity topic, String run, Optional<Bookmark.Spot> bookmarked) {
        Optional<Mark.Signature> signature = Mark.signatureOf(committed);
        // MirrorMaker translates another Kafka cluster's offsets, and copies their marks.
        boolean isMirrored = signature
                .filter(signed ->
                        !signed.kafka().equals(Mark.Signature.of(topic, run).kafka()))
                .isPresent();
        if (!Mark.isOn(committed) || isMirrored) {
            return TRUSTED;
        }
        Optional<String> topicId =
                signature.map(Mark.Signature::topicId).or(() -> bookmarked.map(Bookmark.Spot::topicId));
        if (!topicId.map(topic::mayHaveBeen).orElse(true)) {
            return EARLIER_TOPIC;
        }
        String theirs = signature.map(Mark.Signature::run).orElse("");
        // A halted cluster may yet become a rehearsal.
        boolean isOwn = theirs.isEmpty()
                ? bookmarked.filter(spot -> spot.offset() < committed.offset()).isEmpty()
                : theirs.equals(run) && !run.equals(Greeting.HALTED);
        return isOwn ? TRUSTED : OTHER_RUN;
    }
}
