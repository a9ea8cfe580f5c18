package hushcount.bench.flink;

import hushcount.formats.Json;
import hushcount.privacy.Calibration;
import hushcount.privacy.admission.CapRule;
import hushcount.wire.SipHash;
import java.io.IOException;
import java.util.Arrays;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichFilterFunction;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;

/**
 * Passes the events that fit hushcount's own cap rule. A listener's state is one array, changed in place, which the
 * heap backend allows: the rule's word, then for each key a 48-bit fingerprint and the rule's 16 bits. A short
 * array is filled from its start, and a long one is a hash table, so that a heavy listener costs no long search.
 */
@SuppressWarnings("NullAway.Init") // Flink calls open first.
class CapByListener extends RichFilterFunction<byte[]> {
    private static final long serialVersionUID = 1;
    private static final long KEY_STATE = 0xFFFF;
    private static final int FIRST_SIZE = 8;
    private static final int LONGEST_SEARCH = 64;

    private final byte[] calibration;
    private final int[] keyStates = new int[1];
    private transient CapRule rule;
    private transient ValueState<long[]> listeners;

    CapByListener(Calibration calibration) {
        this.calibration = Json.write(calibration);
    }

    @Override
    public void open(OpenContext context) {
        rule = new CapRule(Json.read(calibration, Calibration.class));
        listeners = getRuntimeContext()
                .getState(
                        new ValueStateDescriptor<>("listener", PrimitiveArrayTypeInfo.LONG_PRIMITIVE_ARRAY_TYPE_INFO));
    }

    @Override
    public boolean filter(byte[] record) throws IOException {
        long[] state = listeners.value();
        if (state == null) {
            state = new long[FIRST_SIZE];
            listeners.update(state);
        }
        long fingerprint = SipHash.hash64(3, 4, record, Records.KEY_OFFSET, Records.KEY_LENGTH) & ~KEY_STATE;
        int slot = find(state, fingerprint);
        keyStates[0] = slot < state.length ? (int) (state[slot] & KEY_STATE) : 0;
        int minute = CountByKey.minuteOfDay(System.currentTimeMillis());
        if (rule.fit(state[0], keyStates, minute) != CapRule.Fit.FITS) {
            Meters.CAPPED.increment();
            return false;
        }
        while (slot == state.length || slot - home(state, fingerprint) >= LONGEST_SEARCH) {
            state = doubled(state);
            listeners.update(state);
            slot = find(state, fingerprint);
        }
        state[0] = rule.charge(state[0], keyStates, minute);
        state[slot] = fingerprint | rule.nextKeyState(keyStates[0], minute);
        return true;
    }

    /** The key's slot, else a free one, else the array's length. */
    private static int find(long[] state, long fingerprint) {
        int slot = home(state, fingerprint);
        while (slot < state.length && state[slot] != 0 && (state[slot] & ~KEY_STATE) != fingerprint) {
            slot++;
        }
        return slot;
    }

    private static int home(long[] state, long fingerprint) {
        return 1 + (int) Math.unsignedMultiplyHigh(fingerprint, Math.max(0, state.length - LONGEST_SEARCH));
    }

    private static long[] doubled(long[] state) {
        if (state.length < LONGEST_SEARCH) {
            return Arrays.copyOf(state, 2 * state.length);
        }
        long[] larger = new long[2 * state.length];
        larger[0] = state[0];
        for (int slot = 1; slot < state.length; slot++) {
            if (state[slot] != 0) {
                larger[find(larger, state[slot] & ~KEY_STATE)] = state[slot];
            }
        }
        return larger;
    }
}
