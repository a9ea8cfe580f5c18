package hushcount.cli.plan;

import hushcount.privacy.KeySpec;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;

/** Makes an event's keys in some rollups. A key is a hash, whose lowest byte is its rollup's position among them. */
record RollupKeys(List<KeySpec> rollups) {
    static int rollupOf(long key) {
        return (int) key & EventSample.GROUP_MASK;
    }

    /** @param records the event's fields by name, once with each of its track's records in the catalogue. What is unknown is empty. */
    void forEach(List<UnaryOperator<String>> records, LongConsumer action) {
        for (int position = 0; position < rollups.size(); position++) {
            long[] keys = new long[records.size()];
            for (int record = 0; record < keys.length; record++) {
                keys[record] = keyOf(position, records.get(record));
                int first = 0;
                while (keys[first] != keys[record]) {
                    first++;
                }
                // A duet has two artists, but one label.
                if (first == record && keys[record] >= 0) {
                    action.accept(keys[record]);
                }
            }
        }
    }

    /** Negative if the rollup does not count the event. */
    private long keyOf(int position, UnaryOperator<String> fields) {
        KeySpec rollup = rollups.get(position);
        long hash = 0;
        for (String field : rollup.fields()) {
            String value = fields.apply(field);
            if (value.isEmpty() || !rollup.rule().allows(field, value)) {
                return -1;
            }
            for (int i = 0; i < value.length(); i++) {
                hash = hash * 0x100_0000_01B3L + value.charAt(i);
            }
            hash = Diary.mix(hash);
        }
        return EventSample.keyOf(hash, position);
    }
}
