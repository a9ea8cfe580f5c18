package hushcount.server.counter.copy;

import hushcount.formats.Minutes;
import hushcount.server.counter.journal.ClosedMinute;
import hushcount.server.counter.journal.Journal;
import hushcount.server.view.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes an agreed minute durable for many copies with one sync. */
public final class JournalSeal {
    private JournalSeal() {}

    /** Returns whether it served any copy. The others need a checkpoint. */
    public static boolean attempt(Journal journal, List<ShardStore> stores, View view, int minute) {
        if (!journal.maySeal(minute)) {
            return false;
        }
        int day = Minutes.day(minute);
        Map<Integer, LiveDay> byShard = new HashMap<>();
        List<ClosedMinute> closed = new ArrayList<>();
        for (ShardStore store : stores) {
            LiveDay live = store.live(day);
            if (live != null && !store.isDamaged(day) && store.saveFailure() == null) {
                byShard.put(store.shard(), live);
                live.toJournal(view, minute).ifPresent(closed::add);
            }
        }
        byShard.keySet()
                .retainAll(journal.seal(minute, closed).stream()
                        .map(served -> served.commit().identity().shard())
                        .toList());
        byShard.values().forEach(live -> live.journaled(minute));
        return !byShard.isEmpty();
    }
}
