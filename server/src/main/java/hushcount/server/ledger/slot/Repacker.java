package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import hushcount.server.store.NativeMemory;
import hushcount.server.store.RawMemory;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes a slot's next image from its last one and the effects since. It merges two sequences that are in the order of their listeners, so it needs no
 * open slot and no index. The {@link RecordWriter} audits the effects on the way.
 *
 * <p>Give it the image, if there is one, and all effects. Then {@link #write} the range, or its parts in their order.
 */
public final class Repacker implements AutoCloseable {
    /** Takes an image in pieces, each of which is only valid during the call. */
    public interface ImageSink {
        void write(MemorySegment piece) throws IOException;
    }

    /** Takes the effects' ids, by listener and in the order of the listeners' hashes. */
    public interface IdSink {
        void beginListener(long hash, int tag, int ids);

        void add(long id, int mark);
    }

    /** Records are handed on in pieces of about this size, while they are still in the processor's cache. */
    private static final int PIECE_BYTES = 128 << 10;
    /** So many ids' lines of the filter are fetched together. */
    private static final int IDS_A_BATCH = 256;

    private final Calibration calibration;
    private final HeadLayout layout;
    private final HashRange range;
    private final RecordWriter recordWriter;
    private final Workspace workspace;
    private final SortedTail tail;
    private final long[] idHashes = new long[IDS_A_BATCH];
    private final Lines idLines = new Lines(IDS_A_BATCH);
    private int waitingIds;

    private Records oldRecords;
    private long salt;
    private int oldListeners;
    /** Of the next image. */
    private @Nullable IdFilter filter;

    private MemorySegment piece = MemorySegment.NULL;
    private long pieceBytes;
    private long handedOnBytes;
    private boolean closed;

    /** @param mostEffectBytes of all effects that will be added, also those outside the range */
    public Repacker(Calibration calibration, HashRange range, long mostEffectBytes) {
        this.calibration = calibration;
        this.range = range;
        layout = new HeadLayout(calibration.parameters());
        recordWriter = new RecordWriter(calibration, layout);
        oldRecords = new Records(layout, 0, 0);
        workspace = Workspace.take();
        try {
            tail = new SortedTail(range, mostEffectBytes, workspace.tail);
        } catch (OutOfMemoryError e) {
            workspace.close();
            throw e;
        }
    }

    /** The image may be of a wider range. Its filter goes into the next image, unless {@link #beginFilter} comes first. */
    public void readImage(long imageBytes, ImageSource from) throws IOException {
        requireOpen();
        MemorySegment image = workspace.image.take(imageBytes);
        from.fill(image);
        ImageTrailer trailer = ImageTrailer.readFrom(image, layout.keys);
        oldRecords = new Records(layout, image.address(), trailer.recordBytes());
        filter = new IdFilter(trailer.filter(), image.address() + trailer.filterOffset());
        oldListeners = trailer.listeners();
        salt = trailer.salt();
        recordWriter.noteSizeBits(trailer.largestSizeBits());
    }

    /** Takes effects in the log's order, and skips those of listeners outside the range. */
    public void add(Effects effects) {
        requireOpen();
        tail.add(effects);
        if (salt == 0 && effects.length() > 0) {
            salt = effects.play(effects.offset() + Effects.CHANGES);
        }
    }

    public long effects() {
        return tail.effects();
    }

    /** That of the last effect, or 0. */
    public int lastMinute() {
        return tail.lastMinute();
    }

    public double meanMinute() {
        return tail.meanMinute();
    }

    /** Of the image and the effects together. There may be many more. */
    public int fewestListeners() {
        return Math.max(oldListeners, tail.fewestListeners());
    }

    /** Whether the image has a filter that takes the effects' ids, and then so many more. */
    public boolean hasRoomForIds(long count) {
        return filter != null && filter.room >= effects() + count;
    }

    /** Gives the next image an empty filter for so many ids. The caller must {@link #rememberId} all that came before the effects. */
    public void beginFilter(long ids) {
        requireOpen();
        IdFilter.Size size = IdFilter.Size.of(calibration, ids);
        filter = new IdFilter(
                size, workspace.filter.take(size.bytes()).fill((byte) 0).address());
    }

    public void rememberId(long listenerHash, long id) {
        idHashes[waitingIds++] = IdFilter.hash(listenerHash, id);
        if (waitingIds == IDS_A_BATCH) {
            addWaitingIds();
        }
    }

    /**
     * Writes the image of a part of the range, which starts where the last part ended.
     *
     * @throws AuditException if the part's effects break the caps, charge too little, or have wrong samples
     */
    public void write(HashRange part, ImageSink image, IdSink ids) throws IOException {
        requireOpen();
        if (!range.contains(part.first()) || !range.contains(part.last())) {
            throw new IllegalArgumentException(part + " is not within " + range);
        }
        handedOnBytes = 0;
        oldRecords.skipBefore(part.first());
        int listeners = 0;
        while (tail.nextListenerThrough(part.last())) {
            long idle = oldRecords.address();
            listeners += skipToListener() + 1;
            copyRecordsFrom(idle, image);
            repackListener(image);
            passIds(ids);
        }
        long idle = oldRecords.address();
        listeners += oldRecords.skipThrough(part.last());
        copyRecordsFrom(idle, image);
        handOn(image);
        finishImage(listeners, image);
    }

    /** In place of {@link #write}, for the whole range. It throws as that would, and makes nothing. */
    public void audit() throws IOException {
        requireOpen();
        while (tail.nextListenerThrough(range.last())) {
            var _ = skipToListener();
            repackListener(_ -> {});
        }
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            filter = null;
            workspace.close();
        }
    }

    private int skipToListener() {
        return oldRecords.skipBefore(SortedTail.hash(tail.effect(0)), SortedTail.tag(tail.effect(0)));
    }

    private void copyRecordsFrom(long first, ImageSink image) throws IOException {
        long bytes = oldRecords.address() - first;
        if (bytes > PIECE_BYTES) {
            handOn(image);
            image.write(NativeMemory.ALL.asSlice(first, bytes));
            handedOnBytes += bytes;
        } else if (bytes > 0) {
            RawMemory.copy(first, roomFor(bytes, image), bytes);
            pieceBytes += bytes;
        }
    }

    private void repackListener(ImageSink image) throws IOException {
        long old = oldRecords.address();
        if (oldRecords.isAt(SortedTail.hash(tail.effect(0)), SortedTail.tag(tail.effect(0)))) {
            oldRecords.skip();
        }
        long oldBytes = oldRecords.address() - old;
        long record = roomFor(recordWriter.mostBytes(oldBytes, tail.count()), image);
        pieceBytes += recordWriter.write(oldBytes == 0 ? RecordWriter.NO_RECORD : old, tail, record);
    }

    private void passIds(IdSink ids) {
        long hash = SortedTail.hash(tail.effect(0));
        ids.beginListener(hash, SortedTail.tag(tail.effect(0)), tail.count());
        for (int number = 0; number < tail.count(); number++) {
            long effect = tail.effect(number);
            long id = RawMemory.getLong(effect, Effects.ID);
            ids.add(id, Effects.markOf(RawMemory.getLong(effect, Effects.CHANGES)));
            rememberId(hash, id);
        }
    }

    private void addWaitingIds() {
        Objects.requireNonNull(filter, "the image has no filter").addAll(idHashes, waitingIds, idLines);
        waitingIds = 0;
    }

    private void finishImage(int listeners, ImageSink image) throws IOException {
        addWaitingIds();
        IdFilter full = Objects.requireNonNull(filter);
        var trailer = new ImageTrailer(
                layout.keys, handedOnBytes, listeners, recordWriter.largestSizeBits(), salt, full.size());
        image.write(MemorySegment.ofArray(new byte[(int) (trailer.filterOffset() - handedOnBytes)]));
        image.write(full.firstLayer());
        image.write(trailer.encode());
    }

    /** The address at which so many bytes can follow the piece's records. */
    private long roomFor(long bytes, ImageSink image) throws IOException {
        if (pieceBytes > PIECE_BYTES || pieceBytes + bytes > piece.byteSize()) {
            handOn(image);
            piece = workspace.output.take(Math.max(bytes, 4L * PIECE_BYTES));
        }
        return piece.address() + pieceBytes;
    }

    private void handOn(ImageSink image) throws IOException {
        image.write(piece.asSlice(0, pieceBytes));
        handedOnBytes += pieceBytes;
        pieceBytes = 0;
    }

    /** Another repacker may have the workspace by now. */
    private void requireOpen() {
        if (closed) {
            throw new IllegalStateException("the repacker is closed");
        }
    }
}
