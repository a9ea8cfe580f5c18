package hushcount.server.ledger.state;

import hushcount.server.identity.Genesis;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.view.Origin;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import java.util.List;

/**
 * All of a shard's state apart from its listeners. Every stored format has it in the same form, so the ledger of an older
 * format hands it over as it is. Not thread-safe.
 */
public class ShardState {
    protected final Genesis genesis;
    protected final Outflow outflow;
    protected final Fence fence;
    protected Standing standing;

    private ShardState(Genesis genesis, Standing standing, Outflow outflow, Fence fence) {
        this.genesis = genesis;
        this.standing = standing;
        this.outflow = outflow;
        this.fence = fence;
    }

    /** Takes over the parts of another, which must not be used afterwards. */
    protected ShardState(ShardState parts) {
        this(parts.genesis, parts.standing, parts.outflow, parts.fence);
    }

    /** Of a shard that begins empty. */
    protected static ShardState first(Genesis genesis, Origin origin, Origin.Shard shard) {
        Outflow outflow = new Outflow(genesis, Cursor.first(shard.id(), origin.firstMinute()));
        return new ShardState(genesis, Standing.first(origin, shard), outflow, new Fence());
    }

    protected static ShardState readFrom(ByteReader in, Genesis genesis) {
        return new ShardState(genesis, Standing.readFrom(in), Outflow.readFrom(in, genesis), Fence.readFrom(in));
    }

    /** As older formats' first snapshots of a child have it. */
    protected static ShardState readWithoutFence(ByteReader in, Genesis genesis) {
        return new ShardState(genesis, Standing.readFrom(in), Outflow.readFrom(in, genesis), new Fence());
    }

    public final void writeTo(ByteWriter out) {
        standing.writeTo(out);
        outflow.writeTo(out);
        fence.writeTo(out);
    }

    /**
     * The first state of a child that the last seal has split off. Rows name no listener, so those that wait for a later minute
     * stay here. A try names its shard, so none that was sent to this one can reach the child, whose fence starts empty.
     *
     * @param whole this shard's range before the split
     */
    protected final ShardState stateOfChild(int child, HashRange whole) {
        Standing upper = standing.with(whole.split(2).getLast(), List.of());
        return new ShardState(genesis, upper, new Outflow(genesis, outflow.end().child(child)), new Fence());
    }

    public final Standing standing() {
        return standing;
    }

    /** No batch with a lower try number is judged. */
    public final long fenceFloor() {
        return fence.floor();
    }

    /** The cursor after the last chunk. */
    public final Cursor end() {
        return outflow.end();
    }
}
