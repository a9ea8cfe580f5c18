package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.formats.Json;
import hushcount.server.raft.RaftHost;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Origin;
import hushcount.server.view.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uses the wait for a node's first view to load the shards that it was to lead before it stopped, and to open their slots. That is only
 * a guess, so the replicas take no part in their groups, and the rest of the node counts them as closed. What the first view does not
 * bear out is dropped. Not thread-safe.
 */
final class HeadStart {
    private static final Logger LOG = LoggerFactory.getLogger(HeadStart.class);
    private static final FileFormat FORMAT = new FileFormat("HCLP", 1);

    /** By then the guess is stale, and its slots only take memory. */
    static final Duration LONGEST = Duration.ofSeconds(30);

    private record Lead(int shard, List<String> members, long lastRescue) {}

    private record Note(Origin origin, List<Lead> leads) {}

    private final Clock clock;
    private final String self;
    private final RaftHost raft;
    private final Path directory;
    private final Path file;
    private final Map<Integer, UpgradingMachine> machines = new TreeMap<>();
    private @Nullable Note note;
    private long beganNanos;
    private long budgetBytes;

    HeadStart(Clock clock, String self, RaftHost raft, Path directory) {
        this.clock = clock;
        this.self = self;
        this.raft = raft;
        this.directory = directory;
        file = directory.resolve("leads");
    }

    /** @param slotBytes what all their open slots may take */
    void begin(long slotBytes, BiFunction<Origin, Integer, UpgradingMachine> newMachine) throws IOException {
        beganNanos = clock.nanoTime();
        budgetBytes = slotBytes;
        try {
            note = Json.read(AtomicFile.read(file, FORMAT), Note.class);
        } catch (IOException missingOrDamaged) {
            return;
        }
        Set<Long> stored = raft.storedGroups();
        for (Lead lead : note.leads()) {
            if (stored.contains((long) lead.shard())) {
                UpgradingMachine machine = newMachine.apply(note.origin(), lead.shard());
                machines.put(lead.shard(), machine);
                raft.loadAhead(lead.shard(), lead.members(), machine);
            }
        }
    }

    /** To be repeated until the first view, since a machine knows what memory it needs only once it is loaded. One that has
     * listeners whose day is over is dropped, since nothing else would erase them from its memory. */
    void goOn(int firstKeptDay) throws IOException {
        if (clock.nanoTime() - beganNanos > LONGEST.toNanos()) {
            end();
        }
        for (var machine : new TreeMap<>(machines).entrySet()) {
            if (machine.getValue().oldestDay() < firstKeptDay) {
                drop(machine.getKey());
            }
        }
        List<UpgradingMachine> loading = List.copyOf(machines.values());
        long[] allowances = SlotMemory.divide(
                budgetBytes,
                0,
                loading.stream()
                        .map(machine -> new SlotMemory.Claim(SlotMemory.Rank.HEIR, machine.neededBytes()))
                        .toList());
        for (int at = 0; at < allowances.length; at++) {
            loading.get(at).allow(allowances[at]);
        }
    }

    /** Must come before anything else is done about the first view. */
    void dropUnlessBorneOutBy(Topology topology) throws IOException {
        Note guessed = note;
        if (guessed != null && !machines.isEmpty()) {
            Note actual = noteOf(topology);
            for (Lead lead : guessed.leads()) {
                if (!guessed.origin().equals(actual.origin()) || !actual.leads().contains(lead)) {
                    drop(lead.shard());
                }
            }
        }
    }

    /** The caller must open the shard's replica with it. */
    Optional<UpgradingMachine> take(int shard) {
        return Optional.ofNullable(machines.remove(shard));
    }

    /** Drops what was not taken. */
    void end() throws IOException {
        for (int shard : List.copyOf(machines.keySet())) {
            drop(shard);
        }
    }

    /** For the next start, which is only slower if this fails. */
    void remember(Topology topology) {
        Note next = noteOf(topology);
        if (!next.equals(note)) {
            note = next;
            try {
                Directories.create(directory);
                AtomicFile.write(file, FORMAT, Json.write(next));
            } catch (IOException e) {
                LOG.debug("Cannot note which ledgers this node leads", e);
            }
        }
    }

    void drop(int shard) throws IOException {
        UpgradingMachine machine = machines.remove(shard);
        if (machine != null) {
            raft.stop(shard);
            machine.close();
        }
    }

    /** The controller's nodes are not idle meanwhile, and all others wait for them. */
    private Note noteOf(Topology topology) {
        boolean waitsIdly = !topology.roster().controller().heldBy(self);
        return new Note(
                topology.origin(),
                topology.ledgers().stream()
                        .filter(shard -> waitsIdly && isOrdinaryLead(shard))
                        .map(shard -> new Lead(shard.id(), shard.placement().members(), shard.lastRescue()))
                        .toList());
    }

    /** A sole member and a survivor open in ways of their own. */
    private boolean isOrdinaryLead(LedgerShard shard) {
        List<String> members = shard.placement().members();
        return shard.placement().target().getFirst().equals(self)
                && members.contains(self)
                && members.size() > 1
                && shard.rescue() == null;
    }
}
