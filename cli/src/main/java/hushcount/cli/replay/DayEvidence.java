package hushcount.cli.replay;

import hushcount.cli.send.Totals;
import hushcount.formats.Minutes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Whether the input can be all of a day, which an import closes for good. An invalid record has no time, so it counts against the days of
 * the valid records before and after it in its file. A long run of them may hide whole days, and counts against those too.
 */
final class DayEvidence {
    /** A day may have one invalid record for so many valid ones. */
    private static final int VALID_PER_INVALID = 10;

    /** A small day may have so many, as long as most of its records are valid. */
    private static final int FEW = 10;

    /** A day that is so many times smaller than its neighbour may be only the stragglers that arrived with that one. */
    private static final int SMALLER_THAN_NEIGHBOUR = 20;

    private static final class Tally {
        long valid;
        long invalid;
    }

    private final Map<Integer, Tally> days = new HashMap<>();
    private final List<String> filesWithoutEvents = new ArrayList<>();
    private String file = "";
    private @Nullable Integer dayBefore;
    private long invalidInARow;

    void note(String source, boolean isValid, long timeMillis) {
        if (!source.equals(file)) {
            endFile();
            file = source;
        }
        if (!isValid) {
            invalidInARow++;
            return;
        }
        int day = Minutes.day(Minutes.of(timeMillis));
        tallyOf(day).valid++;
        if (invalidInARow > 0) {
            chargeRun(dayBefore != null ? dayBefore : invalidInARow > FEW ? day - 1 : day, day);
        }
        dayBefore = day;
    }

    void endFile() {
        if (dayBefore != null) {
            chargeRun(dayBefore, invalidInARow > FEW ? dayBefore + 1 : dayBefore);
        } else if (invalidInARow > 0) {
            filesWithoutEvents.add(file);
        }
        dayBefore = null;
        invalidInARow = 0;
    }

    private void chargeRun(int before, int after) {
        IntStream charged = invalidInARow > FEW && before < after
                ? IntStream.rangeClosed(before, after)
                : IntStream.of(before, after).distinct();
        charged.forEach(day -> tallyOf(day).invalid += invalidInARow);
        invalidInARow = 0;
    }

    private Tally tallyOf(int day) {
        return days.computeIfAbsent(day, _ -> new Tally());
    }

    /** Those that have invalid records and no valid one. They may belong to any day. */
    List<String> filesWithoutEvents() {
        return filesWithoutEvents;
    }

    /** @param kept how many of the day's valid events are to be imported */
    Optional<String> doubtAbout(int day, long kept) {
        Tally tally = tallyOf(day);
        if (kept == 0) {
            return Optional.of("has no valid event");
        }
        if (tally.invalid >= tally.valid || tally.invalid > Math.max(FEW, tally.valid / VALID_PER_INVALID)) {
            return Optional.of("has %s invalid records among or beside its %s events"
                    .formatted(Totals.grouped(tally.invalid), Totals.grouped(tally.valid)));
        }
        long neighbour = Math.max(tallyOf(day - 1).valid, tallyOf(day + 1).valid);
        return tally.valid * SMALLER_THAN_NEIGHBOUR < neighbour
                ? Optional.of("has only %s events, beside a day of %s"
                        .formatted(Totals.grouped(tally.valid), Totals.grouped(neighbour)))
                : Optional.empty();
    }
}
