package hushcount.server.counter;

import static hushcount.fixtures.Eventually.await;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Parameters;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.catalogue.KnownKey;
import hushcount.server.catalogue.KnownKeysFile;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.journal.Journal;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Genesis.HashKey;
import hushcount.server.peer.Peers;
import hushcount.server.settings.Lateness;
import hushcount.server.settings.Settings;
import hushcount.server.shuffle.feed.DeltaFeed;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.FileCopier;
import hushcount.server.store.MemoryNetwork;
import hushcount.server.view.Day;
import hushcount.server.view.Origin;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import hushcount.server.view.Roster;
import hushcount.server.view.Salting;
import hushcount.server.view.Schedule;
import hushcount.server.view.StagedViews;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import hushcount.wire.HashRange;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Real counters with real files, between scripted ledgers and a controller that the test's thread plays. */
final class CounterCluster extends StagedViews implements AutoCloseable {
    static final int SHARDS = 4;
    static final int DAY = 20_500;
    static final int MIDNIGHT = Minutes.firstOf(DAY);
    private static final long RESERVE_BYTES = 1 << 30;
    private static final HashKey KEY = new HashKey(1, 2);
    static final Genesis GENESIS =
            new Genesis("test", KEY, KEY, KEY, SHARDS, List.of(), Settings.DEFAULT, List.of(), 1L);

    final ScriptedLedgers ledgers = new ScriptedLedgers(
            (key, day) -> Genesis.counterShardOf(new KeyHasher(KEY).hash(key), shardsOf(day)), this::shardsOf);
    final MemoryNetwork network = new MemoryNetwork();
    final Set<String> withinReserve = ConcurrentHashMap.newKeySet();

    /** For the nodes that start from now on. */
    int leastJournalBytes = Journal.USUAL_LEAST_BYTES;

    BooleanSupplier loadsWait = () -> false;

    private final Path root;
    private final Random random;
    private final Map<Integer, Reference> references = new TreeMap<>();
    private final Map<Integer, Day> days = new TreeMap<>();
    private final Map<String, Running> running = new TreeMap<>();
    private final Map<String, CheckedFile> sharedFiles = new ConcurrentHashMap<>();
    private Placement placement;
    private Origin origin;
    private Publication published;
    private int nextMinute;
    private int firstRetainedDay;
    private int shards = SHARDS;
    private int durableMinute;
    private int lostThroughMinute;
    private long leap;
    private Salting salting = Salting.NONE;

    private record Running(CounterService service, FileCopier copier) {}

    CounterCluster(Path root, long seed, Parameters parameters, int firstMinute, String... nodes) {
        this.root = root;
        random = new Random(seed);
        for (int day = DAY; day < DAY + 4; day++) {
            references.put(day, new Reference(day, parameters));
            days.put(
                    day,
                    new Day(references.get(day).plan, Lateness.of(Duration.ZERO), Duration.ZERO, SHARDS, false, null));
        }
        placement = Placement.on(List.of(nodes));
        beginAt(firstMinute, 1);
        List.of(nodes).forEach(this::start);
    }

    void start(String node) {
        start(node, ledgers);
    }

    void start(String node, DeltaFeed feed) {
        Peers peers = network.join(node);
        FileCopier copier = new FileCopier(Environment.SYSTEM, peers);
        var service = new CounterService(
                Environment.SYSTEM,
                GENESIS,
                directory(node),
                this,
                peers,
                feed,
                copier,
                new DiskGuard(() -> withinReserve.contains(node) ? RESERVE_BYTES : Long.MAX_VALUE, RESERVE_BYTES),
                id -> Optional.ofNullable(sharedFiles.get(node + "/" + id)),
                leastJournalBytes,
                loadsWait,
                new PrometheusRegistry());
        running.put(node, new Running(service, copier));
    }

    void stop(String node) {
        network.leave(node);
        Running stopped = running.remove(node);
        stopped.service().close();
        stopped.copier().close();
    }

    void stopAllBut(String node) {
        List.copyOf(running.keySet()).stream()
                .filter(other -> !other.equals(node))
                .forEach(this::stop);
    }

    Path directory(String node) {
        return root.resolve(node);
    }

    Path file(String node, int shard, int day, String kind) {
        return directory(node).resolve(shard + "/" + Minutes.formatDay(day) + "." + kind);
    }

    CounterService service(String node) {
        return running.get(node).service();
    }

    CounterReader reader() {
        return running.values().iterator().next().service().reader();
    }

    Reference reference(int day) {
        return references.get(day).under(ledgers.saltsOf(day));
    }

    /** Writes skewed rows into the ledgers' open minute, and counts them in the reference. */
    void play(int rows) {
        ledgers.ends().forEach(end -> {
            List<Map.Entry<byte[], Long>> chunk = new ArrayList<>();
            for (int i = 0; i < rows; i++) {
                byte[] key = Reference.key((int) Math.pow(300, random.nextDouble()));
                chunk.add(Map.entry(key, 1L + random.nextInt(150)));
                references
                        .get(Minutes.day(end.openMinute()))
                        .add(key, end.openMinute(), chunk.getLast().getValue());
            }
            ledgers.write(end.shard(), chunk);
        });
    }

    /** Plays in the open minute, then seals and publishes through a minute. */
    void playThrough(int minute) {
        play(40);
        ledgers.seal(minute, 0);
        publishThrough(minute);
    }

    void publishThrough(int minute) {
        while (nextMinute <= minute) {
            int target = Math.min(minute, Math.min(nextMinute + 100, Minutes.lastOf(Minutes.day(nextMinute))));
            await("copies agree on " + target, () -> agreed(target).size() == shardsOf(Minutes.day(target)));
            published = new Publication(target, agreed(target));
            nextMinute = target + 1;
            if (Minutes.ofDay(nextMinute) == 0) {
                closeDay(Minutes.day(target));
            }
            announce();
        }
    }

    /** Waits until every running holder has every release on its disk. */
    void awaitWhole() {
        await(
                "copies are whole",
                () -> running.keySet().stream().filter(placement::heldBy).allMatch(node -> {
                    List<CounterCopy> copies = service(node).report();
                    return copies.size() == shards
                            && copies.stream()
                                    .allMatch(c -> c.complete()
                                            && c.trouble() == null
                                            && c.durableMinute() == Math.max(nextMinute, firstMinuteOf(c.shard())) - 1);
                }));
    }

    void draw(Salting.Draw draw) {
        salting = salting.after(draw, salting.custody(), 0);
        announce();
    }

    /** Returns once every shard has closed the minute a second time. */
    void drawOnceClosed(Salting.Draw draw, int minute) {
        await("copies agree on " + minute, () -> agreed(minute).size() == shards);
        List<Long> stale = agreed(minute);
        draw(draw);
        await("copies close it again", () -> {
            List<Long> digests = agreed(minute);
            return digests.size() == shards && Collections.disjoint(digests, stale);
        });
    }

    void trim() {
        awaitWhole();
        ledgers.trimThrough(nextMinute - 1);
    }

    void declareDurable() {
        durableMinute = nextMinute - 1;
        announce();
    }

    void abandonDay() {
        closeDay(Minutes.day(nextMinute));
        beginAt(Minutes.firstOf(Minutes.day(nextMinute) + 1), 100);
    }

    /** Abandons the day, and lets it end with an earlier publication, or with none if that is of the day before. */
    void cutBackTo(Publication last) {
        int day = Minutes.day(published.minute());
        days.put(
                day,
                days.get(day)
                        .closedWith(Minutes.day(last.minute()) == day ? last : null)
                        .withCutOff(published));
        published = last;
        beginAt(Minutes.firstOf(day + 1), 100);
    }

    /** Before counting has resumed. */
    void abandonAgain() {
        beginAt(nextMinute, 200);
    }

    void place(Placement moved) {
        placement = moved;
        announce();
    }

    /** The controller has gone back to an earlier placement, and the operator abandons the day. */
    void rollBackTo(Placement earlier) {
        placement = earlier;
        lostThroughMinute = nextMinute;
        leap = View.ROLLBACK_LEAP - nextVersion();
        abandonDay();
    }

    /** Gives the days from one on another number of shards. */
    void divide(int fromDay, int count) {
        shards = count;
        days.replaceAll((number, day) -> number < fromDay
                ? day
                : new Day(day.plan(), Lateness.of(Duration.ZERO), Duration.ZERO, count, false, null));
        announce();
    }

    void giveUp(int day, int shard) {
        days.put(day, days.get(day).withGivenUp(List.of(shard)));
        announce();
    }

    void retainFrom(int day) {
        firstRetainedDay = day;
        days.keySet().removeIf(number -> number < day);
        announce();
    }

    /** Gives a day that has not begun these known keys, whose file no node has yet. */
    void plan(int day, List<KnownKey> knownKeys, KnownKey... onlyInTheFile) throws IOException {
        try (var file = new KnownKeysFile.Writer(root.resolve("known-" + day))) {
            Stream.concat(knownKeys.stream(), Stream.of(onlyInTheFile))
                    .forEach(key -> file.add(new KeyHasher(KEY).hash(key.bytes()), key.bytes(), key.deviations()));
        }
        references.put(
                day,
                new Reference(day, references.get(day).plan.calibration().parameters(), "known-" + day, knownKeys));
        replacePlan(references.get(day));
    }

    void deliverKnownKeys(String node, int day) throws IOException {
        sharedFiles.put(node + "/known-" + day, CheckedFile.open(root.resolve("known-" + day), () -> {}));
        service(node).wake();
    }

    void replacePlan(Reference other) {
        days.put(other.plan.day(), new Day(other.plan, Lateness.of(Duration.ZERO), Duration.ZERO, shards, false, null));
        announce();
    }

    @Override
    public void close() {
        List.copyOf(running.keySet()).forEach(this::stop);
    }

    private void beginAt(int minute, int firstLedger) {
        HashRange any = new HashRange(0, -1);
        origin = new Origin(
                minute, 0, List.of(new Origin.Shard(firstLedger, any), new Origin.Shard(firstLedger + 1, any)));
        nextMinute = minute;
        ledgers.restartAt(origin);
        announce();
    }

    private int shardsOf(int day) {
        return days.get(day).counterShards();
    }

    private int firstMinuteOf(int shard) {
        return current()
                .lastDayWithout(shard)
                .map(day -> Minutes.firstOf(day.number() + 1))
                .orElse(0);
    }

    private void closeDay(int day) {
        days.put(day, days.get(day).closedWith(published));
    }

    /** As for the controller, a copy that has moved away does not count, although its node may still report it. */
    private List<Long> agreed(int minute) {
        List<CounterCopy> copies = running.keySet().stream()
                .filter(placement::heldBy)
                .flatMap(node -> service(node).report().stream())
                .toList();
        int quorum = Math.min(2, placement.members().size());
        return IntStream.range(0, shardsOf(Minutes.day(minute)))
                .mapToObj(shard -> backed(copies, shard, minute, quorum))
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<Long> backed(List<CounterCopy> copies, int shard, int minute, int quorum) {
        List<Long> digests = copies.stream()
                .filter(copy -> copy.shard() == shard
                        && minute - copy.firstMinute() < copy.digests().size())
                .map(copy -> copy.digests().get(minute - copy.firstMinute()))
                .toList();
        return digests.stream()
                .filter(digest -> Collections.frequency(digests, digest) >= quorum)
                .findFirst();
    }

    private void announce() {
        long version = nextVersion() + leap;
        leap = 0;
        Roster roster = new Roster(1, List.of(), placement);
        show(new View(
                version,
                new Topology(version, roster, origin, List.of(), Collections.nCopies(shards, placement), List.of()),
                new Schedule(version, MIDNIGHT, firstRetainedDay, List.copyOf(days.values())),
                new Progress(published, nextMinute, durableMinute, 1, lostThroughMinute).with(salting)));
    }
}
