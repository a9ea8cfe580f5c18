package hushcount.server.read;

import hushcount.privacy.KeyCodec;
import hushcount.server.catalogue.Catalogue;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds out whether a key of a rollup such as {@code ["artist", "region"]} shares an item with another key of a request. */
final class Overlaps {
    private final DayKeys day;
    private final Bridge bridge;
    private final Set<ByteBuffer> keys;
    private int parts;

    Overlaps(DayKeys day, Naming naming, Catalogue catalogue, Set<ByteBuffer> keys) {
        this.day = day;
        this.keys = keys;
        bridge = new Bridge(naming, day, catalogue);
    }

    /** Keys of one rollup never do, since each event has one value. */
    boolean existAmong(Set<Integer> keyIndexes) {
        List<Integer> rollups = keyIndexes.stream()
                .filter(index -> bridge.carries(index) && day.has(bridge.itemFieldsOf(index)))
                .sorted()
                .toList();
        for (int rollup : rollups) {
            Set<String> itemFields = bridge.itemFieldsOf(rollup);
            Stream<Integer> others = rollups.stream()
                    .filter(other ->
                            other < rollup && bridge.itemFieldsOf(other).equals(itemFields));
            if (Stream.concat(Stream.of(day.keyIndex(itemFields)), others)
                    .anyMatch(other -> keyIndexes.contains(other) && share(other, rollup))) {
                return true;
            }
        }
        return false;
    }

    private boolean share(int keyIndex, int rollup) {
        return keys.stream()
                .map(ByteBuffer::array)
                .filter(key -> KeyCodec.keyIndex(key, 0) == keyIndex)
                .flatMap(bridge::partsOf)
                .anyMatch(part -> {
                    // Each key of a rollup may stand for much of the catalogue.
                    if (bridge.carries(keyIndex)) {
                        KeyListBody.requireRoom(++parts);
                    }
                    return bridge.wholesOf(day.decode(part), rollup)
                            .map(ByteBuffer::wrap)
                            .anyMatch(keys::contains);
                });
    }
}
