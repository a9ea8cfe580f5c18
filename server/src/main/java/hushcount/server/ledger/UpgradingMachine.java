package hushcount.server.ledger;

import hushcount.server.ledger.leader.Proposer;
import hushcount.server.ledger.legacy.Erasure;
import hushcount.server.ledger.legacy.ErasureNote;
import hushcount.server.ledger.legacy.OlderEntries;
import hushcount.server.ledger.legacy.OlderLedger;
import hushcount.server.ledger.legacy.judge.Ledger;
import hushcount.server.ledger.protocol.Committed;
import hushcount.server.ledger.protocol.JudgedEntry;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Standing;
import hushcount.server.raft.NotLeaderException;
import hushcount.server.raft.Replica;
import hushcount.server.view.Origin;
import hushcount.wire.EventColumns;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The one seam to the older stored formats. While a shard has a day of theirs, an {@link OlderLedger} judges in this machine's
 * place. It then hands over, and is only asked for ids until its days pass the horizon. Without one, this class adds nothing.
 */
final class UpgradingMachine extends LedgerMachine {
    private final Upgrade upgrade;
    private final ErasureNote erased;
    private volatile @Nullable OlderLedger older;
    /** From the order to unload until the next load is admitted. */
    private volatile boolean lacksMemory;

    UpgradingMachine(Setting setting, Upgrade upgrade) {
        super(setting);
        this.upgrade = upgrade;
        erased = upgrade.noteOf(setting.shard());
    }

    @Override
    Proposer.Log logOn(Replica replica) {
        Proposer.Log judgingFirst = super.logOn(replica);
        return entry -> olderJudge() == null && !beginsOlderDay(entry.rules())
                ? judgingFirst.add(entry)
                : replica.propose(OlderEntries.encodeFinishing(entry)).thenApply(answer -> verdictsIn(answer, entry));
    }

    @Override
    long listenerBytes() {
        return super.listenerBytes() + olderBytes();
    }

    @Override
    long neededBytes() {
        return super.neededBytes() + olderBytes();
    }

    @Override
    long diskBytes() {
        OlderLedger present = older;
        return super.diskBytes() + (present == null ? 0 : Capacity.DISK_PER_IMAGE * present.imageBytes());
    }

    @Override
    long imageBytes() {
        OlderLedger present = older;
        return super.imageBytes() + (present == null ? 0 : present.imageBytes());
    }

    @Override
    public boolean keepsStateInFiles() {
        return older == null;
    }

    /** Whether every event makes it take more memory, even as a follower. */
    boolean judgesAsItApplies() {
        return olderJudge() != null;
    }

    boolean waitsForMemory() {
        return upgrade.loads.keepsWaiting(setting.shard());
    }

    /** Makes the replica start again, which drops the state and loads it only when it fits. */
    void unloadOlder() {
        lacksMemory = true;
    }

    @Override
    public void check() throws IOException {
        if (lacksMemory) {
            throw new IOException("this node lacks the memory for a day that an older version began");
        }
        super.check();
    }

    @Override
    public void requireStorable(byte[] entry) throws IOException {
        erased.requireStorable(entry);
    }

    @Override
    public boolean mayLoad(Optional<Path> snapshot) throws IOException {
        Optional<Path> tables = snapshot.filter(OlderLedger::isIn);
        // Without tables in the snapshot, the log alone may have outgrown the memory.
        if (tables.isPresent()
                || (lacksMemory && snapshot.filter(LedgerMachine::isIn).isEmpty())) {
            close();
            long bytes = tables.isPresent()
                    ? OlderLedger.bytesToLoad(tables.get(), ids -> upgrade.scratch.expect(setting.shard(), ids))
                    : 0;
            if (!upgrade.loads.admits(setting.shard(), bytes)) {
                upgrade.scratch.expectNothing(setting.shard());
                return false;
            }
        }
        lacksMemory = false;
        return true;
    }

    @Override
    public byte[] apply(long index, byte[] entry) throws IOException {
        if (JudgedEntry.isOne(entry)) {
            // A leader that proposed this has applied the handover, and so has every copy that gets here.
            byte[] answer = super.apply(index, entry);
            forgetOlderDays();
            return answer;
        }
        check();
        if (isBlank()) {
            close();
            Origin.Shard first = setting.firstShard().orElseThrow();
            begin(
                    OlderLedger.empty(
                            setting.genesis(), upgrade.scratch, setting.origin(), first, upgrade.mostUndoBytes),
                    null);
        }
        OlderLedger judge = olderJudge();
        return judge == null ? NOT_APPLIED : applyOlder(judge, entry);
    }

    @Override
    public Remainder snapshot(Path snapshot) throws IOException {
        OlderLedger present = older;
        if (present == null) {
            return super.snapshot(snapshot);
        }
        Remainder rest = isLoaded() ? super.snapshot(snapshot) : linkOutbox(snapshot);
        OlderLedger.Writing image = present.snapshot(snapshot);
        return () -> {
            try {
                image.write();
            } finally {
                rest.write();
            }
        };
    }

    @Override
    public void reset() throws IOException {
        endLoad();
        super.reset();
    }

    @Override
    public void restore(Path snapshot) throws IOException {
        close();
        try {
            OlderLedger found = OlderLedger.isIn(snapshot)
                    ? OlderLedger.read(setting.genesis(), upgrade.scratch, snapshot, upgrade.mostUndoBytes)
                    : null;
            if (found != null && !isIn(snapshot)) {
                begin(found, snapshot);
            } else {
                older = found;
                load(snapshot);
            }
            followErasure();
        } finally {
            endLoad();
        }
    }

    @Override
    public void close() throws IOException {
        // First, so that no judge which finds the older ids gone can still get an entry proposed.
        super.close();
        dropOlder();
    }

    @Override
    void findOlderIds(EventColumns events, int[] countedMinutes) {
        OlderLedger present = older;
        if (present == null) {
            Arrays.fill(countedMinutes, -1);
        } else {
            present.findCounted(events, countedMinutes);
        }
    }

    /** The child gets the older ids of all the parent's listeners, which does no harm for the hour that they last. */
    @Override
    void addToSeed(Path seed) throws IOException {
        OlderLedger present = older;
        if (present != null) {
            present.snapshot(seed).write();
        }
    }

    /** An older program may have planned a day, and stopped before this shard had logged anything. */
    private boolean beginsOlderDay(List<DayRules> news) {
        Standing now = standing();
        return now != null && now.timeMillis() == 0 && news.stream().anyMatch(DayRules::needOlderTables);
    }

    /** Null unless it still judges. */
    private @Nullable OlderLedger olderJudge() {
        return isLoaded() ? null : older;
    }

    long olderBytes() {
        OlderLedger present = older;
        return present == null ? 0 : present.listenerBytes();
    }

    private void endLoad() {
        upgrade.scratch.expectNothing(setting.shard());
        upgrade.loads.release(setting.shard());
    }

    private void begin(OlderLedger judge, @Nullable Path snapshot) throws IOException {
        older = judge;
        outbox().restart(judge.end(), snapshot);
        publish(judge.standing(), judge.fenceFloor());
    }

    private byte[] applyOlder(OlderLedger judge, byte[] entry) throws IOException {
        Ledger.Effects effects = judge.apply(entry);
        try (Ledger.Split split = effects.split()) {
            followErasure();
            handOn(effects.chunks(), judge.standing(), judge.fenceFloor());
            if (split != null) {
                Path seed = newSeed();
                judge.write(split.image(), seed);
                setting.surroundings().childBorn(split.child(), seed);
            }
        }
        if (effects.forgotDay() || effects.split() != null) {
            setting.surroundings().listenersDropped(setting.shard());
        }
        if (judge.isFinished()) {
            takeOver(Committed.takingOver(setting.genesis(), judge.handOver()));
            forgetOlderDays();
        }
        return Entry.encodeAnswer(effects.verdicts());
    }

    /** Without the older ids, events of their days must be late here, whatever the committed horizon is. */
    private void followErasure() throws IOException {
        Optional<Erasure> erasure = Optional.ofNullable(older).flatMap(OlderLedger::erasure);
        if (erasure.isPresent()) {
            keepFrom(erasure.get().firstKeptDay());
            erased.write(erasure.get());
        }
    }

    /** Goes by the committed horizon alone, which no leader's lags behind. So an id is never unknown while its event is not late. */
    private void forgetOlderDays() {
        OlderLedger present = older;
        Standing now = standing();
        if (present != null && now != null && !present.forgetBefore(now.firstKeptDay())) {
            dropOlder();
        }
    }

    private void dropOlder() {
        Optional.ofNullable(older).ifPresent(OlderLedger::close);
        older = null;
    }

    /** An entry that came after the handover was not applied. */
    private List<Verdicts> verdictsIn(byte[] answer, Entry entry) {
        if (answer.length == 0 && !entry.batches().isEmpty()) {
            throw new NotLeaderException(setting.shard(), Optional.empty());
        }
        return Entry.decodeAnswer(answer);
    }
}
