package hushcount.server.read.figure;

import hushcount.privacy.Tallies;
import hushcount.privacy.estimate.DelayedEvents;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Stop;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * For some keys at some stops: whether many delayed events moved into the stop's period or out of it. A key has the mark of
 * its group, such as its region, and a key without one is marked if everyone or any group is. Stops and keys are given by their positions.
 *
 * <p>A read may have as many groups as keys, so they are taken in runs of a bounded heap.
 */
public final class DelayMarks {
    private final int stops;
    private final Release shown;
    private final int keys;
    private final GroupDelays delays;
    /** By stop, and then by key. */
    private final BitSet delayed = new BitSet(0);

    /**
     * Reads all that it needs, and leaves it to the caller to finish the look-up.
     *
     * @param shown a release whose day gives the keys their encoding and their groups
     */
    public DelayMarks(SteadyLookUp lookUp, Room room, List<Stop> stops, Release shown, List<byte[]> keys) {
        this.stops = stops.size();
        this.shown = shown;
        this.keys = keys.size();
        delays = new GroupDelays(lookUp, room, stops, shown);
        if (delays.areMeasured() && !keys.isEmpty()) {
            long orderBytes = (long) Long.BYTES * keys.size();
            room.reserve(orderBytes);
            markInRuns(keys);
            room.reuse(orderBytes);
        }
    }

    public boolean isDelayed(int stop, int key) {
        return delayed.get(stop * keys + key);
    }

    private void markInRuns(List<byte[]> encoded) {
        // In the order of their groups' hashes, a group's keys fall into one run, so the group is read once.
        long[] order = IntStream.range(0, keys)
                .mapToLong(key -> (long) groupOf(encoded.get(key)).hashCode() << Integer.SIZE | key)
                .sorted()
                .toArray();
        for (int from = 0, to = 0; from < keys; from = to) {
            Map<List<String>, Integer> groups = new LinkedHashMap<>(Map.of(GroupDelays.EVERYONE, 0));
            IntStream.Builder groupsOfKeys = IntStream.builder();
            for (long bytes = 0; to < keys && bytes < GroupDelays.MOST_RUN_BYTES; to++) {
                List<String> group = groupOf(encoded.get((int) order[to]));
                if (groups.putIfAbsent(group, groups.size()) == null) {
                    bytes += delays.heapBytesOf(group);
                }
                groupsOfKeys.add(Objects.requireNonNull(groups.get(group)));
            }
            int[] groupOfKey = groupsOfKeys.build().toArray();
            BitSet ofGroups = markGroups(
                    List.copyOf(groups.keySet()), IntStream.of(groupOfKey).anyMatch(group -> group == 0));
            for (int stop = 0; stop < stops; stop++) {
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
    private BitSet markGroups(List<List<String>> groups, boolean hasKeysOfEveryone) {
        BitSet marks = new BitSet();
        BitSet inDoubt = new BitSet();
        delays.read(groups, (stop, byGroup) -> {
            DelayedEvents everyones = byGroup.getFirst();
            for (int group = 0; group < groups.size(); group++) {
                marks.set(
                        stop * groups.size() + group,
                        group < byGroup.size() ? byGroup.get(group).areManyBeside(everyones) : everyones.areMany());
            }
            inDoubt.set(stop, hasKeysOfEveryone && !everyones.areMany() && everyones.mayBeManyOfAGroup());
        });
        delays.whereAnyGroup(inDoubt, DelayedEvents::areMany).stream().forEach(stop -> marks.set(stop * groups.size()));
        return marks;
    }
}
