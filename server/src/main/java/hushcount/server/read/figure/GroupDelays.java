package hushcount.server.read.figure;

import hushcount.privacy.estimate.DelayedEvents;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Stop;
import hushcount.server.read.release.Waiting;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the delayed events of some stops' periods, of everyone and of groups such as regions. Stops are given by their positions. */
final class GroupDelays {
    static final List<String> EVERYONE = List.of();

    /** For one day's look-up of one run of groups. */
    static final long MOST_RUN_BYTES = 1 << 20;

    private static final int DAYS_AT_ONCE = 4;

    private final SteadyLookUp lookUp;
    private final Room room;
    private final List<Stop> stops;
    private final Release shown;
    private final List<DayDelays> days;
    private final int mostValues;

    /** @param shown a release whose day says what the groups are */
    GroupDelays(SteadyLookUp lookUp, Room room, List<Stop> stops, Release shown) {
        this.lookUp = lookUp;
        this.room = room;
        this.stops = stops;
        this.shown = shown;
        days = DayDelays.of(stops);
        mostValues = days.stream().mapToInt(DayDelays::valuesPerGroup).max().orElse(0);
    }

    boolean areMeasured() {
        return !days.isEmpty();
    }

    long heapBytesOf(List<String> group) {
        return DayDelays.heapBytesOf(group, mostValues);
    }

    /**
     * Tells of each stop that is measured, by group. The first group must be everyone, and is the only one left if a day has other
     * groups.
     */
    void read(List<List<String>> groups, BiConsumer<Integer, List<DelayedEvents>> byStop) {
        long bytes = groups.stream().mapToLong(this::heapBytesOf).sum() * Math.min(days.size(), DAYS_AT_ONCE);
        room.reserve(bytes);
        // By stop, while some of its days are still to come.
        Map<Integer, List<DelayedEvents>> open = new HashMap<>();
        for (List<DayDelays> batch :
                days.stream().gather(Gatherers.windowFixed(DAYS_AT_ONCE)).toList()) {
            List<DayDelays.Answer> answers = batch.stream()
                    .map(day -> day.ask(lookUp, hasShownGroups(day.release()) ? groups : List.of(EVERYONE)))
                    .toList();
            lookUp.await();
            for (int day = 0; day < batch.size(); day++) {
                for (int stop : batch.get(day).stops()) {
                    Period period = Objects.requireNonNull(stops.get(stop).period());
                    List<DelayedEvents> soFar =
                            add(open.remove(stop), answers.get(day).of(period));
                    if (period.delaysAsOf() > batch.get(day).release().minute()) {
                        open.put(stop, soFar);
                    } else {
                        byStop.accept(stop, soFar);
                    }
                }
            }
        }
        room.reuse(bytes);
    }

    /** Of some stops, those at which the events of any one group that is known to be large pass a test. */
    BitSet whereAnyGroup(BitSet candidates, Predicate<DelayedEvents> test) {
        int[] positions = candidates.stream().toArray();
        GroupDelays fewer = new GroupDelays(
                lookUp, room, IntStream.of(positions).mapToObj(stops::get).toList(), shown);
        BitSet found = new BitSet();
        for (List<List<String>> run : fewer.inRuns(fewer.largeGroups())) {
            fewer.read(run, (stop, byGroup) -> {
                if (byGroup.stream().skip(1).anyMatch(test)) {
                    found.set(positions[stop]);
                }
            });
        }
        return found;
    }

    private List<List<String>> largeGroups() {
        return days.stream()
                .map(DayDelays::release)
                .filter(day -> hasShownGroups(day)
                        && !day.parameters().estimation().by().isEmpty())
                .flatMap(day -> Waiting.awaitCounters(lookUp.largeGroupsOf(day)).stream())
                .distinct()
                .toList();
    }

    private List<List<List<String>>> inRuns(List<List<String>> groups) {
        List<List<List<String>>> runs = new ArrayList<>();
        long bytes = MOST_RUN_BYTES;
        for (List<String> group : groups) {
            if (bytes >= MOST_RUN_BYTES) {
                runs.add(new ArrayList<>(List.of(EVERYONE)));
                bytes = 0;
            }
            runs.getLast().add(group);
            bytes += heapBytesOf(group);
        }
        return runs;
    }

    /** Settings can change what a day's groups are. Its keys then go by everyone's delays. */
    private boolean hasShownGroups(Release day) {
        return day.parameters()
                .estimation()
                .by()
                .equals(shown.parameters().estimation().by());
    }

    /** By group. Only everyone is left if either has no groups. */
    private static List<DelayedEvents> add(@Nullable List<DelayedEvents> earlier, List<DelayedEvents> day) {
        if (earlier == null) {
            return day;
        }
        return IntStream.range(0, Math.min(earlier.size(), day.size()))
                .mapToObj(group -> earlier.get(group).plus(day.get(group)))
                .toList();
    }
}
