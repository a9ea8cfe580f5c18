package hushcount.server.ledger.state;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.privacy.PreferredKeys;
import hushcount.privacy.Prices;
import hushcount.privacy.admission.Admission;
import hushcount.server.catalogue.PriceTables;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A day's rules, made ready for the events of batches with given fields. */
public final class CompiledDayRules {
    public final DayRules rules;
    public final Admission admission;
    final PreferredKeys.Filter preferences;

    private final List<KeySpec> keys;
    /** For each key, whether it has tallies by group. */
    private final boolean[] grouped;
    /** For each field that estimates are grouped by, its position in the main key. */
    private final int[] groupFields;

    private List<String> fields = List.of();
    /** For each key, its fields in the batch as runs of neighbours, first and last; no keys if the batch lacks one. A rollup from the catalogue has none: {@link RollupKeys} makes its keys. */
    private int[][] runs = {};

    private boolean mainKeyIsAllValues;
    private @Nullable Prices prices;

    public CompiledDayRules(DayRules rules) {
        this.rules = rules;
        this.prices = rules.calibration().prices() == null ? Prices.NONE : null;
        this.admission = new Admission(rules.calibration());
        this.preferences = rules.calibration().preferences();
        this.keys = rules.calibration().parameters().keys();
        this.grouped = new boolean[keys.size()];
        for (int key = 0; key < grouped.length; key++) {
            grouped[key] = rules.calibration().parameters().estimation().groups(keys.get(key));
        }
        this.groupFields = rules.calibration().parameters().estimation().by().stream()
                .mapToInt(keys.getFirst().fields()::indexOf)
                .toArray();
    }

    public void turnTo(EventBatch batch) {
        if (!batch.fields().equals(fields)) {
            fields = batch.fields();
            runs = keys.stream()
                    .filter(_ ->
                            fields.containsAll(rules.calibration().parameters().fields()))
                    .map(key -> runsOf(key.fields().stream()
                            .filter(_ -> key.rule().fromCatalogue().isEmpty())
                            .mapToInt(fields::indexOf)
                            .toArray()))
                    .toArray(int[][]::new);
            mainKeyIsAllValues = fields.equals(keys.getFirst().fields());
        }
    }

    private static int[] runsOf(int[] places) {
        IntStream.Builder ends = IntStream.builder();
        for (int at = 0; at < places.length; at++) {
            if (at == 0 || places[at] != places[at - 1] + 1) {
                ends.add(places[at]);
            }
            if (at == places.length - 1 || places[at + 1] != places[at] + 1) {
                ends.add(places[at]);
            }
        }
        return ends.build().toArray();
    }

    /** Null until {@link #seekPrices} has found the table that the rules name. The day's events must wait until then. */
    public @Nullable Prices prices() {
        return prices;
    }

    public void seekPrices(PriceTables tables) {
        prices = tables.pricesOf(rules.calibration()).orElse(null);
    }

    public boolean hasAllFields() {
        return runs.length > 0;
    }

    /** Whether the main key is all of an event's values, in their order. */
    boolean mainKeyIsAllValues() {
        return mainKeyIsAllValues;
    }

    /**
     * A batch holds each value as {@code KeyCodec} encodes it, so a key is put together from copies.
     *
     * @param before the place of the byte before the event's values
     */
    void writeKey(int keyIndex, byte[] batch, int before, ByteWriter out) {
        out.writeByte(keyIndex);
        int[] ends = runs[keyIndex];
        for (int run = 0; run < ends.length; run += 2) {
            int from = KeyCodec.fieldOffset(batch, before, ends[run]);
            out.writeRaw(batch, from, KeyCodec.fieldOffset(batch, from - 1, ends[run + 1] - ends[run] + 1) - from);
        }
    }

    public int keyCount() {
        return grouped.length;
    }

    boolean hasGroups(int keyIndex) {
        return grouped[keyIndex];
    }

    /** Appends the values of an event's group, copied from its encoded main key. */
    void writeGroup(byte[] mainKey, int offset, ByteWriter out) {
        for (int field : groupFields) {
            int start = KeyCodec.fieldOffset(mainKey, offset, field);
            out.writeRaw(mainKey, start, KeyCodec.fieldOffset(mainKey, offset, field + 1) - start);
        }
    }
}
