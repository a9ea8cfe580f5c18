package hushcount.server.ledger;

import hushcount.server.ledger.leader.Proposer;
import hushcount.server.ledger.state.Standing;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.view.Origin;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A shard's state on one node, as the node's other parts see it. Any thread may call these. */
interface ShardMachine extends ReplicatedMachine, AutoCloseable {
    /** How a leader logs through this machine, which that replica feeds. */
    Proposer.Log logOn(Replica replica);

    boolean beginsAt(Origin origin);

    Outbox outbox();

    /** Null while the machine has no state. */
    @Nullable
    Standing standing();

    /** No batch with a lower try number is judged. */
    long fenceFloor();

    /** The memory that listeners take now. */
    long listenerBytes();

    /** The memory that they would take if this copy led. */
    long neededBytes();

    /** About what the next snapshot will write. */
    long imageBytes();

    /** Whether its files have so much upkeep waiting that the shard should take no more events. */
    boolean isBehind();

    /** Whether it is opening its listeners, so that a lead should not be handed to it yet. */
    boolean isWarmingUp();

    /** See {@link Horizon#firstKeptDay}. */
    void keepFrom(int day);

    /** Whether the last snapshot that was offered did not fit on the disk. */
    boolean lacksDisk();

    /** Frees the state and deletes the outbox. */
    @Override
    void close() throws IOException;
}
