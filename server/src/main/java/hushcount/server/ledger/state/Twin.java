package hushcount.server.ledger.state;

import hushcount.server.identity.Genesis;
import hushcount.server.store.Scratch;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A second ledger, built in short steps while the first goes on: from an image, and then from the entries that the first
 * has applied since. If the image has only some of the listeners, it judges only their events.
 */
public final class Twin implements AutoCloseable {
    private final Image image;
    private final Rebuild rebuild;
    private final Deque<byte[]> waiting = new ArrayDeque<>();
    private long waitingBytes;
    private boolean upset;

    /** Takes over the image. */
    public Twin(Genesis genesis, Scratch scratch, Image image) {
        this.image = image;
        this.rebuild = new Rebuild(genesis, scratch);
    }

    /** Queues an entry that the first ledger has applied, and that did not split it. */
    public void follow(byte[] entry, Ledger.Effects effects) {
        upset |= effects.lackedRoom() || effects.forgotDay();
        queue(entry);
    }

    /**
     * Whether a twin of the upper half can be the child of this split. Room is all that listeners share, so it has their
     * exact state unless either ledger lacked room. Nor may the child's files begin with a day that is forgotten.
     */
    public boolean canBecome(Ledger.Effects split) {
        return !upset && !rebuild.lackedRoom() && !split.forgotDay();
    }

    /** Queues the last records of a seed. */
    public void become(Ledger.Split split) {
        queue(Rebuild.END_OF_PART);
        queue(split.handover());
    }

    /** Takes in one record and returns it, or null if none is left for now. A {@link Rebuild} can repeat them. */
    public byte @Nullable [] step() {
        byte[] record = hasImage() ? dequeue() : nextPiece();
        if (record != null) {
            rebuild.add(record);
        }
        return record;
    }

    public boolean hasImage() {
        return rebuild.hasImage();
    }

    /** Whether it must take steps before the next entry, to keep the heap that it holds within a limit. */
    public boolean isOvertaken(long mostBytes) {
        return hasImage() ? waitingBytes > mostBytes : image.isOvertaken(mostBytes, waitingBytes);
    }

    /** No record may be left. The caller closes the ledger. */
    public Ledger take() {
        return rebuild.take();
    }

    @Override
    public void close() {
        image.close();
        rebuild.close();
    }

    private byte[] nextPiece() {
        byte[] piece = image.next();
        return piece == null ? Rebuild.END_OF_PART : piece;
    }

    private void queue(byte[] record) {
        waiting.add(record);
        waitingBytes += record.length;
    }

    private byte @Nullable [] dequeue() {
        byte[] record = waiting.poll();
        waitingBytes -= record == null ? 0 : record.length;
        return record;
    }
}
