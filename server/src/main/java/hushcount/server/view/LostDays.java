package hushcount.server.view;

import hushcount.formats.Minutes;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Days that a rollback or a shorter retention may have taken, and that a backup may hold. Until the operator gives them up, no reader is told that
 * one of their minutes has no release, since a restore could contradict that.
 *
 * @param end the first day after them
 */
public record LostDays(int first, int end) {
    public static final LostDays NONE = new LostDays(0, 0);

    public static LostDays between(int first, int end) {
        return first < end ? new LostDays(first, end) : NONE;
    }

    public boolean contains(int day) {
        return first <= day && day < end;
    }

    public LostDays and(LostDays others) {
        if (equals(NONE) || others.equals(NONE)) {
            return equals(NONE) ? others : this;
        }
        return new LostDays(Math.min(first, others.first), Math.max(end, others.end));
    }

    /** The newest of them that still has minutes of which readers get no answer. */
    public Optional<Integer> newestInDoubt(View view) {
        int oldest = Math.max(first, Minutes.day(view.firstPossibleMinute()));
        return IntStream.iterate(end - 1, day -> day >= oldest, day -> day - 1)
                .filter(day -> IntStream.of(Minutes.firstOf(day), Minutes.lastOf(day))
                        .anyMatch(minute -> view.standing(minute) == View.Unreadable.UNKNOWN))
                .boxed()
                .findFirst();
    }
}
