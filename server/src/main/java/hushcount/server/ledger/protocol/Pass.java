package hushcount.server.ledger.protocol;

import hushcount.server.ledger.files.IdQueries;
import hushcount.server.ledger.files.SlotInfo;
import hushcount.server.ledger.slot.Effects;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The waiting events of one range of listeners, on their way from the filters to their verdicts. The ids that the filters
 * suspect are looked up on other threads, in the files as of one commit. The events are judged only once all look-ups have
 * ended, so their order never depends on a filter.
 */
final class Pass {
    final HashRange range;

    private final Host host;
    private final Limits limits;
    private final Recent recent;
    private final Commit from;
    private final Map<Integer, Suspects> byDay = new TreeMap<>();
    private int unfinished;
    private boolean closed;

    Pass(Host host, Limits limits, Recent recent, HashRange range) {
        this.host = host;
        this.limits = limits;
        this.recent = recent;
        this.range = range;
        this.from = recent.newest().retain();
    }

    /** Whether the files hold anything of that day, so that its filters are worth asking. */
    boolean hasFiles(int day) {
        return from.reading.days().contains(day);
    }

    Suspects suspectsOf(int day) {
        return byDay.computeIfAbsent(
                day,
                _ -> new Suspects(
                        () -> from.reading.slots(day).stream()
                                .map(SlotInfo::range)
                                .toList(),
                        limits.idsInLookUp()));
    }

    void lookUp(Runnable whenDone) {
        byDay.forEach((day, suspects) -> {
            for (IdQueries ids : suspects.lookUps()) {
                unfinished++;
                from.retain();
                host.start(new LookUp(day, ids, whenDone), Host.Task.Kind.LOOK_UP);
            }
        });
    }

    boolean isReady() {
        return unfinished == 0;
    }

    /** The id's mark in the files, or in any entry that was finished since. */
    int markOf(int day, int event, long listenerHash, int listenerTag, long id) {
        Suspects suspects = byDay.get(day);
        return IdIndex.better(
                suspects == null ? Effects.NO_MARK : suspects.markOf(event),
                recent.markAfter(from, day, listenerHash, listenerTag, id));
    }

    void close() {
        closed = true;
        from.release();
    }

    private final class LookUp implements Host.Task {
        private final int day;
        private final IdQueries ids;
        private final Runnable whenDone;
        private @Nullable IOException failure;

        LookUp(int day, IdQueries ids, Runnable whenDone) {
            this.day = day;
            this.ids = ids;
            this.whenDone = whenDone;
        }

        @Override
        public void run() {
            try {
                from.reading.findIds(day, ids);
            } catch (IOException e) {
                failure = e;
            } catch (RuntimeException | OutOfMemoryError e) {
                failure = new IOException("cannot look ids up", e);
            }
        }

        /** A day that was erased meanwhile is not asked about, so its failure does not matter. */
        @Override
        public void finish() {
            from.release();
            if (closed) {
                return;
            }
            if (failure != null && day >= host.firstKeptDay()) {
                host.filesFailed(failure);
            } else if (--unfinished == 0) {
                whenDone.run();
            }
        }
    }
}
