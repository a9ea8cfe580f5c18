package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import hushcount.server.store.HugePages;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * One day's listeners in a range of hashes: their cap states, their plays by key, and a filter of their ids. It lives in
 * one {@link Region} outside the heap, so it must be closed. One thread may use it at a time.
 *
 * <p>A slot that has replayed another's effects gives the same verdicts from then on, whenever either was read from an
 * image, repacked or divided.
 */
public final class Slot implements AutoCloseable {
    private static final int PAGE_BYTES = 4096;

    /** So many effects' cache lines are fetched together. */
    private static final int REPLAY_BLOCK = 128;

    final Precision[] precisions;

    private final Calibration calibration;
    private final HashRange range;
    private final long idCapacity;
    private @Nullable Region region;
    private long ids;
    private boolean onlyIds;

    private Slot(Calibration calibration, Precision[] precisions, HashRange range, long idCapacity, Region region) {
        this.calibration = calibration;
        this.precisions = precisions;
        this.range = range;
        this.idCapacity = idCapacity;
        this.region = region;
    }

    /** A slot whose filter has room for so many ids. With more, it takes ever more new ones for known. */
    public static Slot empty(Calibration calibration, HashRange range, long expectedIds) {
        Precision[] precisions = Precision.of(calibration.parameters());
        int filterLines = IdFilter.linesFor(calibration.parameters(), expectedIds);
        return new Slot(calibration, precisions, range, expectedIds, Region.empty(precisions.length, filterLines, 0));
    }

    /** Opens what {@link #image} gave for a slot of the same day. */
    public static Slot read(Calibration calibration, long imageBytes, ImageSource from) throws IOException {
        Precision[] precisions = Precision.of(calibration.parameters());
        HugePages pages = Region.reserve(imageBytes, imageBytes);
        try {
            MemorySegment image = pages.memory().asSlice(0, imageBytes);
            from.fill(image);
            ImageHeader header = ImageHeader.readFrom(image, precisions.length);
            Slot slot = new Slot(
                    calibration, precisions, header.range(), header.idCapacity(), header.regionIn(pages, imageBytes));
            slot.ids = header.ids();
            slot.onlyIds = header.onlyIds();
            return slot;
        } catch (IOException | RuntimeException e) {
            pages.close();
            throw e;
        }
    }

    /** The slot's own memory. It must not be read after the slot has changed or closed. */
    public MemorySegment image() {
        ImageHeader.of(region(), range, ids, idCapacity, onlyIds).writeTo(region().used());
        return region().used();
    }

    public HashRange range() {
        return range;
    }

    /** The memory that it takes. */
    public long bytes() {
        return Memory.roundUp(region().usedBytes(), PAGE_BYTES);
    }

    public int listeners() {
        return region().listeners;
    }

    /** How many ids have been put into the filter. */
    public long ids() {
        return ids;
    }

    public long idCapacity() {
        return idCapacity;
    }

    /** False only if no effect had this listener and id. It spares a read of the files, and must not decide a verdict. */
    public boolean mayHaveId(long listenerHash, long id) {
        long hash = IdFilter.hash(listenerHash, id);
        return IdFilter.mayHave(IdFilter.line(region(), hash), hash);
    }

    /** Puts an id into the filter, to refill it after {@link #repack}. */
    public void rememberId(long listenerHash, long id) {
        long hash = IdFilter.hash(listenerHash, id);
        IdFilter.add(IdFilter.line(region(), hash), hash);
        ids++;
    }

    /** Applies effects in their order, and skips those of listeners outside its range. */
    public void replay(Effects effects) {
        if (effects.size() != new EffectLayout(precisions.length).size()) {
            throw new IllegalArgumentException("effects of " + effects.size() + " bytes are not of this slot's day");
        }
        for (int from = 0; from < effects.count(); from += REPLAY_BLOCK) {
            int to = Math.min(effects.count(), from + REPLAY_BLOCK);
            rememberIds(effects, from, to);
            if (!onlyIds) {
                applyAll(effects, from, to);
            }
        }
    }

    private void rememberIds(Effects effects, int from, int to) {
        for (int effect = from; effect < to; effect++) {
            if (range.contains(effects.listenerHash(effect))) {
                rememberId(effects.listenerHash(effect), effects.id(effect));
            }
        }
    }

    private void applyAll(Effects effects, int from, int to) {
        for (int effect = from; effect < to; effect++) {
            long hash = effects.listenerHash(effect);
            if (range.contains(hash)) {
                int tag = effects.listenerTag(effect);
                int listener = admit(Listeners.find(region(), hash, tag), hash, tag);
                for (int keyIndex = 0; keyIndex < precisions.length; keyIndex++) {
                    apply(listener, keyIndex, effects.play(effect, keyIndex), effects.capState(effect, keyIndex));
                }
            }
        }
    }

    /** Makes room for one effect of a listener, who is added if {@link Listeners#ABSENT}. Returns its number. */
    int admit(int listener, long hash, int tag) {
        int number = listener == Listeners.ABSENT ? Listeners.add(region(), hash, tag) : listener;
        region().makeRoomForPlays(precisions.length);
        return number;
    }

    /** Changes one account by its part of an effect. Judging and replaying both end here. */
    void apply(int listener, int keyIndex, long play, long capState) {
        long account = Head.account(region().head(listener), keyIndex);
        Head.setCapState(account, capState);
        if (Play.isCounted(play)) {
            if (Play.keyIndex(play) != keyIndex) {
                throw new IllegalArgumentException("an effect has a play under another key's index");
            }
            Head.notePlay(account, Play.minute(play));
            RecentPlays.append(region(), listener, play);
        }
    }

    /** Indexes the replayed plays now, so that the judging thread need not before its first verdict. */
    public void makeSearchable() {
        if (region().indexedPlays != region().plays) {
            RecentPlays.index(region(), precisions);
        }
    }

    /**
     * A new and smaller slot of the listeners in a part of the range. This one stays as it is.
     *
     * @param newIdCapacity if it is this slot's, the filter is copied. Otherwise the new filter is empty, and the caller
     *     must give it all of the part's ids by {@link #rememberId}.
     * @throws AuditException if the part's effects since the last repacking break the caps, or charge too little
     */
    public Slot repack(HashRange part, long newIdCapacity) throws AuditException {
        if (!range.contains(part.first()) || !range.contains(part.last())) {
            throw new IllegalArgumentException(part + " is not within " + range);
        }
        int filterLines = IdFilter.linesFor(calibration.parameters(), newIdCapacity);
        boolean keepsFilter = newIdCapacity == idCapacity;
        Region packed = new Repacker(calibration, precisions, region(), part)
                .repack(keepsFilter ? region().filterLines : filterLines);
        Slot slot = new Slot(calibration, precisions, part, newIdCapacity, packed);
        slot.onlyIds = onlyIds;
        if (keepsFilter) {
            copyFilterTo(packed);
            slot.ids = ids;
        }
        return slot;
    }

    /** Frees all but the filter, once the day takes no more events. Replaying then only adds ids, and audits nothing. */
    public void keepOnlyIds() {
        if (!onlyIds) {
            Region bare = Region.empty(precisions.length, region().filterLines, 0);
            copyFilterTo(bare);
            region().close();
            region = bare;
            onlyIds = true;
        }
    }

    private void copyFilterTo(Region other) {
        Memory.copy(region().filter, other.filter, (long) Memory.LINE_BYTES * other.filterLines);
    }

    boolean hasOnlyIds() {
        return onlyIds;
    }

    /** Nothing else stops a read of memory that was given back. */
    Region region() {
        Region open = region;
        if (open == null) {
            throw new IllegalStateException("the slot is closed");
        }
        return open;
    }

    @Override
    public void close() {
        if (region != null) {
            region.close();
            region = null;
        }
    }
}
