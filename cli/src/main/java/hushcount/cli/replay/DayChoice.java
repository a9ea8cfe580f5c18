package hushcount.cli.replay;

import java.util.Collection;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the days that a replay writes, and which of them share a cluster, from private releases alone.
 *
 * <p>Imagine that every day of the calendar is run. Each gets a new cluster, until one is shown: it lists a key, or the
 * operator named it. That cluster goes on until more than a week passes with no day shown, and its days up to the last
 * one shown are written. A day without events lists no key, so skipping those gives the same result. A stray event thus
 * neither adds a day nor ages the cluster from which later days learn their caps.
 */
final class DayChoice {
    private static final int LONGEST_GAP = 7;

    private final NavigableSet<Integer> candidates;
    private final @Nullable Integer from;
    private final @Nullable Integer to;

    /** The days of one cluster: those that it ran, and those that it writes. */
    record Stretch(Days run, Optional<Days> written) {}

    DayChoice(Collection<Integer> daysWithEvents, @Nullable Integer from, @Nullable Integer to) {
        this.from = from;
        this.to = to;
        candidates = new TreeSet<>(daysWithEvents);
        Optional.ofNullable(from).ifPresent(candidates::add);
        Optional.ofNullable(to).ifPresent(candidates::add);
    }

    /** The day on which the next cluster starts, or null after the last. */
    @Nullable
    Integer firstAfter(int day) {
        return candidates.higher(day);
    }

    boolean namesBothEnds() {
        return from != null && to != null;
    }

    /** @param listsAKey runs a day to its end. It is asked in order, and never if both ends are named. */
    Stretch stretchFrom(int first, IntPredicate listsAKey) {
        if (from != null && to != null) {
            Days all = new Days(from, to);
            return new Stretch(all, Optional.of(all));
        }
        Days written = null;
        for (Integer day = first; ; ) {
            if (listsAKey.test(day) || day.equals(from) || day.equals(to)) {
                written = new Days(first, day);
            }
            Integer next = firstAfter(day);
            if (written == null || next == null || next - written.last() > LONGEST_GAP + 1) {
                return new Stretch(new Days(first, day), Optional.ofNullable(written));
            }
            day = next;
        }
    }
}
