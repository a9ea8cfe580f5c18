package hushcount.simulation;

import hushcount.server.view.Incident;
import hushcount.server.view.Schedule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Judges the marks {@code incomplete} of rows that are read again. Nobody gives orders about incidents here, so a mark may come at any
 * time, but goes only with an incident that lasted while producers caught up.
 */
final class IncompleteMarks {
    /** No shorter outage gets such an incident. */
    private static final int PASSING_MINUTES = 30;

    private record Seen(boolean isMarked, long version, List<Incident> incidents) {}

    private final Map<Object, Seen> newest = new HashMap<>();

    /**
     * What is wrong with a mark, if anything.
     *
     * @param cell the same for each reading of one mark
     * @param schedule of the view that it was read by, which may be older than the last reading's
     */
    Optional<String> judge(Object cell, boolean isMarked, Schedule schedule) {
        Seen now = new Seen(isMarked, schedule.version(), schedule.incidents());
        Seen known = newest.getOrDefault(cell, now);
        Seen earlier = known.version <= now.version ? known : now;
        Seen later = known.version <= now.version ? now : known;
        newest.put(cell, later);
        boolean isRight = earlier.incidents.equals(later.incidents)
                ? earlier.isMarked == later.isMarked
                : later.isMarked || !earlier.isMarked || hasPassed(earlier.incidents, later.incidents);
        return isRight ? Optional.empty() : Optional.of(cell + " was " + earlier + ", and then " + later);
    }

    private static boolean hasPassed(List<Incident> earlier, List<Incident> later) {
        List<Incident> gone = earlier.stream()
                .filter(old ->
                        later.stream().noneMatch(kept -> kept.spanning(old).equals(kept)))
                .toList();
        return !gone.isEmpty()
                && gone.stream().allMatch(old -> old.lastMinute() - old.firstMinute() >= PASSING_MINUTES);
    }
}
