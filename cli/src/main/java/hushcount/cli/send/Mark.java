package hushcount.cli.send;

import hushcount.formats.Json;
import hushcount.server.identity.Sha256;
import java.nio.ByteBuffer;
import java.util.Collection;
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

    OffsetAndMetadata held(OffsetAndMetadata offset, long firstUnread) {
        return new OffsetAndMetadata(offset.offset(), offset.leaderEpoch(), heldPrefix() + firstUnread);
    }

    /** 0 unless these very options held the offset back. Others might have found events in the same records. */
    long firstUnread(@Nullable OffsetAndMetadata committed) {
        return committed != null && committed.metadata().startsWith(heldPrefix())
                ? Long.parseLong(committed.metadata().substring(heldPrefix().length()))
                : 0;
    }

    private String heldPrefix() {
        return NAME + " options=" + options + " first-unread=";
    }
}
