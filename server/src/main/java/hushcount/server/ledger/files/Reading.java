package hushcount.server.ledger.files;

import hushcount.server.ledger.slot.AuditException;
import hushcount.server.ledger.slot.Slot;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Exactly the effects that had been appended at one moment, whatever is appended or checkpointed afterwards. Several threads may
 * use it at once. Its files are not deleted until it is closed, except by an erasure.
 *
 * <p>A read throws {@link hushcount.server.store.DamagedFileException} if a file that it needs is damaged or missing, and {@link
 * ErasedDayException} if the day has been erased. Neither ever reads as an empty slot or an unknown id.
 */
public final class Reading implements AutoCloseable {
    private final ShardFiles owner;
    private final SortedMap<Integer, DayView> views;
    private final AtomicBoolean closed = new AtomicBoolean();

    Reading(ShardFiles owner, SortedMap<Integer, DayView> views) {
        this.owner = owner;
        this.views = views;
    }

    public List<Integer> days() {
        return List.copyOf(views.keySet());
    }

    /** None for a day without effects. */
    public List<SlotInfo> slots(int day) {
        DayView view = views.get(day);
        return view == null ? List.of() : view.slots();
    }

    /**
     * Reads the slot's image and replays its tail. The caller owns the result.
     *
     * @param range one of {@link #slots}, or a part of one
     */
    public Slot open(int day, HashRange range) throws IOException {
        DayView view = viewOf(day);
        try {
            return view.open(range, owner.limits());
        } catch (IOException e) {
            owner.requireKept(day);
            throw e;
        }
    }

    /** As {@link #open}, but the slot has only those events' listeners, and may judge only those events. */
    public Slot excerpt(int day, HashRange range, IdQueries events) throws IOException {
        DayView view = viewOf(day);
        try {
            return view.excerpt(range, events);
        } catch (IOException e) {
            owner.requireKept(day);
            throw e;
        }
    }

    /**
     * Audits the slot's tail as a checkpoint would, and writes nothing.
     *
     * @throws AuditException if the effects fail
     */
    public void audit(int day, HashRange range) throws IOException {
        DayView view = viewOf(day);
        try {
            view.audit(range);
        } catch (AuditException e) {
            throw e;
        } catch (IOException e) {
            owner.requireKept(day);
            throw e;
        }
    }

    private DayView viewOf(int day) throws IOException {
        owner.requireKept(day);
        DayView view = views.get(day);
        if (view == null) {
            throw new IllegalArgumentException("day " + day + " has no effects, and so no slots");
        }
        return view;
    }

    /** Sets each query's mark to that of the day, in place of any that it had. Their listeners must be this shard's. */
    public void findIds(int day, IdQueries queries) throws IOException {
        owner.requireKept(day);
        queries.forgetMarks();
        DayView view = views.get(day);
        try {
            if (view != null) {
                view.findIds(queries);
            }
        } catch (IOException e) {
            owner.requireKept(day);
            throw e;
        }
    }

    /** Does not wait for the disk. */
    @Override
    public void close() {
        if (!closed.getAndSet(true)) {
            views.values().forEach(owner::unpin);
        }
    }

    SortedMap<Integer, DayView> views() {
        return views;
    }
}
