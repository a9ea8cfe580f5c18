package hushcount.server.read;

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
    private final Readings parts;
    private long listBytes;

    BridgedChanges(SteadyLookUp lookUp, Room room, Stop stop, Release shown, List<byte[]> keys, Bridge bridge) {
        this.stop = stop;
        this.room = room;
        reserve((long) keys.size() * BYTES_PER_KEY);
        List<byte[]> distinct = new ArrayList<>();
        Map<ByteBuffer, Integer> positions = new HashMap<>();
        partsByKey = keys.stream()
                .map(key -> bridge.partsOf(key)
                        .mapToInt(part -> {
                            reserve(Integer.BYTES);
                            return positions.computeIfAbsent(ByteBuffer.wrap(part), _ -> append(part, distinct));
                        })
                        .toArray())
                .toArray(int[][]::new);
        parts = new Readings(lookUp, room, List.of(stop), shown, distinct, false);
    }

    private int append(byte[] part, List<byte[]> distinct) {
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

    /** A key's reading with its change. One that the catalogue lacks has none, and is ranked by its last day. */
    Reading complete(int key, Reading total) {
        Changes changes = of(IntStream.of(key));
        boolean unknown = partsByKey[key].length == 0;
        Figure count = total.total();
        return new Reading(
                total.key(),
                total.minute(),
                total.listed(),
                count,
                changes.figure(),
                unknown && count != null ? count.count().count() : changes.rise(),
                stop.coverage());
    }

    /** A track that two of the keys share counts once. */
    Changes of(IntStream keys) {
        Changes changes = new Changes(stop);
        int[] chosen = keys.toArray();
        Arrays.stream(chosen)
                .flatMap(key -> Arrays.stream(partsByKey[key]))
                .sorted()
                .distinct()
                .forEach(part -> changes.add(parts.at(0, part)));
        if (Arrays.stream(chosen).anyMatch(key -> partsByKey[key].length == 0) || changes.isEmpty()) {
            changes.addUnknown();
        }
        return changes;
    }
}
