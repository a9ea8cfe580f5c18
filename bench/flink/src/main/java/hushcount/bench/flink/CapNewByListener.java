package hushcount.bench.flink;

import hushcount.privacy.Calibration;
import java.io.IOException;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;

/**
 * Also drops an event whose id its listener has had counted, as hushcount does. A listener's ids are one hash table in
 * an array, with its size in the first word. That needs no shuffle by id, and costs far less than Flink's map state.
 */
@SuppressWarnings("NullAway.Init") // Flink calls open first.
final class CapNewByListener extends CapByListener {
    private static final long serialVersionUID = 1;
    private static final int FIRST_SLOTS = 16;

    private transient ValueState<long[]> countedIds;

    CapNewByListener(Calibration calibration) {
        super(calibration);
    }

    @Override
    public void open(OpenContext context) {
        super.open(context);
        countedIds = getRuntimeContext()
                .getState(new ValueStateDescriptor<>("ids", PrimitiveArrayTypeInfo.LONG_PRIMITIVE_ARRAY_TYPE_INFO));
    }

    @Override
    public boolean filter(byte[] record) throws IOException {
        long[] ids = countedIds.value();
        if (ids == null || ids[0] > ids.length * 3L / 4) {
            ids = ids == null ? new long[1 + FIRST_SLOTS] : doubled(ids);
            countedIds.update(ids);
        }
        // Zero marks a free slot.
        long id = Records.id(record) | Long.MIN_VALUE;
        int slot = find(ids, id);
        if (ids[slot] == id || !super.filter(record)) {
            return false;
        }
        ids[slot] = id;
        ids[0]++;
        return true;
    }

    /** The id's slot, or else a free one. */
    private static int find(long[] ids, long id) {
        int mask = ids.length - 2;
        int slot = (int) id & mask;
        while (ids[1 + slot] != 0 && ids[1 + slot] != id) {
            slot = (slot + 1) & mask;
        }
        return 1 + slot;
    }

    private static long[] doubled(long[] ids) {
        long[] larger = new long[2 * ids.length - 1];
        larger[0] = ids[0];
        for (int slot = 1; slot < ids.length; slot++) {
            if (ids[slot] != 0) {
                larger[find(larger, ids[slot])] = ids[slot];
            }
        }
        return larger;
    }
}
