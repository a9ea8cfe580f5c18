package hushcount.server.control.state;

import hushcount.server.identity.Token;
import hushcount.server.view.Day;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Origin;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import hushcount.server.view.Schedule;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two views, for the log and for the nodes. Its size follows the change, not the cluster.
 *
 * @param base the version that it applies to; 0 if it holds a whole view
 * @param firstStoredDay earlier days are dropped. Stored formats 1 and 2 have none, and drop all that are not retained.
 */
public record ViewPatch(
        long base,
        long version,
        @Nullable TopologyPatch topology,
        @Nullable Schedule changedDays,
        @Nullable Integer firstStoredDay,
        Progress progress) {
    record TopologyPatch(
            long version,
            @Nullable Roster roster,
            @Nullable Origin origin,
            List<LedgerShard> changedLedgers,
            List<Integer> removedLedgers,
            Map<Integer, Placement> changedCounters,
            List<Token> tokens) {
        static TopologyPatch between(@Nullable Topology old, Topology now) {
            Map<Integer, LedgerShard> gone = byId(old);
            List<LedgerShard> ledgers = new ArrayList<>();
            for (LedgerShard shard : now.ledgers()) {
                if (!shard.equals(gone.remove(shard.id()))) {
                    ledgers.add(shard);
                }
            }
            Map<Integer, Placement> counters = new TreeMap<>();
            for (int shard = 0; shard < now.counters().size(); shard++) {
                if (old == null
                        || shard >= old.counters().size()
                        || !old.counters().get(shard).equals(now.counters().get(shard))) {
                    counters.put(shard, now.counters().get(shard));
                }
            }
            return new TopologyPatch(
                    now.version(),
                    old != null && old.roster().equals(now.roster()) ? null : now.roster(),
                    old != null && old.origin().equals(now.origin()) ? null : now.origin(),
                    ledgers,
                    List.copyOf(gone.keySet()),
                    counters,
                    now.tokens());
        }

        Topology applyTo(@Nullable Topology old) {
            Map<Integer, LedgerShard> ledgers = byId(old);
            removedLedgers.forEach(ledgers::remove);
            changedLedgers.forEach(shard -> ledgers.put(shard.id(), shard));
            List<Placement> counters = new ArrayList<>(old == null ? List.of() : old.counters());
            new TreeMap<>(changedCounters).forEach((shard, placement) -> {
                if (shard < counters.size()) {
                    counters.set(shard, placement);
                } else {
                    counters.add(placement);
                }
            });
            return new Topology(
                    version,
                    roster != null ? roster : Objects.requireNonNull(old).roster(),
                    origin != null ? origin : Objects.requireNonNull(old).origin(),
                    ledgers.values().stream().sorted(LedgerShard.BY_RANGE).toList(),
                    List.copyOf(counters),
                    tokens);
        }

        private static Map<Integer, LedgerShard> byId(@Nullable Topology topology) {
            Map<Integer, LedgerShard> shards = new TreeMap<>();
            if (topology != null) {
                topology.ledgers().forEach(shard -> shards.put(shard.id(), shard));
            }
            return shards;
        }
    }

    public static ViewPatch between(@Nullable View old, View now) {
        if (old == null) {
            return new ViewPatch(
                    0,
                    now.version(),
                    TopologyPatch.between(null, now.topology()),
                    now.schedule(),
                    null,
                    now.progress());
        }
        return new ViewPatch(
                old.version(),
                now.version(),
                old.topology().version() == now.topology().version()
                        ? null
                        : TopologyPatch.between(old.topology(), now.topology()),
                old.schedule().version() == now.schedule().version()
                        ? null
                        : changedDays(old.schedule(), now.schedule()),
                now.schedule().firstStoredDay(),
                now.progress());
    }

    /** Every node is sent the same bytes. */
    public byte[] pack() {
        return PatchCodec.pack(this);
    }

    public static ViewPatch unpack(byte[] packed) {
        return PatchCodec.unpack(packed);
    }

    /**
     * The view that results from this patch.
     *
     * @param old the view whose version is {@code base}; ignored if that is 0
     */
    public View applyTo(@Nullable View old) {
        if (base == 0) {
            return new View(
                    version,
                    Objects.requireNonNull(topology).applyTo(null),
                    Objects.requireNonNull(changedDays),
                    progress);
        }
        if (old == null || old.version() != base) {
            throw new IllegalArgumentException("a patch for version " + base + " does not fit this view");
        }
        return new View(
                version,
                topology == null ? old.topology() : topology.applyTo(old.topology()),
                changedDays == null ? old.schedule() : merge(old.schedule(), changedDays),
                progress);
    }

    private static Schedule changedDays(Schedule old, Schedule now) {
        Map<Integer, Day> before = old.days().stream().collect(Collectors.toMap(Day::number, day -> day));
        List<Day> changed = now.days().stream()
                .filter(day -> !day.equals(before.get(day.number())))
                .toList();
        return new Schedule(
                now.version(),
                now.firstMinute(),
                now.firstRetainedDay(),
                changed,
                now.expired(),
                now.unrecordedDays(),
                now.lost(),
                now.catalogue(),
                now.store(),
                now.lateness(),
                now.writer(),
                now.incidents(),
                now.importing(),
                now.daysOnWord(),
                now.hiddenBefore());
    }

    private Schedule merge(Schedule old, Schedule changes) {
        TreeMap<Integer, Day> days = new TreeMap<>();
        // Under the older formats, every day followed the schedule's first minute as that moved. So the view that they
        // leave
        // must not depend on the version from which their log is replayed.
        Stream<Day> kept = old.days().stream().map(day -> firstStoredDay == null ? day.withoutFirstMinute() : day);
        Stream.concat(kept, changes.days().stream()).forEach(day -> days.put(day.number(), day));
        List<Day> stored =
                List.copyOf(days.tailMap(Objects.requireNonNullElse(firstStoredDay, changes.firstRetainedDay()))
                        .values());
        return new Schedule(
                changes.version(),
                changes.firstMinute(),
                changes.firstRetainedDay(),
                stored,
                changes.expired(),
                changes.unrecordedDays(),
                changes.lost(),
                changes.catalogue(),
                changes.store(),
                changes.lateness(),
                changes.writer(),
                changes.incidents(),
                changes.importing(),
                changes.daysOnWord(),
                changes.hiddenBefore());
    }
}
