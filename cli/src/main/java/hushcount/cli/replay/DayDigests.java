package hushcount.cli.replay;

import hushcount.cli.send.Row;
import hushcount.formats.Minutes;
import hushcount.server.identity.Genesis;
import hushcount.wire.SipHash;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;

/** Tells whether a day's events are those that were imported before, whatever their order and their files' format. */
final class DayDigests {
    private final Genesis.HashKey key;
    private final Map<Integer, long[]> sums = new HashMap<>();

    DayDigests(Genesis.HashKey key) {
        this.key = key;
    }

    void add(Row row) {
        long hash = row.timeMillis();
        for (int column = 0; column < row.columns(); column++) {
            hash = SipHash.hash64(key.k0() ^ hash, key.k1(), row.array(column), row.offset(column), row.length(column));
        }
        sums.computeIfAbsent(Minutes.day(Minutes.of(row.timeMillis())), _ -> new long[1])[0] += hash;
    }

    String of(int day) {
        return HexFormat.of().toHexDigits(sums.getOrDefault(day, new long[1])[0]);
    }
}
