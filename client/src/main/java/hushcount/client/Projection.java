package hushcount.client;

import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import hushcount.wire.EventRules.TextFault;
import hushcount.wire.Varint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Picks from an {@link EventRun}'s fields those that the cluster needs. A bad value matters only if it is picked, so until
 * then a run holds its fault in its place, as one byte that no UTF-8 text has.
 */
final class Projection {
    private static final List<TextFault> FAULTS = List.of(TextFault.values());

    private final List<String> needed;
    private final int[] picks;

    Projection(List<String> given, List<String> needed) {
        this.needed = needed;
        picks = needed.stream().mapToInt(given::indexOf).toArray();
    }

    static void writeBadValue(TextFault fault, ByteWriter values) {
        values.writeVarint(1).writeByte(~FAULTS.indexOf(fault));
    }

    /** Why the event is invalid, if it is. */
    @Nullable
    String problem(EventBatch.Cursor event) {
        for (int field = 0; field < picks.length; field++) {
            if (picks[field] < 0) {
                return TextFault.MISSING.reason(needed.get(field));
            }
            byte first = event.array()[event.valueOffset(picks[field])];
            if (first < 0 && event.valueLength(picks[field]) == 1) {
                return FAULTS.get(~first).reason(needed.get(field));
            }
        }
        return null;
    }

    EventBatch of(EventBatch events) {
        EventBatch.Writer picked = new EventBatch.Writer(needed, events.size());
        for (EventBatch.Cursor event = events.cursor(); event.next(); ) {
            picked.add(event.listenerHash(), event.listenerTag(), event.fingerprint(), event.timeMillis());
            for (int pick : picks) {
                int prefix = Varint.size(event.valueLength(pick));
                picked.encodedValues(event.array(), event.valueOffset(pick) - prefix, prefix + event.valueLength(pick));
            }
        }
        return picked.finish();
    }
}
