package hushcount.server.ledger.protocol;

import hushcount.server.ledger.files.IdQueries;
import hushcount.server.ledger.slot.Effects;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The events of one pass whose ids a day's filters may hold, and what the files say of them. Events are numbered through the
 * pass's batches, and are both added and asked for in rising order.
 */
final class Suspects {
    private final int idsInLookUp;
    private final List<IdQueries> lookUps = new ArrayList<>();
    private int[] events = new int[16];
    private int count;
    private int next;

    Suspects(int idsInLookUp) {
        this.idsInLookUp = idsInLookUp;
    }

    void add(int event, long listenerHash, int listenerTag, long id) {
        if (count % idsInLookUp == 0) {
            lookUps.add(new IdQueries());
        }
        if (count == events.length) {
            events = Arrays.copyOf(events, 2 * count);
        }
        lookUps.getLast().add(listenerHash, listenerTag, id);
        events[count++] = event;
    }

    List<IdQueries> lookUps() {
        return lookUps;
    }

    /** An event that was no suspect has no mark in the files, since filters miss nothing. */
    int markOf(int event) {
        while (next < count && events[next] < event) {
            next++;
        }
        return next < count && events[next] == event
                ? lookUps.get(next / idsInLookUp).mark(next % idsInLookUp)
                : Effects.NO_MARK;
    }
}
