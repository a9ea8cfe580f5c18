package hushcount.server.ledger.legacy.table;

import hushcount.server.store.Scratch;
import hushcount.wire.HashRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One table: slots that tile a shard's range of hashes. A slot that grows large is halved where the shard would be, so no
 * step on a slot takes long, and a split of the shard hands whole slots over. How a replica has cut its slots changes no
 * answer.
 */
final class Slots implements AutoCloseable {
    // A table is cut into 2, 8 and 32 slots while that is cheap, and later a slot is halved now and then.
    private static final int USUAL_SLOTS = 32;
    private static final long MOST_BYTES_AT_FIRST = 6 << 20;
    private static final long LEAST_BYTES_TO_HALVE = 40 << 20;
    /** Halving would not make one very heavy listener smaller. */
    private static final int FEWEST_TO_HALVE = 16;

    private static final int GUIDE_BITS = 11;

    final Layout layout;
    private final PagePool pool = new PagePool();
    final long salt;
    private final IdArchive.Home home;
    private final int recordBytes;
    private final List<Slot> slots = new ArrayList<>();
    /** For each equal step of hashes from the first, the place of the slot in which it begins. */
    private final char[] guide = new char[1 << GUIDE_BITS];
    /** The slots again, and their last hashes, as the look-ups of events read them. */
    private Slot[] byPlace = {};

    private long[] lastHashes = {};

    private PageDirectory buckets = new PageDirectory(0);
    private PageDirectory records = buckets;
    private PageDirectory chunks = buckets;

    private int guideShift;
    private long firstHash;
    private int firstLiveMinute;
    private boolean hasPlays = true;

    /** @param salt unknown to producers, so that they cannot crowd one line; the same for all who share dumps */
    Slots(Layout layout, long salt, Scratch scratch) {
        this.home = new IdArchive.Home(scratch, pool, salt);
        this.layout = layout;
        this.salt = salt;
        this.recordBytes = layout.recordBytes();
    }

    /** Adds a slot, to be begun or loaded, whose range follows the last one's. */
    Slot append(HashRange range) {
        slots.add(new Slot(home, layout, range));
        drawGuide();
        return last();
    }

    Slot last() {
        return slots.getLast();
    }

    /** The hash must be in the table's range. */
    Slot of(long hash) {
        return at(placeOf(hash));
    }

    Slot at(int place) {
        return byPlace[place];
    }

    int placeOf(long hash) {
        int place = guide[(int) ((hash - firstHash) >>> guideShift)];
        while (Long.compareUnsigned(hash, lastHashes[place]) > 0) {
            place++;
        }
        return place;
    }

    /** The bucket of a slot's index at which the search for a listener starts. */
    long home(int place, long code) {
        return Listeners.home(buckets, place, code);
    }

    long head(int place, int listener) {
        return records.at(place, (long) listener * recordBytes);
    }

    long piece(int place, int link) {
        return EventLists.piece(chunks, place, link);
    }

    int firstLiveMinute() {
        return firstLiveMinute;
    }

    boolean isBeingDumped() {
        return pool.isBeingDumped();
    }

    long bytes() {
        return pool.bytes();
    }

    long archivedBytes() {
        long bytes = 0;
        for (Slot slot : byPlace) {
            bytes += slot.archivedBytes();
        }
        return bytes;
    }

    long heldArchiveBytes() {
        long bytes = 0;
        for (Slot slot : byPlace) {
            bytes += slot.archive != null && slot.archive.file.isInMemory() ? slot.archivedBytes() : 0;
        }
        return bytes;
    }

    /** If ids expire, those of earlier minutes of the day no longer match. The minute never goes back. */
    void expireIdsBefore(int minute) {
        if (layout.bounded() && layout.older() && minute > firstLiveMinute) {
            firstLiveMinute = minute;
            slots.forEach(slot -> slot.expireIdsBefore(minute));
        }
    }

    boolean hasPlays() {
        return hasPlays;
    }

    void forgetPlays() {
        hasPlays = false;
        slots.forEach(Slot::forgetPlays);
    }

    /** Takes one short step that keeps slots small or frees memory, and says whether there was one. It moves pages. */
    boolean tidy() {
        if (pool.isBeingDumped()) {
            return false;
        }
        for (int place = 0; place < slots.size(); place++) {
            Slot slot = slots.get(place);
            boolean early = slots.size() < USUAL_SLOTS;
            double mostBytes = early ? MOST_BYTES_AT_FIRST : LEAST_BYTES_TO_HALVE * (1 + slot.stagger);
            if (slot.bytes() + slot.archivedBytes() > mostBytes && canHalve(slot)) {
                cut(place, early && slots.size() > 1 ? 2 : 1);
                return true;
            }
            if (slot.archiveIds() || slot.moveArchiveToDisk() || slot.compact()) {
                slot.lists.lines.listIn(chunks, place);
                var _ = pool.shrink();
                return true;
            }
        }
        return pool.shrink();
    }

    /** Starts to write out the listeners in a range as they are now. Events may be counted between its steps. */
    Dump dump(HashRange range) {
        cutAround(range);
        return new Dump(
                pool,
                slots.stream()
                        .filter(slot -> range.contains(slot.range.first()))
                        .toList());
    }

    /** Drops the listeners outside a range. */
    void narrowTo(HashRange range) {
        cutAround(range);
        List<Slot> outside = slots.stream()
                .filter(slot -> !range.contains(slot.range.first()))
                .toList();
        outside.forEach(Slot::clear);
        slots.removeAll(outside);
        drawGuide();
    }

    @Override
    public void close() {
        slots.forEach(Slot::dropArchive);
        pool.close();
    }

    private void cutAround(HashRange range) {
        while (of(range.first()).range.first() != range.first()) {
            cut(placeOf(range.first()), 1);
        }
        while (of(range.last()).range.last() != range.last()) {
            cut(placeOf(range.last()), 1);
        }
    }

    private static boolean canHalve(Slot slot) {
        return slot.listeners.size() >= FEWEST_TO_HALVE && slot.range.first() != slot.range.last();
    }

    private static Stream<HashRange> parts(HashRange range, int halvings) {
        return halvings == 0 || range.first() == range.last()
                ? Stream.of(range)
                : range.split(2).stream().flatMap(half -> parts(half, halvings - 1));
    }

    private void cut(int place, int halvings) {
        Slot whole = slots.get(place);
        List<Slot> copies = new ArrayList<>();
        try {
            parts(whole.range, halvings).forEachOrdered(part -> copies.add(whole.copyOf(part, 1 << halvings)));
        } catch (RuntimeException e) {
            copies.forEach(Slot::clear);
            throw e;
        }
        slots.remove(place);
        slots.addAll(place, copies);
        whole.clear();
        drawGuide();
    }

    private PageDirectory list(Function<Slot, Region> regionOf) {
        PageDirectory directory = new PageDirectory(slots.size());
        for (int place = 0; place < slots.size(); place++) {
            regionOf.apply(slots.get(place)).listIn(directory, place);
        }
        return directory;
    }

    private void drawGuide() {
        byPlace = slots.toArray(Slot[]::new);
        lastHashes = slots.stream().mapToLong(slot -> slot.range.last()).toArray();
        buckets = list(slot -> slot.listeners.buckets);
        records = list(slot -> slot.listeners.records);
        chunks = list(slot -> slot.lists.lines);
        firstHash = slots.getFirst().range.first();
        long span = last().range.last() - firstHash;
        guideShift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(span) - GUIDE_BITS);
        for (int step = 0, place = 0; step <= span >>> guideShift; step++) {
            while (!slots.get(place).range.contains(firstHash + ((long) step << guideShift))) {
                place++;
            }
            guide[step] = (char) place;
        }
    }
}
