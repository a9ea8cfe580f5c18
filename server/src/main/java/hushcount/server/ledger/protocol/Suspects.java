package hushcount.server.ledger.protocol;

import hushcount.server.ledger.files.IdQueries;
import hushcount.server.ledger.files.RangeIndex;
import hushcount.server.ledger.slot.Effects;
import hushcount.wire.HashRange;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The events of one pass whose ids a day's filters may hold, and what the files say of them. Events are numbered through the
 * pass's batches, and are both added and asked for in rising order.
 *
 * <p>Usually they are a few false positives, which make one look-up. The many ids of a resend are divided by slot. They lie side by
 * side in that slot's files, so one read finds hundreds of them.
 */
final class Suspects {
    private static final int LOOK_UPS_BY_SLOT = 8;

    private final Supplier<List<HashRange>> slots;
    private final int idsInFirstLookUp;
    /** The last takes the first ids, of any slot. */
    private final List<IdQueries> lookUps =
            Stream.generate(IdQueries::new).limit(LOOK_UPS_BY_SLOT + 1).toList();

    private @Nullable RangeIndex slotIndex;
    private int[] events = new int[16];
    /** For each event, its index in its look-up, times the number of look-ups, plus that look-up's number. */
    private int[] places = new int[16];

    private int count;
    private int next;

    Suspects(Supplier<List<HashRange>> slots, int idsInFirstLookUp) {
        this.slots = slots;
        this.idsInFirstLookUp = idsInFirstLookUp;
    }

    void add(int event, long listenerHash, int listenerTag, long id) {
        if (count == events.length) {
            events = Arrays.copyOf(events, 2 * count);
            places = Arrays.copyOf(places, 2 * count);
        }
        int lookUp = count < idsInFirstLookUp ? LOOK_UPS_BY_SLOT : slotOf(listenerHash) % LOOK_UPS_BY_SLOT;
        places[count] = lookUps.get(lookUp).add(listenerHash, listenerTag, id) * lookUps.size() + lookUp;
        events[count++] = event;
    }

    List<IdQueries> lookUps() {
        return lookUps.stream().filter(ids -> ids.size() > 0).toList();
    }

    /** An event that was no suspect has no mark in the files, since filters miss nothing. */
    int markOf(int event) {
        while (next < count && events[next] < event) {
            next++;
        }
        return next < count && events[next] == event
                ? lookUps.get(places[next] % lookUps.size()).mark(places[next] / lookUps.size())
                : Effects.NO_MARK;
    }

    private int slotOf(long listenerHash) {
        if (slotIndex == null) {
            slotIndex = new RangeIndex(slots.get());
        }
        return slotIndex.numberOf(listenerHash);
    }
}
