package hushcount.server.ledger.state;

import hushcount.privacy.CapRule;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import java.util.List;
import java.util.function.IntBinaryOperator;

/** A day's rules, made ready for the events of batches with given fields. */
final class Book {
    final DayRules rules;
    final CapRule caps;
    final IntBinaryOperator nextKeyState;
    /** Room for the states of one event's keys. */
    final int[] keyStates;

    private final List<KeySpec> keys;
    /** For each field that estimates are grouped by, its position in the main key. */
    private final int[] groupFields;

    private List<String> fields = List.of();
    /** For each key, where its fields are in the batch; no keys if the batch lacks one. */
    private int[][] places = {};

    Book(DayRules rules) {
        this.rules = rules;
        this.caps = new CapRule(rules.calibration());
        this.nextKeyState = caps::nextKeyState;
        this.keys = rules.calibration().parameters().keys();
        this.keyStates = new int[keys.size()];
        this.groupFields = rules.calibration().parameters().estimation().by().stream()
                .mapToInt(keys.getFirst().fields()::indexOf)
                .toArray();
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

    boolean hasGroups() {
        return groupFields.length > 0;
    }

    /** Appends the values of an event's group, copied from its encoded main key. */
    void writeGroup(byte[] mainKey, int offset, ByteWriter out) {
        for (int field : groupFields) {
            int start = KeyCodec.fieldOffset(mainKey, offset, field);
            out.writeRaw(mainKey, start, KeyCodec.fieldOffset(mainKey, offset, field + 1) - start);
        }
    }
}
