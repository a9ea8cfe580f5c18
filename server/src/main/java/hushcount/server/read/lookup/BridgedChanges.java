package hushcount.server.read.lookup;

import hushcount.server.read.figure.Changes;
import hushcount.server.read.figure.Figure;
import hushcount.server.read.figure.Reading;
import hushcount.server.read.figure.SteadyLookUp;
import hushcount.server.read.figure.WatchLosses;
import hushcount.server.read.keys.Bridge;
import hushcount.server.read.keys.KeyListBody;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Stop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The changes of some keys at a stop that needs a {@link Bridge}. Keys are given by their positions. */
final class BridgedChanges {
    /** Beside its bytes: its array, and its places in a list and a map. */
    private static final int BYTES_PER_PART = 124;

    private static final int BYTES_PER_KEY = 24;

    private final Stop stop;
    private final Room room;
    private final int[][] partsByKey;
    private final List<byte[]> distinct = new ArrayList<>();
    private final Readings parts;
    private final Bridge bridge;
    private final boolean partsOverlap;
    private long listBytes;

    BridgedChanges(SteadyLookUp lookUp, Room room, Stop stop, Release shown, List<byte[]> keys, Bridge bridge) {
        this.stop = stop;
        this.room = room;
        this.bridge = bridge;
        reserve((long) keys.size() * BYTES_PER_KEY);
        Map<ByteBuffer, Integer> positions = new HashMap<>();
        partsByKey = keys.stream()
                .map(key -> bridge.partsOf(key)
                        .mapToInt(part -> {
                            reserve(Integer.BYTES);
                            return positions.computeIfAbsent(ByteBuffer.wrap(part), _ -> append(part));
                        })
                        .toArray())
                .toArray(int[][]::new);
        parts = new Readings(lookUp, room, List.of(stop), shown, distinct, false);
        partsOverlap = bridge.overlap(distinct, room);
    }

    private int append(byte[] part) {
        KeyListBody.requireRoom(distinct.size() + 1);
        reserve((long) BYTES_PER_PART + part.length);
        distinct.add(part);
        return distinct.size() - 1;
    }

    private void reserve(long bytes) {
        room.reserve(bytes);
        listBytes += bytes;
    }

    /** What it has reserved. */
    long heapBytes() {
        return listBytes + parts.heapBytes();
    }

    /**
     * A key's reading with its change. One that the catalogue lacks has none, and is ranked by its last day. Nor has one with hidden
     * parts, since a key's row cannot say that it leaves some out.
     */
    Reading complete(int key, Reading total) {
        Changes changes = of(IntStream.of(key));
        boolean unknown = partsByKey[key].length == 0;
        Figure count = total.total();
        return new Reading(
                total.key(),
                total.minute(),
                total.listed(),
                total.unconfirmed(),
                count,
                changes.leavesOutKeys() ? null : changes.figure(),
                unknown && count != null ? count.count().count() : changes.rise(),
                changes.anyShown() || (unknown && count != null),
                changes.delayed(),
                new WatchLosses.Loss(total.watchLoss().ofTotal(), changes.lacksBacklog()),
                stop.coverage());
    }

    /** A track that two of the keys share counts once. There is no figure if it is in parts that cannot be merged. */
    Changes of(IntStream keys) {
        Changes changes = new Changes(stop);
        int[] chosen = keys.toArray();
        partsOf(chosen).forEach(part -> changes.add(parts.at(0, part)));
        if (Arrays.stream(chosen).anyMatch(key -> partsByKey[key].length == 0)
                || changes.isEmpty()
                || (partsOverlap
                        && bridge.overlap(
                                partsOf(chosen).mapToObj(distinct::get).toList(), room))) {
            changes.addUnknown();
        }
        return changes;
    }

    private IntStream partsOf(int[] keys) {
        return Arrays.stream(keys)
                .flatMap(key -> Arrays.stream(partsByKey[key]))
                .sorted()
                .distinct();
    }
}
