package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.NOON;

import hushcount.env.Environment;
import hushcount.fixtures.Eventually;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.RuleVersions;
import hushcount.server.admin.NodeReport;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.peer.Peers;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.host.RatisHost;
import hushcount.server.settings.Lateness;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.FileCopier;
import hushcount.server.store.MemoryNetwork;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Day;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Level;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import hushcount.server.view.Schedule;
import hushcount.server.view.StagedViews;
import hushcount.server.view.TestClock;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import hushcount.wire.HashRange;
import hushcount.wire.Ingest;
import hushcount.wire.Program;
import hushcount.wire.Stamp;
import hushcount.wire.Verdicts;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Ledger services in one process, with the test in the controller's place. */
final class BareLedgers extends StagedViews implements AutoCloseable {
    private static final Caps CAPS = new Caps(100, 2, 0);

    interface Hosts {
        RaftHost start(Path directory, Peers peers, FileCopier copier) throws IOException;
    }

    private record Node(FileCopier copier, RaftHost raft, LedgerService service) {}

    final MemoryNetwork network;
    final ClusterClock clock = new TestClock(0, () -> current().progress());
    volatile long freeBytes = Long.MAX_VALUE;

    private final LedgerLimits limits;
    private final Environment env;
    private final Hosts hosts;
    private final Path root;
    private final Map<String, Node> nodes = new ConcurrentHashMap<>();

    /** On real Raft. */
    BareLedgers(Path root, List<String> members) throws IOException {
        this(root, members, LedgerLimits.DEFAULT);
    }

    BareLedgers(Path root, List<String> members, LedgerLimits limits) throws IOException {
        this(
                Environment.SYSTEM,
                (directory, peers, copier) -> new RatisHost(directory, peers, copier, new PrometheusRegistry()),
                root,
                members,
                limits);
    }

    /** Starts those nodes, with shard 1 on all of them. */
    BareLedgers(Environment env, Hosts hosts, Path root, List<String> members) throws IOException {
        this(env, hosts, root, members, LedgerLimits.DEFAULT);
    }

    BareLedgers(Environment env, Hosts hosts, Path root, List<String> members, LedgerLimits limits) throws IOException {
        this.limits = limits;
        this.env = env;
        this.hosts = hosts;
        network = new MemoryNetwork(env);
        this.root = root;
        Schedule schedule = new Schedule(1, NOON, 0, List.of(day(DAY, CAPS), day(DAY + 1, CAPS)));
        show(new View(
                1,
                topology(1, List.of(new LedgerShard(1, HashRange.ALL, Placement.on(members), 0, 0, null))),
                schedule,
                new Progress(null, NOON, 0, Minutes.startMillis(NOON), 0)));
        for (String member : members) {
            start(member);
        }
    }

    /** Their first day has the first stored format's cap rule, so the older formats' judge runs it. */
    static BareLedgers onAnOlderDay(Path root, List<String> members) throws IOException {
        BareLedgers ledgers = new BareLedgers(root, List.of(), LedgerLimits.TINY);
        Calibration usual = Fixtures.rules(DAY, CAPS).calibration();
        Day older = day(DAY, Calibration.of(usual.parameters(), RuleVersions.FIRST));
        ledgers.publish(
                topology(2, List.of(new LedgerShard(1, HashRange.ALL, Placement.on(members), 0, 0, null))),
                new Schedule(2, NOON, 0, List.of(older, day(DAY + 1, CAPS))),
                ledgers.current().progress());
        for (String member : members) {
            ledgers.start(member);
        }
        return ledgers;
    }

    void start(String id) throws IOException {
        start(id, this);
    }

    void start(String id, ClusterView views) throws IOException {
        start(id, views, env, clock);
    }

    void start(String id, ClusterView views, Environment machine, ClusterClock others) throws IOException {
        Peers peers = network.join(id);
        FileCopier copier = new FileCopier(env, peers);
        RaftHost raft = hosts.start(directoryOf(id).resolve("raft"), peers, copier);
        LedgerService service = new LedgerService(
                machine,
                GENESIS,
                directoryOf(id).resolve("ledger"),
                raft,
                peers,
                views,
                others,
                new DiskGuard(() -> freeBytes, 0),
                limits,
                new PrometheusRegistry());
        nodes.put(id, new Node(copier, raft, service));
    }

    void stop(String id) throws IOException {
        network.leave(id);
        Node node = Objects.requireNonNull(nodes.remove(id));
        node.raft().close();
        node.service().close();
        node.copier().close();
    }

    RaftHost raftOf(String id) {
        return Objects.requireNonNull(nodes.get(id)).raft();
    }

    Path directoryOf(String id) {
        return root.resolve(id);
    }

    LedgerService on(String id) {
        return Objects.requireNonNull(nodes.get(id)).service();
    }

    Optional<NodeReport.LedgerCopy> copy(String id, int shard) {
        return on(id).report().stream().filter(copy -> copy.shard() == shard).findFirst();
    }

    void place(LedgerShard... shards) {
        publish(
                topology(nextVersion(), List.of(shards)),
                current().schedule(),
                current().progress());
    }

    /** Lasts until the shards are placed anew. */
    void finalizeUpgrade() {
        View view = current();
        Topology topology = view.topology();
        publish(
                topology.with(topology.roster().with(Level.at(Program.LEVELS.newest()))),
                view.schedule(),
                view.progress());
    }

    void set(Progress progress) {
        publish(current().topology(), current().schedule(), progress);
    }

    void set(Schedule schedule) {
        publish(current().topology(), schedule, current().progress());
    }

    void retainFrom(int day) {
        set(current().schedule().retainingFrom(day));
    }

    void replan(Caps caps) {
        publish(
                current().topology(),
                new Schedule(2, NOON, 0, List.of(day(DAY, caps))),
                current().progress());
    }

    void planAnotherDay() {
        Schedule schedule = current().schedule();
        Day next = day(schedule.days().getLast().number() + 1, CAPS);
        set(schedule.withDays(
                NOON, Stream.concat(schedule.days().stream(), Stream.of(next)).toList()));
    }

    void setClock(int minute) {
        set(new Progress(null, minute, current().progress().durableMinute(), Minutes.startMillis(minute), 0));
    }

    Ingest.Outcome offer(String id, int shard, Event... events) {
        return offer(id, shard, Stamp.NONE, events);
    }

    Ingest.Outcome offer(String id, int shard, Stamp stamp, Event... events) {
        byte[] request = Ingest.encodeRequest(
                List.of(new Ingest.Part(shard, Fixtures.batch(Fixtures.FIELDS, List.of(events), stamp))));
        return Ingest.decodeAnswer(on(id).ingest(request).join()).getFirst();
    }

    /** With the try number that the node asks for. */
    Ingest.Outcome offerAsAsked(String id, int shard, Event... events) {
        Ingest.Outcome first = offer(id, shard, events);
        return first instanceof Ingest.Fenced fenced ? offer(id, shard, new Stamp(0, fenced.floor()), events) : first;
    }

    String leaderOf(int shard) {
        return Eventually.obtain(
                "a leader",
                () -> nodes.keySet().stream()
                        .filter(id -> offer(id, shard) instanceof Ingest.Judged)
                        .findFirst());
    }

    Verdicts send(int shard, Event... events) {
        return Eventually.obtain("a leader", () -> trySend(shard, events));
    }

    /** Offers the events to each node in turn until one judges them. */
    Optional<Verdicts> trySend(int shard, Event... events) {
        return Stream.of(nodes.keySet().toArray(String[]::new))
                .map(id -> offerAsAsked(id, shard, events))
                .filter(Ingest.Judged.class::isInstance)
                .map(outcome -> ((Ingest.Judged) outcome).verdicts())
                .findFirst();
    }

    static void until(BooleanSupplier condition) {
        Eventually.await("the ledgers", condition::getAsBoolean);
    }

    @Override
    public void close() throws IOException {
        for (String id : List.copyOf(nodes.keySet())) {
            stop(id);
        }
    }

    private void publish(Topology topology, Schedule schedule, Progress progress) {
        show(new View(nextVersion(), topology, schedule, progress));
    }

    private static Topology topology(long version, List<LedgerShard> shards) {
        Roster roster = new Roster(1, List.of(), Placement.on(List.of()));
        return new Topology(version, roster, Fixtures.origin(NOON, 0), shards, List.of(), List.of());
    }

    private static Day day(int number, Caps caps) {
        return day(number, Fixtures.rules(number, caps).calibration());
    }

    private static Day day(int number, Calibration calibration) {
        DayPlan plan = new DayPlan(number, calibration, new DaySecret("%064x".formatted(number)));
        return new Day(plan, Lateness.of(Duration.ofHours(1)), Duration.ofMinutes(5), false, null);
    }
}
