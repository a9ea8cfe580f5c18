package hushcount.cli.send;

import hushcount.formats.Json;
import hushcount.server.identity.Sha256;
import hushcount.wire.Greeting;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a connector's commits, which tells them from those of Kafka's tools. An offset that is held back also says how
 * far its options have read, so that records which Kafka deletes after that are not taken for unread. It also names the topic's id,
 * since a group's offsets can outlive their topic, and the cluster's run, since a rehearsal has the live cluster's default group.
 *
 * @param options a digest of those that decide whether a record is an event
 */
record Mark(String options) {
    private static final String NAME = "hushcount";
    private static final Pattern SIGNATURE = Pattern.compile(NAME + " topic=(?<topic>\\S+) run=(?<run>\\S*)");
    private static final int DIGEST_CHARACTERS = 16;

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
    static OffsetAndMetadata signed(OffsetAndMetadata marked, String topicId, String run) {
        String metadata = "%s topic=%s run=%s%s"
                .formatted(NAME, topicId, run, marked.metadata().substring(NAME.length()));
        return new OffsetAndMetadata(marked.offset(), marked.leaderEpoch(), metadata);
    }

    /** Empty if Kafka's tools or a release before 7.0.0 committed it. */
    static Optional<String> topicOf(OffsetAndMetadata committed) {
        return signatureOf(committed).map(signature -> signature.group("topic"));
    }

    /** Whether another cluster than this run may have got the records before it. Nodes of 6.0.0 give an empty run. */
    static boolean isOfOtherRun(OffsetAndMetadata committed, String run) {
        return signatureOf(committed)
                .map(signature -> signature.group("run"))
                .filter(theirs -> !theirs.isEmpty() && (!theirs.equals(run) || run.equals(Greeting.HALTED)))
                .isPresent();
    }

    private static Optional<Matcher> signatureOf(OffsetAndMetadata committed) {
        return Optional.of(SIGNATURE.matcher(committed.metadata())).filter(Matcher::lookingAt);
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
