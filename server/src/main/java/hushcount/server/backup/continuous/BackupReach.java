package hushcount.server.backup.continuous;

import hushcount.server.settings.StoreAddress;
import hushcount.server.view.Day;
import hushcount.server.view.Schedule;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How far a restore from one store would get, from what the {@link Chore}s have seen there. They run apart, so in a new store the
 * newest release may arrive long before the older days. For any thread.
 */
final class BackupReach {
    /** What a restore needs beside the days. */
    enum Part {
        SETTINGS,
        CATALOGUE
    }

    private final Map<String, Checkpoint> wholeByDayName = new HashMap<>();
    private final Map<Part, Integer> minuteByPart = new EnumMap<>(Part.class);
    private @Nullable StoreAddress store;
    private long storeSinceVersion;

    synchronized void noteWhole(Round round, Checkpoint checkpoint) {
        if (turnTo(round)) {
            wholeByDayName
                    .values()
                    .removeIf(old -> old.day() < round.view().schedule().firstStoredDay());
            wholeByDayName.merge(checkpoint.dayName(), checkpoint, BinaryOperator.maxBy(Checkpoint::compareTo));
        }
    }

    synchronized void noteIncomplete(Round round, Checkpoint checkpoint) {
        if (turnTo(round)) {
            wholeByDayName.remove(checkpoint.dayName(), checkpoint);
        }
    }

    /** The store has the part as it was in the round's view, or newer. */
    synchronized void noteStored(Round round, Part part) {
        if (turnTo(round)) {
            minuteByPart.put(part, round.view().progress().nextMinute() - 1);
        }
    }

    synchronized boolean hasSeenWhole(Round round, Checkpoint checkpoint) {
        Checkpoint seen = wholeByDayName.get(checkpoint.dayName());
        return round.settings().address().equals(store) && seen != null && seen.compareTo(checkpoint) >= 0;
    }

    /** The newest minute up to which that store has every release that the cluster retains, and all else that a restore needs. */
    synchronized Optional<Integer> minuteIn(StoreAddress asked, Schedule schedule) {
        return asked.equals(store) && minuteByPart.size() == Part.values().length
                ? endOfWholeDays(schedule)
                        .map(end -> minuteByPart.values().stream().reduce(end, Math::min))
                : Optional.empty();
    }

    private Optional<Integer> endOfWholeDays(Schedule schedule) {
        Integer end = null;
        for (Day day : schedule.days()) {
            if (day.number() < schedule.firstRetainedDay() || day.state() == Day.State.EMPTY) {
                continue;
            }
            Checkpoint whole = wholeByDayName.get(StoredDay.nameOf(day));
            if (whole == null) {
                break;
            }
            if (day.closing() == null || whole.minute() < day.closing().minute()) {
                return Optional.of(whole.minute());
            }
            end = day.closing().minute();
        }
        return Optional.ofNullable(end);
    }

    /** Returns false for a round that began before the move to the present store. */
    private boolean turnTo(Round round) {
        if (round.view().version() < storeSinceVersion) {
            return round.settings().address().equals(store);
        }
        if (!round.settings().address().equals(store)) {
            store = round.settings().address();
            storeSinceVersion = round.view().version();
            wholeByDayName.clear();
            minuteByPart.clear();
        }
        return true;
    }
}
