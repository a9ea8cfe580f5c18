package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.server.ledger.Load.Stage;
import hushcount.server.view.LedgerShard;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * Which of this node's ledger copies their shards cannot do without. While no other node leads a shard, that is its first
 * deciding copy, and a later one that stands in because all before it are silent or only store.
 */
final class NeededCopies {
    /** Copies that start together pass their gates within this. */
    private static final Duration STAND_IN_AFTER = Duration.ofSeconds(3);

    private final Clock clock;
    private final String self;
    private final BiFunction<String, Integer, Optional<Stage>> peerStages;
    private final Set<Integer> firsts = ConcurrentHashMap.newKeySet();
    private final Set<Integer> standIns = ConcurrentHashMap.newKeySet();
    private final Set<Integer> ledElsewhere = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Long> forsakenSinceNanos = new HashMap<>();

    /** @param peerStages by node and shard; empty while unknown */
    NeededCopies(Clock clock, String self, BiFunction<String, Integer, Optional<Stage>> peerStages) {
        this.clock = clock;
        this.self = self;
        this.peerStages = peerStages;
    }

    /** Must precede the copy's first load. */
    void follow(LedgerShard shard) {
        mark(firsts, shard, isToDecide(shard) && earlier(shard).isEmpty());
    }

    /** Unless memory is short, it makes no difference who is needed, and peers are not asked. For one thread. */
    void review(Load load, boolean memoryIsShort) {
        LedgerShard shard = load.shard();
        if (!isToDecide(shard) || !(memoryIsShort || standsIn(shard.id()))) {
            standIns.remove(shard.id());
            ledElsewhere.remove(shard.id());
            forsakenSinceNanos.remove(shard.id());
            return;
        }
        boolean led = any(others(shard), shard, Stage.LEADS::equals);
        // Once it has begun it goes on, or an earlier copy that tries again and again would keep both from finishing.
        boolean goesOn = standsIn(shard.id()) && !load.storesOnly();
        boolean due = hasBeenForsaken(load);
        mark(ledElsewhere, shard, led);
        mark(standIns, shard, !led && (goesOn || due));
    }

    boolean includes(int shard) {
        return standsIn(shard) || (firsts.contains(shard) && !ledElsewhere.contains(shard));
    }

    boolean standsIn(int shard) {
        return standIns.contains(shard);
    }

    boolean isDecidedByEarlierCopy(LedgerShard shard) {
        return any(earlier(shard), shard, Stage::decides);
    }

    boolean isDecidedElsewhere(LedgerShard shard) {
        return any(others(shard), shard, Stage::decides);
    }

    private boolean hasBeenForsaken(Load load) {
        long now = clock.nanoTime();
        if (!isForsaken(load)) {
            forsakenSinceNanos.remove(load.shard().id());
            return false;
        }
        return now - forsakenSinceNanos.computeIfAbsent(load.shard().id(), _ -> now) >= STAND_IN_AFTER.toNanos();
    }

    /** Behind the gate it has not even heard a majority, so its peers may only be starting. */
    private boolean isForsaken(Load load) {
        List<String> earlier = earlier(load.shard());
        return load.stage() != Stage.OUT
                && !earlier.isEmpty()
                && earlier.stream()
                        .allMatch(node -> is(node, load.shard(), stage -> stage == Stage.OUT || stage == Stage.STORES));
    }

    private boolean any(List<String> nodes, LedgerShard shard, Predicate<Stage> condition) {
        return nodes.stream().anyMatch(node -> is(node, shard, condition));
    }

    private boolean is(String node, LedgerShard shard, Predicate<Stage> condition) {
        return peerStages.apply(node, shard.id()).filter(condition).isPresent();
    }

    private boolean isToDecide(LedgerShard shard) {
        return !shard.isOnlyStoredBy(self);
    }

    /** A newcomer comes after all members. */
    private List<String> earlier(LedgerShard shard) {
        return shard.placement().members().stream()
                .filter(node -> !shard.isOnlyStoredBy(node))
                .takeWhile(node -> !node.equals(self))
                .toList();
    }

    private List<String> others(LedgerShard shard) {
        return shard.placement().holders().stream()
                .filter(node -> !node.equals(self))
                .toList();
    }

    private static void mark(Set<Integer> shards, LedgerShard shard, boolean belongs) {
        var _ = belongs ? shards.add(shard.id()) : shards.remove(shard.id());
    }
}
