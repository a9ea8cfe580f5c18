package hushcount.server.ledger.protocol;

import hushcount.server.ledger.files.IdQueries;
import hushcount.server.ledger.files.SlotInfo;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.slot.Slot;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The waiting events of one range of listeners, on their way from the filters to their verdicts. Other threads first read the {@link
 * Excerpts}, if any, and then look up the ids that the filters suspect, all in the files as of one commit. The events are judged only once
 * all look-ups have ended, so their order never depends on a filter.
 */
final class Pass {
    final HashRange range;
    final Excerpts excerpts;

    boolean isScreened;

    private final Host host;
    private final Limits limits;
    private final Recent recent;
    private final Commit from;
    private final Map<Integer, Suspects> byDay = new TreeMap<>();
    private int unfinished;
    private boolean closed;

    Pass(Host host, Limits limits, Recent recent, Excerpts excerpts) {
        this.host = host;
        this.limits = limits;
        this.recent = recent;
        this.range = excerpts.range;
        this.excerpts = excerpts;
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

    void readExcerpts(Runnable whenDone) {
        excerpts.needed().forEach(part -> start(new ExcerptRead(part, whenDone), Host.Task.Kind.AWAITED_OPENING));
    }

    void lookUp(Runnable whenDone) {
        isScreened = true;
        byDay.forEach((day, suspects) ->
                suspects.lookUps().forEach(ids -> start(new LookUp(day, ids, whenDone), Host.Task.Kind.LOOK_UP)));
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
        excerpts.close();
        from.release();
    }

    private void start(Read read, Host.Task.Kind kind) {
        unfinished++;
        from.retain();
        host.start(read, kind);
    }

    private abstract class Read implements Host.Task {
        final int day;
        private final Runnable whenDone;
        private @Nullable IOException failure;

        Read(int day, Runnable whenDone) {
            this.day = day;
            this.whenDone = whenDone;
        }

        abstract void read() throws IOException;

        /** Comes on the judging thread, whether or not the pass still wants what was read. */
        void take() {}

        @Override
        public final void run() {
            try {
                read();
            } catch (IOException e) {
                failure = e;
            } catch (RuntimeException | OutOfMemoryError e) {
                failure = new IOException("cannot read a day's files", e);
            }
        }

        /** A day that was erased meanwhile is not asked about, so its failure does not matter. */
        @Override
        public final void finish() {
            take();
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

    private final class LookUp extends Read {
        private final IdQueries ids;

        LookUp(int day, IdQueries ids, Runnable whenDone) {
            super(day, whenDone);
            this.ids = ids;
        }

        @Override
        void read() throws IOException {
            from.reading.findIds(day, ids);
        }
    }

    private final class ExcerptRead extends Read {
        private final Excerpts.Part part;
        private @Nullable Slot slot;

        ExcerptRead(Excerpts.Part part, Runnable whenDone) {
            super(part.day.day, whenDone);
            this.part = part;
        }

        @Override
        void read() throws IOException {
            slot = from.reading.excerpt(day, part.range, part.events);
        }

        @Override
        void take() {
            if (slot != null && closed) {
                slot.close();
            } else if (slot != null) {
                part.slot = slot;
                part.day.excerptBytesOfListener = slot.bytes() / Math.max(1, slot.listeners());
                recent.replayAfter(from, day, slot);
            }
        }
    }
}
