package hushcount.server.ledger.state;

import hushcount.server.cluster.Origin;
import hushcount.server.config.Genesis;
import hushcount.server.config.Minutes;
import hushcount.server.ledger.outbox.Chunk;
import hushcount.server.ledger.outbox.Cursor;
import hushcount.wire.ByteReader;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's state machine. The same entries give the same verdicts and chunks, byte for byte, whenever images were
 * taken or restored. It has no clock, thread or file, and is not thread-safe.
 */
public final class Ledger implements AutoCloseable {
    /**
     * All that an entry leads to.
     *
     * @param verdicts for each of its batches
     * @param split the shard that it split off
     * @param forgotDay whether a day has passed the horizon, whose listeners older images and entries still show
     */
    public record Effects(
            List<Verdicts> verdicts,
            List<Chunk> chunks,
            @Nullable Split split,
            boolean forgotDay) {}

    /** A new shard and its first state. The caller closes it. */
    public record Split(int child, Image image) implements AutoCloseable {
        @Override
        public void close() {
            image.close();
        }
    }

    private final Genesis genesis;
    private final Days days;
    private final Outflow outflow;
    private final Fence fence;
    private final Judge judge;
    private Standing standing;

    private Ledger(Genesis genesis, Standing standing, Outflow outflow, Fence fence) {
        this.genesis = genesis;
        this.standing = standing;
        this.outflow = outflow;
        this.fence = fence;
        this.days = new Days(genesis.countKey().k0());
        this.judge = new Judge(genesis.countKey(), days, outflow);
    }

    public static Ledger empty(Genesis genesis, Origin origin, Origin.Shard shard) {
        return new Ledger(
                genesis,
                new Standing(shard.range(), origin.firstMinute(), 0, origin.notBeforeMillis(), List.of(), List.of()),
                new Outflow(genesis, Cursor.first(shard.id(), origin.firstMinute())),
                new Fence());
    }

    /** Starts from an {@link Image}'s first piece; {@link #load} must get the others. */
    public static Ledger restore(Genesis genesis, byte[] firstPiece) {
        ByteReader in = new ByteReader(firstPiece);
        return new Ledger(genesis, Standing.readFrom(in), Outflow.readFrom(in, genesis), Fence.readFrom(in));
    }

    public void load(byte[] piece) {
        ByteReader in = new ByteReader(piece);
        days.open(in.readInt()).load(in);
    }

    public Standing standing() {
        return standing;
    }

    /** No batch with a lower try number is judged. */
    public long fenceFloor() {
        return fence.floor();
    }

    /** The cursor after the last chunk. */
    public Cursor end() {
        return outflow.end();
    }

    /** The memory that the listeners take. */
    public long listenerBytes() {
        return days.bytes();
    }

    public Image image() {
        return new Image(standing, outflow, fence, days);
    }

    public Effects apply(Entry entry) {
        Standing before = standing;
        standing = before.after(entry);
        int firstKept = Minutes.day(Minutes.of(standing.horizonMillis()));
        // Refused events are in the log too, though they leave nothing in a table.
        boolean forgotDay = days.forgetBefore(firstKept)
                || (before.horizonMillis() > 0 && firstKept > Minutes.day(Minutes.of(before.horizonMillis())));
        Split split = null;
        if (standing.openMinute() == before.openMinute()) {
            outflow.passTime(before.timeMillis(), standing.timeMillis());
        } else if (entry.splitChild() == 0 || standing.children().contains(entry.splitChild())) {
            outflow.sealThrough(standing.openMinute() - 1, 0);
        } else {
            outflow.sealThrough(standing.openMinute() - 1, entry.splitChild());
            split = splitOff(entry.splitChild());
        }
        List<Verdicts> verdicts = new ArrayList<>(entry.batches().size());
        for (EventBatch batch : entry.batches()) {
            verdicts.add(fence.admit(batch.stamp()) ? judge.judge(standing, batch) : new Verdicts(batch.count()));
        }
        return new Effects(verdicts, outflow.drain(), split, forgotDay);
    }

    /** The child takes the upper half's listeners. Rows name no listener, so those that wait for a later minute stay. */
    private Split splitOff(int child) {
        List<HashRange> halves = standing.range().split(2);
        Image image = new Image(
                standing.with(halves.getLast(), List.of()),
                new Outflow(genesis, outflow.end().child(child)),
                // A try names its shard, so none that was sent to this one can reach the child.
                new Fence(),
                days);
        standing = standing.with(
                halves.getFirst(),
                Stream.concat(standing.children().stream(), Stream.of(child)).toList());
        return new Split(child, image);
    }

    @Override
    public void close() {
        days.forgetBefore(Integer.MAX_VALUE);
    }
}
