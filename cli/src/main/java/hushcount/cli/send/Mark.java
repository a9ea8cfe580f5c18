package hushcount.cli.send;

import hushcount.cli.send.Landmarks.Landmark;
import hushcount.formats.Json;
import hushcount.server.identity.Sha256;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a connector's commits, which tells them from those of Kafka's tools. An offset that is held back also says how
 * far its options have read, so that records which Kafka deletes after that are not taken for unread.
 *
 * @param options a digest of those that decide whether a record is an event
 */
record Mark(String options) {
    private static final String NAME = "hushcount";
    private static final Pattern SIGNATURE = Pattern.compile(NAME + " kafka=(\\S+) topic=(\\S+) run=(\\S*)");
    private static final Pattern LANDMARK = Pattern.compile(" seen=(\\d{1,18}):(\\d{1,10})");
    private static final int DIGEST_CHARACTERS = 16;

    /** What a commit was for; see {@link Provenance}. */
    record Signature(String kafka, String topicId, String run) {
        static Signature of(TopicIdentity topic, String run) {
            return new Signature(digest(List.of(topic.kafkaCluster())), topic.id(), run);
        }
    }

    static String digest(Collection<?> options) {
        return Sha256.of(ByteBuffer.wrap(Json.write(options))).substring(0, DIGEST_CHARACTERS);
    }

    static boolean isOn(OffsetAndMetadata committed) {
        return committed.metadata().startsWith(NAME);
    }

    static OffsetAndMetadata plain(OffsetAndMetadata offset) {
        return new OffsetAndMetadata(offset.offset(), offset.leaderEpoch(), NAME);
    }

    /** The offset must be {@link #plain} or {@link #held}. */
    static OffsetAndMetadata signed(OffsetAndMetadata marked, Signature by, Optional<Landmark> landmark) {
        String seen = landmark.map(one -> " seen=" + one.offset() + ":" + one.checksum())
                .orElse("");
        String metadata = "%s kafka=%s topic=%s run=%s%s%s"
                .formatted(
                        NAME,
                        by.kafka,
                        by.topicId,
                        by.run,
                        seen,
                        marked.metadata().substring(NAME.length()));
        return new OffsetAndMetadata(marked.offset(), marked.leaderEpoch(), metadata);
    }

    /** Empty if Kafka's tools or a release before 7.0.0 committed it. */
    static Optional<Signature> signatureOf(OffsetAndMetadata committed) {
        return Optional.of(SIGNATURE.matcher(committed.metadata()))
                .filter(Matcher::lookingAt)
                .map(parts -> new Signature(parts.group(1), parts.group(2), parts.group(3)));
    }

    /** None if Kafka gave the topic an id, or the offset is another Kafka cluster's. */
    static Optional<Landmark> landmarkOf(OffsetAndMetadata committed, TopicIdentity topic) {
        Matcher parts = LANDMARK.matcher(committed.metadata());
        return signatureOf(committed)
                .filter(signed -> signed.kafka.equals(Signature.of(topic, "").kafka) && parts.find())
                .map(_ -> new Landmark(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2))));
    }

    OffsetAndMetadata held(OffsetAndMetadata offset, long firstUnread) {
        return new OffsetAndMetadata(offset.offset(), offset.leaderEpoch(), NAME + heldPrefix() + firstUnread);
    }

    /** 0 unless these very options held the offset back. Others might have found events in the same records. */
    long firstUnread(@Nullable OffsetAndMetadata committed) {
        int at = committed == null ? -1 : committed.metadata().indexOf(heldPrefix());
        return committed == null || at < 0
                ? 0
                : Long.parseLong(
                        committed.metadata().substring(at + heldPrefix().length()));
    }

    private String heldPrefix() {
        return " options=" + options + " first-unread=";
    }
}
