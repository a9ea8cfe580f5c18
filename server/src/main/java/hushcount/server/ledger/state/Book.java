package hushcount.server.ledger.state;

import hushcount.privacy.CapRule;
import hushcount.privacy.KeySpec;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import java.util.List;

/** A day's rules, made ready for the events of batches with given fields. */
final class Book {
    final DayRules rules;
    final CapRule caps;
    /** Room for the states of one event's keys. */
    final int[] keyStates;

    private final List<KeySpec> keys;
    private List<String> fields = List.of();
    /** For each key, where its fields are in the batch; no keys if the batch lacks one. */
    private int[][] places = {};

    Book(DayRules rules) {
        this.rules = rules;
        this.caps = new CapRule(rules.calibration());
        this.keys = rules.calibration().parameters().keys();
        this.keyStates = new int[keys.size()];
    }

    void turnTo(EventBatch batch) {
        if (!batch.fields().equals(fields)) {
            fields = batch.fields();
            places = keys.stream()
                    .filter(_ ->
                            fields.containsAll(rules.calibration().parameters().fields()))
                    .map(key -> key.fields().stream().mapToInt(fields::indexOf).toArray())
                    .toArray(int[][]::new);
        }
    }

    boolean hasAllFields() {
        return places.length > 0;
    }

    /** A batch holds each value as {@code KeyCodec} encodes it, so a key is put together from copies. */
    void writeKey(int keyIndex, EventBatch.Cursor event, ByteWriter out) {
        out.writeByte(keyIndex);
        for (int field : places[keyIndex]) {
            out.writeRaw(event.array(), event.encodedOffset(field), event.encodedLength(field));
        }
    }
}
