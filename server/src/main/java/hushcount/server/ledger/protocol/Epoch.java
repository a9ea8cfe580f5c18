package hushcount.server.ledger.protocol;

import hushcount.server.ledger.state.Fence;
import hushcount.server.ledger.state.Outflow;
import hushcount.server.ledger.state.Standing;
import hushcount.wire.Stamp;
import hushcount.wire.Verdicts;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A leader's unbroken sequence of entries, and the small state that runs ahead of the log with them. It begins from the commit
 * of its own opening. Every change goes into an entry, and every answer waits for the last entry that was made before it.
 */
final class Epoch {
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Encoded(Position position, byte[] bytes) {}

    private record Answer(Position awaited, Request.Reply reply, List<Verdicts> verdicts, long judgedMillis) {}

    private final Host host;
    private final Limits limits;
    private final Recent recent;
    private final Fence fence;

    private final Deque<Encoded> proposed = new ArrayDeque<>();
    private final Deque<Encoded> heldBack = new ArrayDeque<>();
    private final Deque<Answer> answers = new ArrayDeque<>();

    private final Draft.Buffers buffers = new Draft.Buffers();
    private Standing standing;
    private Position last;
    private @Nullable Draft draft;

    Epoch(Host host, Limits limits, Recent recent, Commit opening) {
        this.host = host;
        this.limits = limits;
        this.recent = recent;
        this.fence = Objects.requireNonNull(opening.fence);
        this.standing = opening.standing;
        this.last = opening.position;
    }

    Standing standing() {
        return standing;
    }

    /** That of the newest entry, which may still be a draft. */
    Position last() {
        return last;
    }

    /** Begins the next entry with this step. */
    Draft advance(Advance advance) {
        flush();
        standing = advance.from(standing);
        last = last.next();
        draft = new Draft(
                last,
                advance,
                standing.openMinute(),
                Math.min(Outflow.MOST_FUTURE_BYTES, host.allowanceAhead()) - recent.bytesAhead(),
                buffers);
        return draft;
    }

    /** The entry that takes the next change. A full one is proposed first. */
    Draft draft() {
        return draft != null && draft.bytes() < limits.entryBytes() ? draft : advance(Advance.none(0));
    }

    /** Whether a batch may be judged. If so, its producer's lower try numbers are shut out from now on. */
    boolean admit(Stamp stamp) {
        draft().add(stamp);
        return fence.admit(stamp);
    }

    /** Gives the verdicts once an entry that is proposed after this call has been applied. */
    void answerWhenCommitted(Request.Reply reply, List<Verdicts> verdicts) {
        Position awaited = (draft != null ? draft : draft()).position;
        answers.add(new Answer(awaited, reply, verdicts, standing.timeMillis()));
    }

    /** Proposes the draft, if there is one. */
    void flush() {
        if (draft != null) {
            heldBack.add(new Encoded(draft.position, draft.finish(recent)));
            host.heldBack(heldBack.getLast().bytes.length);
            draft = null;
            proposeWhatFits();
        }
    }

    /** Whether entries wait for room in the log, so that judging more would only lengthen their queue. */
    boolean isBackedUp() {
        return !heldBack.isEmpty();
    }

    /** A batch's size does not bound its entries: with rollups from the catalogue, one event can make over 20 KB of rows. */
    boolean endangersHeap() {
        return isBackedUp() && host.holdsBackTooMuch();
    }

    /** This epoch's entries are applied up to that one. */
    void committed(Position position) {
        proposed.removeIf(entry -> !entry.position.isAfter(position));
        proposeWhatFits();
        while (!answers.isEmpty() && !answers.getFirst().awaited.isAfter(position)) {
            Answer answer = answers.removeFirst();
            answer.reply.committed(answer.verdicts, answer.judgedMillis);
        }
    }

    void fail() {
        heldBack.forEach(entry -> host.heldBack(-entry.bytes.length));
        heldBack.clear();
        answers.forEach(answer -> answer.reply.failed());
        answers.clear();
    }

    /** A proposal that the log refused would end the epoch, so entries wait here while its queue may be full. */
    private void proposeWhatFits() {
        while (!heldBack.isEmpty()
                && proposed.stream().mapToLong(entry -> entry.bytes.length).sum() < limits.proposedBytes()) {
            Encoded next = heldBack.removeFirst();
            host.heldBack(-next.bytes.length);
            proposed.add(next);
            host.propose(next.position, next.bytes);
        }
    }
}
