package hushcount.cli.replay;

import hushcount.cli.api.Failure;
import hushcount.server.config.Minutes;
import java.time.LocalDate;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The whole UTC days that a replay runs or writes. To start at the first event would give away that event's time. */
record Days(int first, int last) {
    private static final int LONGEST_GAP = 7;

    /** A bound that is null is taken from the events, which are in order. */
    static Days of(List<Spool.Minute> minutes, @Nullable LocalDate from, @Nullable LocalDate to) {
        for (int next = 1; next < minutes.size() && (from == null || to == null); next++) {
            Spool.Minute before = minutes.get(next - 1);
            Spool.Minute after = minutes.get(next);
            if (Minutes.day(after.number) - Minutes.day(before.number) > LONGEST_GAP + 1) {
                throw new Failure(("there is no event between %s (%s) and %s (%s), so one of these times may be wrong."
                                + " Name the days to replay with --from and --to.")
                        .formatted(
                                Minutes.format(before.number),
                                before.example,
                                Minutes.format(after.number),
                                after.example));
            }
        }
        return new Days(
                from == null ? Minutes.day(minutes.getFirst().number) : (int) from.toEpochDay(),
                to == null ? Minutes.day(minutes.getLast().number) : (int) to.toEpochDay());
    }

    /** From the first of these days that is wanted to the last one, if any is. */
    Optional<Days> trimmedTo(IntPredicate wanted) {
        IntSummaryStatistics kept =
                IntStream.rangeClosed(first, last).filter(wanted).summaryStatistics();
        return kept.getCount() == 0 ? Optional.empty() : Optional.of(new Days(kept.getMin(), kept.getMax()));
    }

    int lastMinute() {
        return Minutes.lastOf(last);
    }

    int firstMinute() {
        return Minutes.firstOf(first);
    }

    int minutes() {
        return (last - first + 1) * Minutes.PER_DAY;
    }

    @Override
    public String toString() {
        return Minutes.formatDay(first) + (last == first ? "" : " to " + Minutes.formatDay(last));
    }
}
