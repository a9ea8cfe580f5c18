package hushcount.cli.send;

import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * How far one partition may be committed. Of the offsets that are accounted for, the first ones are <i>settled</i>, and the rest
 * are <i>held</i>: options that have yet to find an event passed over them, so other options are still owed them.
 *
 * <ul>
 *   <li>{@link #pass} settles offsets, or holds them if they are in doubt or come after held ones.
 *   <li>{@link #release} settles the held ones. Nothing else does.
 *   <li>{@link #rewind} takes offsets back that the log no longer has.
 * </ul>
 */
final class Cursor {
    private final Mark mark;
    /** Null while it is still the group's offset, and nobody has looked that up. */
    private @Nullable OffsetAndMetadata settled;

    private @Nullable OffsetAndMetadata held;
    /** How far an earlier run with the same options had read. */
    private long readEarlier;

    private boolean isUncommitted;

    Cursor(Mark mark) {
        this.mark = mark;
    }

    void pass(OffsetAndMetadata next, boolean isInDoubt) {
        if (isInDoubt || isHeld()) {
            held = next;
        } else {
            settled = next;
        }
        isUncommitted = true;
    }

    void release() {
        if (held != null) {
            settled = held;
            held = null;
            isUncommitted = true;
        }
    }

    void rewind(long end) {
        settled = settled == null ? null : atMost(settled, end);
        held = held == null ? null : atMost(held, end);
        readEarlier = Math.min(readEarlier, end);
        isUncommitted = true;
    }

    static OffsetAndMetadata atMost(OffsetAndMetadata offset, long end) {
        return offset.offset() <= end ? offset : new OffsetAndMetadata(end);
    }

    boolean isHeld() {
        return held != null;
    }

    boolean isUncommitted() {
        return isUncommitted;
    }

    boolean lacksStart() {
        return isUncommitted && settled == null;
    }

    /** Takes the group's offset, unless it has moved on from there. */
    void startAt(@Nullable OffsetAndMetadata committed) {
        if (settled == null) {
            settled = committed;
            readEarlier = mark.firstUnread(committed);
        }
    }

    /** Nothing if the group has lost its offset and none is settled, as any would pass over the held records. */
    Optional<OffsetAndMetadata> toCommit() {
        if (!isUncommitted || settled == null) {
            return Optional.empty();
        }
        return Optional.of(
                held == null ? Mark.plain(settled) : mark.held(settled, Math.max(held.offset(), readEarlier)));
    }

    void noteCommitted() {
        isUncommitted = false;
    }
}
