package hushcount.server.ledger.protocol;

import hushcount.privacy.Calibration;
import hushcount.server.catalogue.PriceTables;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.files.Reading;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.ShardState;
import hushcount.server.ledger.state.Standing;
import hushcount.server.shuffle.outbox.Chunk;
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
public final class Committed extends ShardState {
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

    private final RowChecker rows;
    private Position position;

    private Committed(Position position, ShardState parts) {
        super(parts);
        this.position = position;
        this.rows = new RowChecker(genesis.countKey());
    }

    public static Committed empty(Genesis genesis, Origin origin, Origin.Shard shard) {
        return new Committed(Position.START, first(genesis, origin, shard));
    }

    public static Committed decode(Genesis genesis, byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new Committed(Position.readFrom(in), readFrom(in, genesis));
    }

    /** Goes on from a ledger of an older format, whose standing, outflow and fence the bytes hold. */
    public static Committed takingOver(Genesis genesis, byte[] handover) {
        return new Committed(Position.START, readFrom(new ByteReader(handover), genesis));
    }

    /** Whether it is as {@link #empty} made it. */
    public boolean isBlank() {
        return position.equals(Position.START) && standing.timeMillis() == 0;
    }

    public Position position() {
        return position;
    }

    /** The file that holds these bytes carries their version. */
    public byte[] encode() {
        ByteWriter out = new ByteWriter();
        position.writeTo(out);
        writeTo(out);
        return out.toByteArray();
    }

    /** This state for {@link Judging}, which closes the reading. That must show exactly the effects applied so far. */
    public Commit commit(Reading reading) {
        return new Commit(
                position, standing, position.opensEpoch() ? fence.copy() : null, outflow.bytesAhead(), reading);
    }

    /** Leaves the prices that the entry charged unchecked, if its day has any. */
    public Optional<Outcome> apply(JudgedEntry entry) {
        return apply(entry, PriceTables.NONE);
    }

    /**
     * Returns nothing, and changes nothing, if the entry was judged on another state.
     *
     * @throws MismatchException if its rows and effects disagree. This object must not be used afterwards.
     */
    public Optional<Outcome> apply(JudgedEntry entry, PriceTables prices) {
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
            rows.pass(part, calibration, prices, outflow);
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
        return child == 0 ? null : new Child(child, new Committed(Position.START, stateOfChild(child, before.range())));
    }
}
