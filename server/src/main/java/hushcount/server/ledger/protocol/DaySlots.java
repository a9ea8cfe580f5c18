package hushcount.server.ledger.protocol;

import hushcount.privacy.Calibration;
import hushcount.server.ledger.files.RangeIndex;
import hushcount.server.ledger.files.Ranges;
import hushcount.server.ledger.files.SlotInfo;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.slot.Slot;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventColumns;
import hushcount.wire.HashRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One day's slots that are in memory or on their way there. They do not overlap, and may leave gaps. */
final class DaySlots {

    /** A range of listeners and its slot. */
    static final class Held {
        final SlotInfo info;
        /** Null until its first opening has finished. */
        @Nullable
        Slot slot;
        /** Whether a task is opening it, or opening what will take its place. */
        boolean opening;
        /** Whether that task has the urgency of verdicts. */
        boolean awaited;
        /** The opening thread reads this, to skip work that nobody wants any more. */
        volatile boolean isGone;

        /** The effects that its slot has yet to replay. */
        private @Nullable ByteWriter unreplayed;

        Held(SlotInfo info, @Nullable Slot slot) {
            this.info = info;
            this.slot = slot;
        }

        HashRange range() {
            return info.range();
        }

        /** While a newer version is being opened, both are in memory. */
        long bytes() {
            return ownBytes() * (slot != null && opening ? 2 : 1);
        }

        private void replayLater(Effects effects, int effect, int bytesAReplay) {
            if (unreplayed == null) {
                unreplayed = new ByteWriter();
            }
            int bytes = effects.next(effect) - effect;
            if (unreplayed.size() + bytes > bytesAReplay) {
                replayWaiting();
            }
            int at = unreplayed.reserve(bytes);
            effects.copy(effect, unreplayed.array(), at);
        }

        private void replayWaiting() {
            if (unreplayed != null) {
                Objects.requireNonNull(slot).replay(Effects.in(unreplayed));
                unreplayed.clear();
            }
        }

        private long ownBytes() {
            return slot == null ? info.bytesWhenOpen() : slot.bytes();
        }
    }

    final int day;
    /** Set once a leader may count events in this day, which the files know only after the first is committed. */
    @Nullable
    Calibration calibration;

    /** In the last excerpt. Before the first, any listener may be as large as a slot. */
    long excerptBytesOfListener = Integer.MAX_VALUE;

    /** By the first hash. */
    private final TreeMap<Long, Held> held = new TreeMap<>(Long::compareUnsigned);

    /** What slots took when they were closed for lack of memory, by their first hashes. */
    private final Map<Long, SlotInfo> evicted = new HashMap<>();

    /** The open slots in order. */
    private Slot[] open = {};
    /** For a hash in a gap it gives some other slot, which skips such effects. */
    private RangeIndex ranges = new RangeIndex(List.of(HashRange.ALL));
    /** What holds each open slot. */
    private Held[] holders = {};

    private boolean hasUnreplayed;

    DaySlots(int day) {
        this.day = day;
    }

    Collection<Held> all() {
        return held.values();
    }

    @Nullable
    Held at(long hash) {
        Map.Entry<Long, Held> below = held.floorEntry(hash);
        return below != null && below.getValue().range().contains(hash) ? below.getValue() : null;
    }

    void put(Held one) {
        held.put(one.range().first(), one);
        index();
    }

    /** Frees its memory. */
    void remove(Held one) {
        one.isGone = true;
        held.remove(one.range().first());
        index();
        if (one.slot != null) {
            one.slot.close();
        }
    }

    /** Takes an open slot away with all that it has yet to replay, and keeps its memory. */
    Held takeOut(Held one) {
        one.replayWaiting();
        Held taken = new Held(one.info, one.slot);
        one.slot = null;
        remove(one);
        return taken;
    }

    void evict(Held one) {
        evicted.put(one.range().first(), new SlotInfo(one.range(), one.info.generation(), one.ownBytes()));
        remove(one);
    }

    /** The files only estimate it. If a slot's real size were forgotten, it could be opened and evicted for ever. */
    long bytesWhenOpen(SlotInfo info) {
        SlotInfo known = evicted.get(info.range().first());
        return known != null && known.generation() == info.generation()
                ? Math.max(info.bytesWhenOpen(), known.bytesWhenOpen())
                : info.bytesWhenOpen();
    }

    void clear() {
        List.copyOf(all()).forEach(this::remove);
    }

    /** Whether every listener in the range has an open slot. */
    boolean covers(HashRange range) {
        return gapsIn(range).isEmpty();
    }

    /** The parts of the range without an open slot, in order. */
    List<HashRange> gapsIn(HashRange range) {
        List<HashRange> gaps = new ArrayList<>();
        long next = range.first();
        for (Slot slot : open) {
            if (Ranges.overlap(slot.range(), range)) {
                if (!slot.range().contains(next)) {
                    gaps.add(new HashRange(next, slot.range().first() - 1));
                }
                if (slot.range().contains(range.last())) {
                    return gaps;
                }
                next = slot.range().last() + 1;
            }
        }
        gaps.add(new HashRange(next, range.last()));
        return gaps;
    }

    /** Gives each event its slot. One in a gap may get any. */
    void find(EventColumns events, Slot[] slotOfEvent) {
        finishReplays();
        for (int event = 0; event < events.size() && open.length > 0; event++) {
            slotOfEvent[event] = open[ranges.numberOf(events.listenerHashes[event])];
        }
    }

    /** Sorts effects out to the slots that are open. Each replays its own once it has so many bytes, or before it is next asked. */
    void replay(Effects effects, int bytesAReplay) {
        hasUnreplayed = true;
        for (int effect = effects.offset(); effect < effects.end() && open.length > 0; effect = effects.next(effect)) {
            holders[ranges.numberOf(effects.listenerHash(effect))].replayLater(effects, effect, bytesAReplay);
        }
    }

    private void finishReplays() {
        if (hasUnreplayed) {
            for (Held one : holders) {
                one.replayWaiting();
                one.unreplayed = null;
            }
            hasUnreplayed = false;
        }
    }

    private void index() {
        holders = all().stream().filter(one -> one.slot != null).toArray(Held[]::new);
        open = Stream.of(holders).map(one -> Objects.requireNonNull(one.slot)).toArray(Slot[]::new);
        if (open.length > 0) {
            ranges = new RangeIndex(Stream.of(open).map(Slot::range).toList());
        }
    }
}
