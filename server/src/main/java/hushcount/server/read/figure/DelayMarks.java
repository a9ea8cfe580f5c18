package hushcount.server.read.figure;

import hushcount.privacy.Tallies;
import hushcount.privacy.estimate.DelayedEvents;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Stop;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For some keys at some stops: whether many delayed events moved into the stop's period or out of it. A key has the mark of
 * its group, such as its region. Stops and keys are given by their positions.
 *
 * <p>A read may have as many groups as keys, so they are taken in runs of a bounded heap.
 */
public final class DelayMarks {
    private static final List<String> EVERYONE = List.of();

    /** For one day's look-up of one run of groups. */
    private static final long MOST_RUN_BYTES = 1 << 20;

    private static final int DAYS_AT_ONCE = 4;

    private final SteadyLookUp lookUp;
    private final List<Stop> stops;
    private final Release shown;
    private final int keys;
    private final List<DayDelays> days;
    /** By stop, and then by key. */
    private final BitSet delayed = new BitSet(0);

    /**
     * Reads all that it needs, and leaves it to the caller to finish the look-up.
     *
     * @param shown a release whose day gives the keys their encoding and their groups
     */
    public DelayMarks(SteadyLookUp lookUp, Room room, List<Stop> stops, Release shown, List<byte[]> keys) {
        this.lookUp = lookUp;
        this.stops = stops;
        this.shown = shown;
        this.keys = keys.size();
        days = DayDelays.of(stops);
        if (!days.isEmpty() && !keys.isEmpty()) {
            long orderBytes = (long) Long.BYTES * keys.size();
            room.reserve(orderBytes);
            markInRuns(room, keys);
            room.reuse(orderBytes);
        }
    }

    public boolean isDelayed(int stop, int key) {
        return delayed.get(stop * keys + key);
    }

    private void markInRuns(Room room, List<byte[]> encoded) {
        // In the order of their groups' hashes, a group's keys fall into one run, so the group is read once.
        long[] order = IntStream.range(0, keys)
                .mapToLong(key -> (long) groupOf(encoded.get(key)).hashCode() << Integer.SIZE | key)
                .sorted()
                .toArray();
        int mostValues = days.stream().mapToInt(DayDelays::valuesPerGroup).max().orElseThrow();
        for (int from = 0, to = 0; from < keys; from = to) {
            Map<List<String>, Integer> groups = new LinkedHashMap<>(Map.of(EVERYONE, 0));
            IntStream.Builder groupsOfKeys = IntStream.builder();
            long bytes = 0;
            for (; to < keys && bytes < MOST_RUN_BYTES; to++) {
                List<String> group = groupOf(encoded.get((int) order[to]));
                if (groups.putIfAbsent(group, groups.size()) == null) {
                    bytes += DayDelays.heapBytesOf(group, mostValues);
                }
                groupsOfKeys.add(Objects.requireNonNull(groups.get(group)));
            }
            long runBytes = (bytes + DayDelays.heapBytesOf(EVERYONE, mostValues)) * Math.min(days.size(), DAYS_AT_ONCE);
            room.reserve(runBytes);
            BitSet ofGroups = markGroups(List.copyOf(groups.keySet()));
            room.reuse(runBytes);
            int[] groupOfKey = groupsOfKeys.build().toArray();
            for (int stop = 0; stop < stops.size(); stop++) {
                for (int at = from; at < to; at++) {
                    if (ofGroups.get(stop * groups.size() + groupOfKey[at - from])) {
                        delayed.set(stop * keys + (int) order[at]);
                    }
                }
            }
        }
    }

    private List<String> groupOf(byte[] key) {
        return Tallies.groupOf(shown.parameters(), key);
    }

    /** By stop, and then by group. The first group is everyone. */
    private BitSet markGroups(List<List<String>> groups) {
        BitSet marks = new BitSet();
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
                        decide(soFar, marks, stop * groups.size(), groups.size());
                    }
                }
            }
        }
        return marks;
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

    private static void decide(List<DelayedEvents> byGroup, BitSet marks, int first, int groups) {
        DelayedEvents everyones = byGroup.getFirst();
        for (int group = 0; group < groups; group++) {
            marks.set(
                    first + group,
                    group < byGroup.size() ? byGroup.get(group).areManyBeside(everyones) : everyones.areMany());
        }
    }
}
