package hushcount.server.ledger.protocol;

import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.slot.Slot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Bridges the gap between the files and the open slots. A look-up or an opening reads the files as of some {@link Commit}. By
 * the time it ends, more entries have been judged or committed. This class keeps their effects for as long as any commit that
 * lacks them is in use.
 */
final class Recent {
    /** One entry's effects for one day. */
    private record Part(Position position, int day, Effects effects, IdIndex index, long bytesAhead) {}

    /** Oldest first. The last is the newest, and is in use until another follows. */
    private final Deque<Commit> commits = new ArrayDeque<>();

    private final List<Part> parts = new ArrayList<>();

    Recent(Commit first) {
        commits.add(first);
    }

    Commit newest() {
        return commits.getLast();
    }

    void committed(Commit commit) {
        newest().release();
        commits.add(commit);
        trim();
    }

    /** @param bytesAhead what the rows of these effects take of the room for later minutes */
    void add(Position position, int day, Effects effects, IdIndex index, long bytesAhead) {
        parts.add(new Part(position, day, effects, index, bytesAhead));
    }

    /** The id's mark among the effects that the commit lacks. */
    int markAfter(Commit commit, int day, long listenerHash, int listenerTag, long id) {
        int mark = Effects.NO_MARK;
        for (int at = parts.size() - 1; at >= 0 && parts.get(at).position.isAfter(commit.position); at--) {
            Part part = parts.get(at);
            if (part.day == day) {
                mark = IdIndex.better(mark, part.index.markOf(part.effects, listenerHash, listenerTag, id));
            }
        }
        return mark;
    }

    /** Brings a slot that was opened from the commit up to date. */
    void replayAfter(Commit commit, int day, Slot slot) {
        for (Part part : parts) {
            if (part.day == day && part.position.isAfter(commit.position)) {
                slot.replay(part.effects);
            }
        }
    }

    /** Of the effects that are kept for as long as the commit is in use. */
    long bytesAfter(Commit commit) {
        return parts.stream()
                .filter(part -> part.position.isAfter(commit.position))
                .mapToLong(part -> part.effects.length())
                .sum();
    }

    /** What the rows of later minutes will take once all that is judged has been applied. */
    long bytesAhead() {
        Commit newest = newest();
        return newest.bytesAhead
                + parts.stream()
                        .filter(part -> part.position.isAfter(newest.position))
                        .mapToLong(Part::bytesAhead)
                        .sum();
    }

    void dropUncommitted() {
        parts.removeIf(part -> part.position.isAfter(newest().position));
    }

    void trim() {
        commits.removeIf(commit -> !commit.isInUse());
        parts.removeIf(part -> commits.isEmpty() || !part.position.isAfter(commits.getFirst().position));
    }
}
