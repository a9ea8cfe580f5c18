package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.DayRuns;
import hushcount.server.admin.LedgerTrouble;
import hushcount.server.admin.NodeRelease;
import hushcount.server.admin.NodeReport;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.admin.NodeReport.Seal;
import hushcount.server.admin.NodeReport.Seals;
import hushcount.server.admin.PriceCheck;
import hushcount.server.admin.Space;
import hushcount.server.control.orders.Administration;
import hushcount.server.control.placement.Planner;
import hushcount.server.control.release.Agreement;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.reports.Heartbeat;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.reports.Silence;
import hushcount.server.control.state.Change;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.Invariants;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.settings.Settings;
import hushcount.server.view.ClockOffset;
import hushcount.server.view.Day;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.NodeMemory;
import hushcount.server.view.Placement;
import hushcount.server.view.Publication;
import hushcount.server.view.Topology;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A controller's state with imagined nodes, which do at once whatever the topology asks. */
public final class PaperCluster {
    public static final Instant START = Instant.parse("2026-03-05T23:00:00Z");
    public static final int FIRST_MINUTE = Minutes.of(START.toEpochMilli());
    public static final long SHARD_BYTES = 200 << 20;
    public static final long MEMORY_BYTES = 4L << 30;

    public final NodeReports nodeReports = new NodeReports();
    public final Set<String> down = new HashSet<>();
    /** Nodes that are up, but whose ledger copies do not work. */
    public final Set<String> gated = new HashSet<>();

    final Map<String, NodeReport.ControllerCopy> controllerCopies = new HashMap<>();
    public final Map<String, NodeRelease> releases = new HashMap<>();
    public final Set<String> failedDisks = new HashSet<>();
    public final Set<String> fullDisks = new HashSet<>();
    public final Map<String, List<String>> backlogs = new HashMap<>();
    /** For each node named, the last minute that its counters save. */
    public final Map<String, Integer> stuckAt = new HashMap<>();
    /** Nodes that are up, but that the ledgers' leaders cannot reach. */
    public final Set<String> leftOut = new HashSet<>();

    /** Nodes that stay behind the ledgers' leaders. */
    public final Set<String> slow = new HashSet<>();

    /** Survivors that have found that they lack a release. */
    public final Set<String> disproven = new HashSet<>();

    /** Nodes that are up, but finish no move. */
    public final Set<String> neverArriving = new HashSet<>();

    public final Set<String> lackingDisk = new HashSet<>();

    public final Set<String> crowded = new HashSet<>();
    public final Set<String> withoutSharedFiles = new HashSet<>();

    /** For each node named, the memory that its tables may take. The others have plenty. */
    public final Map<String, Long> spareMemory = new HashMap<>();

    /** For each node named, how many times as much it has of cores, memory and disk. */
    public final Map<String, Integer> sizes = new HashMap<>();

    /** The nodes that are not named have not measured it. */
    public final Map<String, NodeReport.Load> loads = new HashMap<>();

    /** What each counter copy takes of that memory. */
    public long counterCopyBytes;

    /** For each node named, the disk that its ledger copies may take in all. The others have plenty. */
    public final Map<String, Long> diskLimits = new HashMap<>();

    /** The memory that a ledger's leader needs. Every copy takes {@link #SHARD_BYTES} of disk. */
    public ToLongFunction<LedgerShard> leadBytes = _ -> SHARD_BYTES;

    public Function<String, PriceCheck> priceChecks = _ -> null;

    public ControllerState state;
    /** The counter shards whose copies lack a closed day. */
    public final Set<Integer> lacking = new HashSet<>();
    /** The nodes whose such copies have a damaged file of it. */
    public final Set<String> withRemnants = new HashSet<>();

    /** The nodes that have that day after all, and do not pass it on. */
    public final Set<String> withLastCopies = new HashSet<>();

    /** Nodes that report a copy of every ledger, also of those that they should have removed. */
    public final Set<String> withFormerCopies = new HashSet<>();

    public final Set<String> withUnknownDay = new HashSet<>();

    /** What each copy of a ledger reports, from the next minute on. */
    public int furtherSealedMinutes;

    public Function<LedgerShard, List<Seal>> seals =
            _ -> Collections.nCopies(state.progress().mostMinutesAtOnce(), new Seal(0, List.of()));

    public int unsavedMinutes;
    /** The nodes have lost what they had in memory, and no ledger has applied its log again. */
    public boolean restarted;

    private BiFunction<String, Integer, List<Agreement.Claim>> lastClaims = (_, _) -> List.of();
    private long millis;
    private int secretsDrawn;

    public PaperCluster(int nodes, int zones) {
        this(nodes, zones, Settings.DEFAULT);
    }

    public PaperCluster(int nodes, int zones, Settings settings) {
        List<NodeAddress> addresses =
                IntStream.range(0, nodes).mapToObj(i -> node(i, zones)).toList();
        Genesis genesis = Genesis.create(
                addresses, settings, List.of(Token.of("root", Role.OPERATOR, "secret")), START.toEpochMilli());
        state = Calendar.create(genesis, START.toEpochMilli());
        nodeReports.advance(0, state.topology().roster());
        freeze(START.toEpochMilli());
    }

    public void useRealClock() {
        commit(state.with(state.progress().withTestClock(0)));
    }

    public static NodeAddress node(int index, int zones) {
        return new NodeAddress("n" + (index + 1), "host" + index, 7700, zones == 0 ? "" : "z" + index % zones);
    }

    /** Takes the next state as a follower would, through the log's encoding. */
    public void commit(ControllerState next) {
        Invariants.check(state, next);
        Change change = Json.read(Json.write(Change.between(state, next, null)), Change.class);
        state = change.applyTo(state).orElseThrow();
        assertThat(state).isEqualTo(next);
    }

    public void freeze(long nowMillis) {
        Calendar.freeze(
                        state,
                        nowMillis,
                        day -> Optional.of(new DayPlan(
                                day,
                                Calibration.of(state.policy().settings().privacy()),
                                new DaySecret("%064x".formatted(++secretsDrawn)))))
                .ifPresent(next -> {
                    commit(next);
                    freeze(nowMillis);
                });
    }

    public void order(AdminRequest request, long nowMillis, boolean overdue) {
        commit(new Administration(state, nodeReports, nowMillis, overdue, (_, _) -> Optional.empty())
                .decide(request)
                .next());
    }

    public void order(AdminRequest request) {
        order(request, START.toEpochMilli(), false);
    }

    public void pass(long moreMillis) {
        millis += moreMillis;
    }

    /** Every live node reports, after a second. Counters have closed as many minutes as the claims give digests. */
    public void report(BiFunction<String, Integer, List<Agreement.Claim>> claims) {
        millis += 1000;
        lastClaims = claims;
        hearAll(claims);
    }

    /** Takes both steps of a release of what was last reported, and says whether there was one. */
    public boolean publish() {
        Calendar.agree(state, nodeReports).ifPresent(this::commit);
        hearAll(lastClaims);
        Optional<ControllerState> next = Calendar.publish(state, nodeReports);
        next.ifPresent(this::commit);
        return next.isPresent();
    }

    private void hearAll(BiFunction<String, Integer, List<Agreement.Claim>> claims) {
        Topology topology = state.topology();
        nodeReports.advance(millis, topology.roster());
        for (NodeAddress address : topology.roster().nodes()) {
            String node = address.id();
            if (!down.contains(node)) {
                long counterBytes = counterCopyBytes == 0
                        ? 0
                        : counterCopyBytes
                                * topology.counters().stream()
                                        .filter(placement -> placement.heldBy(node))
                                        .count();
                int size = sizes.getOrDefault(node, 1);
                NodeMemory memory = new NodeMemory(
                        size * MEMORY_BYTES,
                        spareMemory.getOrDefault(node, 100 * SHARD_BYTES) - counterBytes,
                        counterBytes);
                NodeReport report = new NodeReport(
                        node,
                        releases.getOrDefault(node, NodeRelease.NEWEST),
                        List.of(),
                        fullDisks.contains(node),
                        failedDisks.contains(node),
                        ClockOffset.NONE,
                        new NodeReport.Machine(size, size * (32L << 30), loads.get(node)),
                        memory,
                        crowded.contains(node)
                                ? Space.NONE
                                : new Space(Math.max(0, memory.roomBytes()), diskRoom(node)),
                        backlogs.getOrDefault(node, List.of()),
                        withoutSharedFiles.contains(node)
                                ? List.of()
                                : state.view().sharedFiles(),
                        controllerCopies.getOrDefault(node, NodeReport.ControllerCopy.WORKING),
                        topology.ledgers().stream()
                                .filter(shard -> shard.placement().heldBy(node) || withFormerCopies.contains(node))
                                .map(shard -> ledger(node, shard))
                                .toList(),
                        IntStream.range(0, topology.counters().size())
                                .filter(shard -> topology.counters().get(shard).heldBy(node))
                                .mapToObj(shard -> counter(node, shard, claims.apply(node, shard)))
                                .toList(),
                        null,
                        priceChecks.apply(node),
                        null);
                nodeReports.date(new Heartbeat(report, 0, state.version(), 0, millis));
                nodeReports.hear(report, state.version());
            }
        }
    }

    /** Lets a second pass, and says whether the planner changed anything. */
    public boolean plan() {
        report((_, _) -> List.of());
        return planOnLastReports();
    }

    public boolean planOnLastReports() {
        nodeReports.watchMoves(state.view());
        Optional<ControllerState> next = Planner.next(
                state, nodeReports, committed(state.topology().roster().controller()));
        next.ifPresent(this::commit);
        return next.isPresent();
    }

    public void settle() {
        for (int round = 0; plan(); round++) {
            assertThat(round).as("rounds of planning").isLessThan(500);
        }
    }

    /** Until then no order gives up data, since the nodes may yet mend the trouble. */
    public void waitOutARestart() {
        for (int second = 0; second <= 20; second++) {
            report((_, _) -> List.of());
        }
    }

    public void waitUntilGone() {
        for (long waited = 0; waited <= Silence.GONE_AFTER.toMillis(); waited += 1000) {
            report((_, _) -> List.of());
        }
    }

    /** A closed day before the first, which is not in the schedule. */
    public Day yesterdayWithPrices(String table) {
        Day first = state.schedule().days().getFirst();
        DayPlan plan = new DayPlan(
                first.number() - 1,
                first.plan().calibration().withPrices(table),
                first.plan().secret());
        Publication closing =
                new Publication(Minutes.lastOf(plan.day()), Collections.nCopies(first.counterShards(), 0L));
        return new Day(plan, first.lateness(), first.earliness(), true, closing);
    }

    public void placeFirstCounter(Placement placement) {
        Topology old = state.topology();
        commit(state.with(old.withCounters(
                Stream.concat(Stream.of(placement), old.counters().stream().skip(1))
                        .toList())));
    }

    public List<Placement> placements() {
        Topology topology = state.topology();
        return Stream.concat(topology.ledgers().stream().map(LedgerShard::placement), topology.counters().stream())
                .toList();
    }

    public long diskRoom(String node) {
        long copies = state.topology().ledgers().stream()
                .filter(shard -> shard.placement().heldBy(node))
                .count();
        return diskLimits.getOrDefault(node, 1000 * SHARD_BYTES) - copies * SHARD_BYTES;
    }

    private LedgerCopy ledger(String node, LedgerShard shard) {
        List<String> members = committed(shard.placement());
        List<String> live =
                members.stream().filter(member -> !down.contains(member)).toList();

        boolean leads = !restarted
                && live.size() > members.size() / 2
                && live.getFirst().equals(node)
                && !disproven.contains(node);
        return new LedgerCopy(
                shard.id(),
                leads,
                !gated.contains(node),
                members.stream()
                        .filter(member -> !leads || member.equals(node) || !leftOut.contains(member))
                        .toList(),
                restarted
                        ? 0
                        : state.progress().nextMinute()
                                + furtherSealedMinutes
                                - (live.size() > members.size() / 2 ? 0 : 1),
                shard.splitChild() == 0 ? List.of() : List.of(shard.splitChild()),
                new Seals(state.progress().nextMinute(), seals.apply(shard)),
                new Space(0, SHARD_BYTES),
                leadBytes.applyAsLong(shard),
                trouble(node),
                leads
                        ? members.stream()
                                .filter(slow::contains)
                                .filter(member -> !member.equals(node))
                                .toList()
                        : List.of());
    }

    private @Nullable LedgerTrouble trouble(String node) {
        if (disproven.contains(node)) {
            return new LedgerTrouble(LedgerTrouble.Reason.LACKS_WHAT_WAS_PUBLISHED, "it lacks part");
        }
        if (gated.contains(node) && spareMemory.containsKey(node)) {
            return new LedgerTrouble(LedgerTrouble.Reason.LACKS_MEMORY_TO_LOAD, "add nodes");
        }
        return gated.contains(node) ? new LedgerTrouble(LedgerTrouble.Reason.REPLICA, "waiting") : null;
    }

    private CounterCopy counter(String node, int shard, List<Agreement.Claim> claims) {
        int next = state.progress().nextMinute();
        DayRuns firstDay = DayRuns.of(List.of(Minutes.day(FIRST_MINUTE)));
        boolean givenUp = state.schedule().day(Minutes.day(FIRST_MINUTE)).stream()
                .anyMatch(day -> day.givenUpShards().contains(shard));
        boolean lacks = lacking.contains(shard) && !withLastCopies.contains(node);
        return new CounterCopy(
                shard,
                state.topology().origin().firstMinute(),
                next,
                claims.stream().map(Agreement.Claim::digest).toList(),
                claims.stream().map(Agreement.Claim::history).toList(),
                claims.stream().map(Agreement.Claim::sum).toList(),
                stuckAt.getOrDefault(node, state.progress().firstUnagreedMinute() - 1 - unsavedMinutes),
                (!restarted || unsavedMinutes == 0) && !neverArriving.contains(node),
                lacks && !givenUp ? firstDay : DayRuns.NONE,
                !lacks && givenUp ? firstDay : DayRuns.NONE,
                !lacks && givenUp,
                lacking.contains(shard) && withRemnants.contains(node),
                withUnknownDay.contains(node),
                lackingDisk.contains(node),
                null);
    }

    private List<String> committed(Placement placement) {
        return placement.target().stream()
                        .anyMatch(node -> (down.contains(node) || neverArriving.contains(node))
                                && !placement.members().contains(node))
                ? placement.members()
                : placement.target();
    }
}
