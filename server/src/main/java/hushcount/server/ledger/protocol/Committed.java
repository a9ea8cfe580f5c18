package hushcount.server.ledger.protocol;

import hushcount.privacy.Calibration;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.files.Reading;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Fence;
import hushcount.server.ledger.state.Outflow;
import hushcount.server.ledger.state.Standing;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.view.Origin;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What every copy of a shard makes of the committed log, apart from its listeners, which go to the copy's files. The same
 * entries give the same chunks on every copy, byte for byte. Not thread-safe.
 */
public final class Committed {
    /** Effects for the copy's files. */
    public record DayEffects(int day, Calibration calibration, Effects effects) {}

    /** A shard that a seal has split off. It takes the listeners in its range as they were before the entry's effects. */
    public record Child(int shard, Committed state) {}

    /**
     * All that an entry leads to.
     *
     * @param firstWholeDay earlier days' effects were erased in the log, so the copy must erase the rest of them before it goes on
     */
    public record Outcome(List<Chunk> chunks, @Nullable Child child, List<DayEffects> effects, int firstWholeDay) {}

    private final Genesis genesis;
    private final Outflow outflow;
    private final Fence fence;
    private final RowChecker rows;
    private Position position;
    private Standing standing;

    private Committed(Genesis genesis, Position position, Standing standing, Outflow outflow, Fence fence) {
        this.genesis = genesis;
        this.position = position;
        this.standing = standing;
        this.outflow = outflow;
        this.fence = fence;
        this.rows = new RowChecker(genesis.countKey());
    }

    public static Committed empty(Genesis genesis, Origin origin, Origin.Shard shard) {
        Outflow outflow = new Outflow(genesis, Cursor.first(shard.id(), origin.firstMinute()));
        return new Committed(genesis, Position.START, Standing.first(origin, shard), outflow, new Fence());
    }

    public static Committed decode(Genesis genesis, byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return readFrom(genesis, Position.readFrom(in), in);
    }

    /** Goes on from a ledger of an older format, whose standing, outflow and fence the bytes hold. */
    public static Committed takingOver(Genesis genesis, byte[] handover) {
        return readFrom(genesis, Position.START, new ByteReader(handover));
    }

    private static Committed readFrom(Genesis genesis, Position position, ByteReader in) {
        return new Committed(
                genesis, position, Standing.readFrom(in), Outflow.readFrom(in, genesis), Fence.readFrom(in));
    }

    /** Whether it is as {@link #empty} made it. */
    public boolean isBlank() {
        return position.equals(Position.START) && standing.timeMillis() == 0;
    }

    /** The file that holds these bytes carries their version. */
    public byte[] encode() {
        ByteWriter out = new ByteWriter();
        position.writeTo(out);
        standing.writeTo(out);
        outflow.writeTo(out);
        fence.writeTo(out);
        return out.toByteArray();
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

    /** This state for {@link Judging}, which closes the reading. That must show exactly the effects applied so far. */
    public Commit commit(Reading reading) {
        return new Commit(
                position, standing, position.opensEpoch() ? fence.copy() : null, outflow.roomAhead(), reading);
    }

    /**
     * Returns nothing, and changes nothing, if the entry was judged on another state.
     *
     * @throws MismatchException if its rows and effects disagree. This object must not be used afterwards.
     */
    public Optional<Outcome> apply(JudgedEntry entry) {
        if (!entry.position().follows(position)) {
            return Optional.empty();
        }
        position = entry.position();
        Child child = advance(entry.advance());
        entry.stamps().forEach(fence::admit);
        List<DayEffects> effects = new ArrayList<>();
        int firstWholeDay = 0;
        for (JudgedEntry.DayPart part : entry.days()) {
            Calibration calibration = standing.rulesOf(part.day())
                    .map(DayRules::calibration)
                    .orElseThrow(() -> new MismatchException("it has events of a day without rules"));
            rows.pass(part, calibration, outflow);
            if (part.isErased()) {
                firstWholeDay = Math.max(firstWholeDay, part.day() + 1);
            } else {
                effects.add(new DayEffects(part.day(), calibration, part.effects()));
            }
        }
        return Optional.of(new Outcome(outflow.drain(), child, effects, firstWholeDay));
    }

    private @Nullable Child advance(Advance advance) {
        Standing before = standing;
        standing = advance.from(before);
        int child = standing.children().equals(before.children()) ? 0 : advance.splitChild();
        outflow.advance(before, standing, child, Entry.NO_SALT);
        if (child == 0) {
            return null;
        }
        // Rows name no listener, so those that wait for a later minute stay here. A try names its shard, so none that
        // was sent
        // to this one can reach the child, whose fence starts empty.
        Standing upper = standing.with(before.range().split(2).getLast(), List.of());
        Outflow noRows = new Outflow(genesis, outflow.end().child(child));
        return new Child(child, new Committed(genesis, Position.START, upper, noRows, new Fence()));
    }
}
