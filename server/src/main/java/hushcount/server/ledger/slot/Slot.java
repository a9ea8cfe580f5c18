package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import hushcount.privacy.SampleAudit;
import hushcount.server.store.HugePages;
import hushcount.server.store.RawMemory;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One day's listeners in a range of hashes: their cap states, their plays by key, and a filter of their ids. It lives in
 * one {@link Region} outside the heap, so it must be closed. One thread may use it at a time.
 *
 * <p>A slot that has replayed another's effects gives the same verdicts from then on, whenever either was read from an
 * image, repacked or divided.
 */
public final class Slot implements AutoCloseable {
    final Precision[] precisions;
    /** Whether a replayed effect's samples differ from what its listener's cap states before and after it give. */
    boolean hasWrongSamples;

    private final Calibration calibration;
    /** For replayed effects. A leader's slot may outlast a rise of the caps that this does not know, but is never repacked. */
    final SampleAudit sampleAudit;

    private final HashRange range;
    private @Nullable Region region;
    private boolean onlyIds;
    private boolean ignoresIds;

    private Slot(Calibration calibration, Precision[] precisions, HashRange range, Region region) {
        this.calibration = calibration;
        this.precisions = precisions;
        this.sampleAudit = new SampleAudit(calibration);
        this.range = range;
        this.region = region;
    }

    /** A slot whose filter has room for so many ids. With more, it grows, and is slower. */
    public static Slot empty(Calibration calibration, HashRange range, long expectedIds) {
        Precision[] precisions = Precision.of(calibration.parameters());
        IdFilter filter = IdFilter.sizedFor(calibration, expectedIds);
        return new Slot(calibration, precisions, range, Region.empty(precisions.length, filter, 0));
    }

    /** Opens what {@link #image} gave for a slot of the same day. */
    public static Slot read(Calibration calibration, long imageBytes, ImageSource from) throws IOException {
        Precision[] precisions = Precision.of(calibration.parameters());
        HugePages pages = Region.reserve(imageBytes, imageBytes);
        try {
            MemorySegment image = pages.memory().asSlice(0, imageBytes);
            from.fill(image);
            ImageHeader header = ImageHeader.readFrom(image, precisions.length);
            Slot slot = new Slot(calibration, precisions, header.range(), header.regionIn(pages, imageBytes));
            slot.onlyIds = header.onlyIds();
            return slot;
        } catch (IOException | RuntimeException e) {
            pages.close();
            throw e;
        }
    }

    /** The slot's own memory. It must not be read after the slot has changed or closed. */
    public MemorySegment image() {
        ImageHeader.of(region(), range, onlyIds).writeTo(region().used());
        return region().used();
    }

    public HashRange range() {
        return range;
    }

    /** The memory that it takes. */
    public long bytes() {
        return region().residentBytes();
    }

    public int listeners() {
        return region().listeners;
    }

    /** The hash of a listener whose number {@link #replay(Effects, int[], int)} has given. */
    public long listenerHash(int listener) {
        return Head.hash(region().head(Objects.checkIndex(listener, listeners())));
    }

    public int listenerTag(int listener) {
        return Head.tag(region().head(Objects.checkIndex(listener, listeners())));
    }

    public long idCapacity() {
        return region().filter.capacity;
    }

    /** Whether the filter has not grown, and would take so many more ids without growing. */
    public boolean hasRoomForIds(long count) {
        return region().filter.layers == 1 && region().filter.room >= count;
    }

    /** False only if no effect had this listener and id. It spares a read of the files, and must not decide a verdict. */
    public boolean mayHaveId(long listenerHash, long id) {
        return ignoresIds || region().filter.mayHave(IdFilter.hash(listenerHash, id));
    }

    /** Puts an id into the filter, to refill it after {@link #repack}. */
    public void rememberId(long listenerHash, long id) {
        region().makeRoomForIds(1);
        region().filter.add(IdFilter.hash(listenerHash, id));
    }

    /** The same for the first ids of an array, and faster, since their cache lines are fetched together. A few hundred are best. */
    public void rememberIds(long[] listenerHashes, long[] newIds, int count) {
        long[] hashes = new long[count];
        for (int at = 0; at < count; at++) {
            hashes[at] = IdFilter.hash(listenerHashes[at], newIds[at]);
        }
        region().makeRoomForIds(count);
        region().filter.addAll(hashes, count, new Lines(count));
    }

    /** Applies effects in their order, and skips those of listeners outside its range. */
    public void replay(Effects effects) {
        replay(effects, null, 0);
    }

    /**
     * The same, and tells whose each effect was.
     *
     * @param owners gets each effect's listener from the offset on, as a number below {@link #listeners}, or -1 if it was skipped
     */
    public void replay(Effects effects, int @Nullable [] owners, int offset) {
        if (effects.size() != new EffectLayout(precisions.length).size()) {
            throw new IllegalArgumentException("effects of " + effects.size() + " bytes are not of this slot's day");
        }
        new Replayer(this, effects).replay(owners, offset);
    }

    /**
     * Applies all of one effect but its id. Judging and replaying both end here.
     *
     * @param found the listener's number, or {@link Listeners#ABSENT}
     * @param plays by key index, as {@code capStates} is
     * @return the event's {@linkplain SampleAudit samples}
     */
    int apply(SampleAudit audit, int found, long hash, int tag, long[] plays, long[] capStates) {
        Region open = region();
        int listener = found == Listeners.ABSENT ? Listeners.add(open, hash, tag, plays) : found;
        open.makeRoomForPlays(plays.length);
        // The main key stands apart, since most days have no other, and setting up a loop costs as much as its body.
        int samples = applyKey(audit, open, listener, hash, 0, plays[0], capStates[0]);
        for (int rollup = 1; rollup < plays.length; rollup++) {
            samples |= applyKey(audit, open, listener, hash, rollup, plays[rollup], capStates[rollup]);
        }
        return samples;
    }

    private int applyKey(
            SampleAudit audit, Region open, int listener, long hash, int keyIndex, long play, long capState) {
        long head = open.head(listener);
        long account = Head.account(head, keyIndex);
        long before = Head.capState(account);
        Head.setCapState(account, capState);
        if (Play.isCounted(play)) {
            if (Play.keyIndex(play) != keyIndex) {
                throw new IllegalArgumentException("an effect has a play under another key's index");
            }
            Head.notePlay(account, Play.minute(play));
            RecentPlays.append(open, listener, Head.fingerprinted(head, open.keys, keyIndex, play));
        }
        return audit.samplesBetween(keyIndex, before, capState, Play.isCounted(play), Play.minute(play), hash);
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
     * @throws AuditException if the part's effects since the last repacking break the caps, charge too little, or have wrong samples
     */
    public Slot repack(HashRange part, long newIdCapacity) throws AuditException {
        if (!range.contains(part.first()) || !range.contains(part.last())) {
            throw new IllegalArgumentException(part + " is not within " + range);
        }
        boolean keepsFilter = newIdCapacity == idCapacity() && !ignoresIds;
        Region packed = new Repacker(calibration, precisions, region(), part)
                .repack(keepsFilter ? region().filter.copy() : IdFilter.sizedFor(calibration, newIdCapacity));
        if (hasWrongSamples) {
            packed.close();
            throw new AuditException(
                    "the ledger's log has an event that does not follow from its listener's last cap state");
        }
        Slot slot = new Slot(calibration, precisions, part, packed);
        slot.onlyIds = onlyIds;
        if (keepsFilter) {
            copyFilterTo(packed);
        }
        return slot;
    }

    /** Frees all but the filter, once the day takes no more events. Replaying then only adds ids, and audits nothing. */
    public void keepOnlyIds() {
        if (!onlyIds) {
            Region bare = Region.empty(precisions.length, region().filter.copy(), 0);
            copyFilterTo(bare);
            region().close();
            region = bare;
            onlyIds = true;
        }
    }

    /** For a slot that is only audited. Replaying then adds no ids, and the filter takes every id for known. */
    public void ignoreIds() {
        ignoresIds = true;
    }

    /** For a slot that only replays a tail and is then closed. It spends a little memory to do that faster. */
    public void expectShortLife() {
        region().growInHugePages();
    }

    boolean ignoresIds() {
        return ignoresIds;
    }

    private void copyFilterTo(Region other) {
        RawMemory.copy(region().filter.start(), other.filter.start(), other.filter.bytes());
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
