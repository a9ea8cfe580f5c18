package hushcount.cli.replay;

import hushcount.cli.send.Totals;
import hushcount.formats.Minutes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Whether the input can be all of a day, which an import closes for good. An invalid record may have no readable time, so it counts
 * against the days of the valid records before and after it in its file.
 */
final class DayEvidence {
    /** A day may have one invalid record for so many valid ones. */
    private static final int VALID_PER_INVALID = 10;

    /** A small day may have so many, as long as most of its records are valid. */
    private static final int FEW = 10;

    private static final class Tally {
        long valid;
        long invalid;
    }

    private final Map<Integer, Tally> days = new HashMap<>();
    private final List<String> filesWithoutEvents = new ArrayList<>();
    private String file = "";
    private @Nullable Tally before;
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
        Tally day = days.computeIfAbsent(Minutes.day(Minutes.of(timeMillis)), _ -> new Tally());
        day.valid++;
        day.invalid += invalidInARow;
        if (before != null && !before.equals(day)) {
            before.invalid += invalidInARow;
        }
        before = day;
        invalidInARow = 0;
    }

    void endFile() {
        if (before != null) {
            before.invalid += invalidInARow;
        } else if (invalidInARow > 0) {
            filesWithoutEvents.add(file);
        }
        before = null;
        invalidInARow = 0;
    }

    /** Those that have invalid records and no valid one. They may belong to any day. */
    List<String> filesWithoutEvents() {
        return filesWithoutEvents;
    }

    /** @param kept how many of the day's valid events are to be imported */
    Optional<String> doubtAbout(int day, long kept) {
        Tally tally = days.getOrDefault(day, new Tally());
        if (kept == 0) {
            return Optional.of("has no valid event");
        }
        boolean isSound = tally.invalid < tally.valid && tally.invalid <= Math.max(FEW, tally.valid / VALID_PER_INVALID);
        return isSound
                ? Optional.empty()
                : Optional.of("has %s invalid records among or beside its %s events"
                        .formatted(Totals.grouped(tally.invalid), Totals.grouped(tally.valid)));
    }
}
