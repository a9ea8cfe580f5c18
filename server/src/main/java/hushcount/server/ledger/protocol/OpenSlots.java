package hushcount.server.ledger.protocol;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.server.ledger.files.Ranges;
import hushcount.server.ledger.files.SlotInfo;
import hushcount.server.ledger.protocol.DaySlots.Held;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.slot.Slot;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a shard's slots are in memory, and opens them. Every open slot holds all that this copy has judged or
 * applied so far. One operation serves a start, a takeover, a follower that stays warm, a newer checkpoint and a lack of
 * memory: another thread opens the slot as of a commit, and this thread replays the {@link Recent} effects that the commit lacks.
 */
final class OpenSlots {
    /** Of the slot of a day that has no files yet. */
    private static final long NO_GENERATION = -1;
    /** Allowances waver. So unless all slots fit, one opens only if this part of its size is then still spare. */
    private static final double SPARE_TO_OPEN = 0.5;

    private record Placed(DaySlots day, Held held) {}

    private final Host host;
    private final Recent recent;
    private final long mostRecentBytes;
    private final Runnable whenOpened;
    private final TreeMap<Integer, DaySlots> days = new TreeMap<>();
    private int firstKeptDay;
    private int openDay;
    /** Those that hold a commit. */
    private int openings;
    /** The one of them that nobody awaits. A busy node may give it next to no time. */
    private @Nullable Opening spare;

    /** @param mostRecentBytes an opening that nobody awaits is given up once so many effects are kept for it */
    OpenSlots(Host host, Recent recent, long mostRecentBytes, Runnable whenOpened) {
        this.mostRecentBytes = mostRecentBytes;
        this.host = host;
        this.recent = recent;
        this.whenOpened = whenOpened;
    }

    /** The days in which an id may have been counted, or may be counted next, in order. */
    Collection<DaySlots> days() {
        return days.values();
    }

    long bytes() {
        long bytes = 0;
        for (DaySlots day : days()) {
            for (Held held : day.all()) {
                bytes += held.bytes();
            }
        }
        return bytes;
    }

    /** The part of {@link #bytes} that openings under way have yet to take. */
    long promisedBytes() {
        return openings == 0
                ? 0
                : placed().stream()
                        .mapToLong(one -> one.held.bytes() - (one.held.slot == null ? 0 : one.held.slot.bytes()))
                        .sum();
    }

    /** About the memory that all slots would take. */
    long neededBytes() {
        long bytes = bytes();
        for (DaySlots day : days()) {
            if (day.covers(recent.newest().standing.range())) {
                continue;
            }
            for (SlotInfo info : slotsOf(day)) {
                bytes += day.at(info.range().first()) == null ? day.bytesWhenOpen(info) : 0;
            }
        }
        return bytes;
    }

    /** Takes in the days of the newest commit, and lets go of what the shard's time has made needless. */
    void follow(int keptFromDay, int openMinute) {
        firstKeptDay = Math.max(firstKeptDay, keptFromDay);
        recent.newest().reading.days().forEach(day -> days.computeIfAbsent(day, DaySlots::new));
        days.headMap(firstKeptDay).values().forEach(DaySlots::clear);
        days.headMap(firstKeptDay).clear();
        if (Minutes.day(openMinute) > openDay) {
            openDay = Minutes.day(openMinute);
            placed().forEach(one -> shedCapsIfOver(one.day, one.held.slot));
        }
    }

    /** A leader may count events in this day from now on. */
    void expect(int day, Calibration calibration) {
        if (day >= firstKeptDay) {
            days.computeIfAbsent(day, DaySlots::new).calibration = calibration;
        }
    }

    /** For effects that another copy has judged. */
    void replay(int day, Effects effects, int bytesAReplay) {
        DaySlots slots = days.get(day);
        if (slots != null) {
            slots.replay(effects, bytesAReplay);
        }
    }

    boolean covers(HashRange range) {
        return days().stream().allMatch(day -> day.covers(range));
    }

    /** Begins to open as many slots as the allowance holds, and returns whether that is done. */
    boolean openWhatFits(HashRange range) {
        if (covers(range)) {
            return true;
        }
        // An opening that only kept a follower warm may stand behind much other work, so it begins again with more
        // urgency.
        placed().stream()
                .filter(one -> one.held.slot == null && !one.held.awaited)
                .forEach(one -> one.day.remove(one.held));
        long allowance = host.slotAllowance();
        // Those that have opened may be larger than their estimates, and then the last in the queue do not fit.
        evict(allowance);
        double spare = neededBytes() <= allowance ? 0 : SPARE_TO_OPEN;
        long bytes = bytes();
        for (DaySlots day : days()) {
            for (SlotInfo info : closedSlotsOf(day, range)) {
                if (bytes + (1 + spare) * day.bytesWhenOpen(info) <= allowance) {
                    bytes += open(day, info, true).bytes();
                }
            }
        }
        return !isOpening();
    }

    /** Whether a slot is on its way that has none in its place. */
    private boolean isOpening() {
        return openings > 0 && placed().stream().anyMatch(one -> one.held.slot == null);
    }

    /** For the closed slots of a range, or of as much of it as the limit allows. No slot may be opening. */
    Excerpts excerptsFor(List<EventBatch> batches, HashRange range, long mostBytes) {
        for (DaySlots day : days()) {
            if (!recent.newest().reading.days().contains(day.day)) {
                closedSlotsOf(day, range).forEach(info -> open(day, info, true));
            }
        }
        return new Excerpts(days(), recent.newest().reading, range, batches, mostBytes);
    }

    /** Fits the slots to the allowance and to the newest checkpoints. Only for when no events are waiting for them. */
    void tend() {
        HashRange range = recent.newest().standing.range();
        long allowance = host.slotAllowance();
        if (bytes() > allowance) {
            evict(allowance);
        }
        if (spare != null && recent.bytesAfter(spare.from) > Math.min(mostRecentBytes, host.heapForSpareOpening())) {
            spare.abandon();
        }
        // One at a time, since the heap must hold every entry that comes while an opening waits for its turn.
        if (allowance > 0 && openings == 0 && !covers(range) && neededBytes() <= allowance) {
            for (long last = openAt(range.first(), range.last()); last != range.last() && openings == 0; ) {
                last = openAt(last + 1, range.last());
            }
        }
        if (openings == 0) {
            firstOutdated().ifPresent(one -> renew(one, allowance));
        }
    }

    /** Frees every slot. Openings that are under way come to nothing. */
    void drop() {
        days().forEach(DaySlots::clear);
        days.clear();
        openDay = 0;
        firstKeptDay = 0;
    }

    /** Gives up the open slots that lie wholly within a child's range. One that reaches into both halves stays. */
    void handOver(HashRange child, SplitSlots to) {
        for (Placed one : placed()) {
            HashRange range = one.held.range();
            if (one.held.slot != null && child.contains(range.first()) && child.contains(range.last())) {
                to.add(one.day.day, one.day.takeOut(one.held));
            }
        }
    }

    /** For a child that has opened and applied nothing yet. */
    void inherit(SplitSlots from) {
        for (int day : recent.newest().reading.days()) {
            from.take(day).forEach(days.computeIfAbsent(day, DaySlots::new)::put);
        }
    }

    private List<Placed> placed() {
        List<Placed> all = new ArrayList<>();
        days().forEach(day -> day.all().forEach(held -> all.add(new Placed(day, held))));
        return all;
    }

    private List<SlotInfo> slotsOf(DaySlots day) {
        Commit newest = recent.newest();
        return newest.reading.days().contains(day.day)
                ? newest.reading.slots(day.day)
                : List.of(new SlotInfo(newest.standing.range(), NO_GENERATION, 0));
    }

    private SlotInfo infoAt(DaySlots day, long hash) {
        return slotsOf(day).stream()
                .filter(info -> info.range().contains(hash))
                .findFirst()
                .orElseThrow();
    }

    private List<SlotInfo> closedSlotsOf(DaySlots day, HashRange range) {
        return slotsOf(day).stream()
                .filter(info -> Ranges.overlap(info.range(), range)
                        && day.at(info.range().first()) == null)
                .toList();
    }

    /** Has every day's slot of a hash opened, and returns the last hash, up to the limit, that the same slots hold. */
    private long openAt(long hash, long limit) {
        long last = limit;
        for (DaySlots day : days()) {
            Held held = day.at(hash);
            long end = (held != null ? held : open(day, infoAt(day, hash), false))
                    .range()
                    .last();
            last = Long.compareUnsigned(end, last) < 0 ? end : last;
        }
        return last;
    }

    private Held open(DaySlots day, SlotInfo info, boolean awaited) {
        // The allowance follows what is needed, so it must not fall back to the files' estimate while the slot opens.
        Held held = new Held(new SlotInfo(info.range(), info.generation(), day.bytesWhenOpen(info)), null);
        held.awaited = awaited;
        if (info.generation() == NO_GENERATION) {
            held.slot = Slot.empty(Objects.requireNonNull(day.calibration), info.range(), 0);
            catchUp(recent.newest(), day, held.slot);
        } else {
            new Opening(day, held, List.of(info)).start();
        }
        day.put(held);
        return held;
    }

    private void evict(long mostBytes) {
        List<Placed> all = placed();
        for (long bytes = bytes(); bytes > mostBytes && !all.isEmpty(); ) {
            Placed last = all.removeLast();
            bytes -= last.held.bytes();
            last.day.evict(last.held);
        }
    }

    private Optional<Placed> firstOutdated() {
        for (DaySlots day : days()) {
            List<SlotInfo> stored = day.all().isEmpty() ? List.of() : slotsOf(day);
            // Both are in the order of their ranges.
            int at = 0;
            for (Held held : day.all()) {
                while (at < stored.size() && !stored.get(at).range().equals(held.range())) {
                    at++;
                }
                if (at == stored.size() || stored.get(at).generation() != held.info.generation()) {
                    return Optional.of(new Placed(day, held));
                }
            }
        }
        return Optional.empty();
    }

    /** A checkpoint has repacked the slot, sized its filter and maybe halved it. The old one serves until the new are open. */
    private void renew(Placed old, long allowance) {
        List<SlotInfo> successors = slotsOf(old.day).stream()
                .filter(info -> old.held.range().contains(info.range().first()))
                .toList();
        boolean fits = bytes() + old.held.bytes() <= allowance;
        if (fits && !successors.isEmpty() && successors.getFirst().generation() != NO_GENERATION) {
            new Opening(old.day, old.held, successors).start();
        } else {
            old.day.remove(old.held);
        }
    }

    private void catchUp(Commit from, DaySlots day, Slot slot) {
        shedCapsIfOver(day, slot);
        recent.replayAfter(from, day.day, slot);
    }

    private void shedCapsIfOver(DaySlots day, @Nullable Slot slot) {
        if (slot != null && day.day < openDay) {
            slot.keepOnlyIds();
        }
    }

    /** Opens the slots that take the place of one that is held. */
    private final class Opening implements Host.Task {
        private final DaySlots day;
        private final Held replaced;
        private final List<SlotInfo> wanted;
        private final Commit from = recent.newest().retain();
        private final List<Slot> opened = new ArrayList<>();
        private @Nullable IOException failure;
        private volatile boolean isAbandoned;

        Opening(DaySlots day, Held replaced, List<SlotInfo> wanted) {
            this.day = day;
            this.replaced = replaced;
            this.wanted = wanted;
        }

        void start() {
            replaced.opening = true;
            openings++;
            if (!replaced.awaited) {
                spare = this;
            }
            host.start(this, replaced.awaited ? Kind.AWAITED_OPENING : Kind.SPARE_OPENING);
        }

        /** Lets go of its commit at once. Files may then vanish under it, so whatever it comes to is ignored. A slot that is in use is renewed with more urgency the next time. */
        void abandon() {
            isAbandoned = true;
            releaseCommit();
            if (!replaced.isGone) {
                replaced.opening = false;
                replaced.awaited = true;
                if (replaced.slot == null) {
                    day.remove(replaced);
                }
            }
        }

        @SuppressWarnings("ReferenceEquality")
        private void releaseCommit() {
            from.release();
            openings--;
            if (spare == this) {
                spare = null;
            }
        }

        @Override
        public void run() {
            try {
                for (int at = 0; at < wanted.size() && !replaced.isGone && !isAbandoned; at++) {
                    opened.add(from.reading.open(day.day, wanted.get(at).range()));
                }
            } catch (IOException e) {
                failure = e;
            } catch (RuntimeException | OutOfMemoryError e) {
                failure = new IOException("cannot open a slot", e);
            }
        }

        @Override
        public void finish() {
            if (isAbandoned) {
                opened.forEach(Slot::close);
                return;
            }
            boolean isWanted = !replaced.isGone && day.day >= host.firstKeptDay();
            if (isWanted && failure == null) {
                day.remove(replaced);
                for (int at = 0; at < wanted.size(); at++) {
                    catchUp(from, day, opened.get(at));
                    day.put(new Held(wanted.get(at), opened.get(at)));
                }
            } else {
                opened.forEach(Slot::close);
            }
            releaseCommit();
            if (isWanted && failure != null) {
                host.filesFailed(failure);
            } else {
                whenOpened.run();
            }
        }
    }
}
