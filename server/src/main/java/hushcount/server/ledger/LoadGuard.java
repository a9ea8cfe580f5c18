package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.server.view.NodeMemory;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps loads from outgrowing the node's memory, which refusing events cannot do. The controller cannot either after a
 * power cut, since a shard has only one storing copy. A load reserves its size, or is put off, and its copy only stores
 * meanwhile. {@linkplain NeededCopies A needed copy} goes before the others, may overfill the node, and takes the room of
 * copies whose shards another node decides.
 */
final class LoadGuard {
    /** By then the heap has shrunk, which may be enough. */
    private static final Duration LATER_COPY_YIELDS_AFTER = Duration.ofSeconds(2);
    /** By then a later copy has yielded if it had to, and this node knows. So both do not go. */
    private static final Duration ANY_COPY_YIELDS_AFTER = Duration.ofSeconds(12);

    private final Clock clock;
    private final NeededCopies needed;
    private final Supplier<NodeMemory> memory;
    private final LongSupplier survivableBytes;
    private final Map<Integer, Long> reservedBytes = new HashMap<>();
    /** Loads that were given up before they had reached their full size. */
    private final Set<Integer> cutShort = new HashSet<>();
    /** Copies that may have overfilled the node in another's place. */
    private final Set<Integer> stoodIn = new HashSet<>();

    private volatile long awaitedBytes;
    private long awaitedSinceNanos;

    /** @param survivableBytes how much more the process can take without being killed */
    LoadGuard(Clock clock, NeededCopies needed, Supplier<NodeMemory> memory, LongSupplier survivableBytes) {
        this.clock = clock;
        this.needed = needed;
        this.memory = memory;
        this.survivableBytes = survivableBytes;
    }

    /** If it does, the bytes are reserved until {@link #release}. */
    synchronized boolean admits(int shard, long bytes) {
        release(shard);
        boolean fits = fits(shard, bytes + allReservedBytes());
        if (fits) {
            reservedBytes.put(shard, Math.max(0, bytes));
        }
        return fits;
    }

    /** For when the copy's own size shows what was loaded, or the load is over. */
    synchronized void release(int shard) {
        reservedBytes.remove(shard);
    }

    /** The memory, less what needed copies wait for. Shown that, the controller unloads others. */
    NodeMemory memory() {
        return memory.get().afterFreeing(-awaitedBytes);
    }

    boolean keepsAShardWaiting() {
        return awaitedBytes > 0;
    }

    /** Gives up at most one copy, and takes one up again that would fit. For one thread. */
    void review(Collection<? extends Load> copies) {
        List<Load> loads = List.copyOf(copies);
        boolean isShort = memory.get().critical() || loads.stream().anyMatch(load -> load.putOffBytes() > 0);
        for (Load load : loads) {
            needed.review(load, isShort);
            if (needed.standsIn(idOf(load))) {
                stoodIn.add(idOf(load));
            } else if (load.storesOnly() || !isShort) {
                stoodIn.remove(idOf(load));
            }
        }
        List<Load> waiting = loads.stream()
                .filter(load -> load.putOffBytes() > 0 && load.heldBytes() == 0)
                .toList();
        noteAwaited(waiting);
        List<Load> holding = loads.stream()
                .filter(load -> load.heldBytes() > 0 && !load.storesOnly())
                .toList();
        long freeing = heldBy(loads.stream().filter(Load::storesOnly).toList());
        outgrownOrInItsWay(holding)
                .or(() -> relievedStandIn(holding))
                .or(() -> inTheWayOf(waiting, holding, freeing))
                .ifPresent(this::giveUp);
        waiting.stream()
                .filter(load -> fits(idOf(load), wantedBytes(load) + allReservedBytes()))
                .max(leastNeededFirst())
                .ifPresent(load -> {
                    cutShort.remove(idOf(load));
                    load.takeUp();
                });
    }

    private void noteAwaited(List<Load> waiting) {
        if (awaitedBytes == 0) {
            awaitedSinceNanos = clock.nanoTime();
        }
        awaitedBytes = waiting.stream()
                .filter(this::isNeeded)
                .mapToLong(Load::putOffBytes)
                .sum();
    }

    private Optional<Load> outgrownOrInItsWay(List<Load> holding) {
        return holding.stream()
                .filter(load -> !fits(idOf(load), 0) && !load.stage().decides())
                .min(leastNeededFirst().thenComparingLong(load -> -load.heldBytes()))
                .map(outgrown -> dispensable(holding, Duration.ZERO).stream()
                        .filter(_ -> isNeeded(outgrown))
                        .findFirst()
                        .orElse(outgrown));
    }

    /** A full node would make its shards refuse events. */
    private Optional<Load> relievedStandIn(List<Load> holding) {
        return holding.stream()
                .filter(load -> stoodIn.contains(idOf(load)) && memory.get().critical())
                .filter(load -> needed.isDecidedByEarlierCopy(load.shard()))
                .findFirst();
    }

    private Optional<Load> inTheWayOf(List<Load> waiting, List<Load> holding, long freeingBytes) {
        Duration waited = Duration.ofNanos(clock.nanoTime() - awaitedSinceNanos);
        if (awaitedBytes == 0 || waited.compareTo(LATER_COPY_YIELDS_AFTER) < 0) {
            return Optional.empty();
        }
        long lacking = waiting.stream()
                        .filter(this::isNeeded)
                        .mapToLong(Load::putOffBytes)
                        .min()
                        .orElse(0)
                + allReservedBytes()
                - survivableBytes.getAsLong()
                - freeingBytes;
        List<Load> dispensable = dispensable(holding, waited);
        return dispensable.stream().findFirst().filter(_ -> lacking > 0 && lacking <= heldBy(dispensable));
    }

    /** The copies that decide beside another node's, later ones first. */
    private List<Load> dispensable(List<Load> holding, Duration waited) {
        boolean anyYields = waited.compareTo(ANY_COPY_YIELDS_AFTER) >= 0;
        return holding.stream()
                .filter(load -> load.stage().decides())
                .filter(load -> anyYields
                        ? needed.isDecidedElsewhere(load.shard())
                        : needed.isDecidedByEarlierCopy(load.shard()))
                .sorted(Comparator.comparing(load -> !needed.isDecidedByEarlierCopy(load.shard())))
                .toList();
    }

    private void giveUp(Load load) {
        if (!load.stage().decides()) {
            cutShort.add(idOf(load));
        }
        load.giveUp();
    }

    /** A load that was cut short waits for a quarter more, unless its shard waits for it. */
    private long wantedBytes(Load load) {
        return cutShort.contains(idOf(load)) && !isNeeded(load) ? load.putOffBytes() * 5 / 4 : load.putOffBytes();
    }

    private Comparator<Load> leastNeededFirst() {
        return Comparator.comparing(this::isNeeded).thenComparing(load -> !needed.standsIn(idOf(load)));
    }

    private boolean isNeeded(Load load) {
        return needed.includes(idOf(load));
    }

    private boolean fits(int shard, long bytes) {
        return needed.includes(shard)
                ? bytes <= survivableBytes.getAsLong()
                : !memory().afterFreeing(-bytes).critical();
    }

    private synchronized long allReservedBytes() {
        return reservedBytes.values().stream().mapToLong(Long::longValue).sum();
    }

    private static long heldBy(List<Load> loads) {
        return loads.stream().mapToLong(Load::heldBytes).sum();
    }

    private static int idOf(Load load) {
        return load.shard().id();
    }
}
