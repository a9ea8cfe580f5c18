package hushcount.cli.e2e;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.client.HushcountClient;
import hushcount.fixtures.Eventually;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Status;
import hushcount.server.identity.Role;
import hushcount.server.raft.log.LogsOnDisk;
import hushcount.server.settings.SettingsToml;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A test cluster under faults, with a record of what it acknowledged and what it published. */
public final class Drill implements AutoCloseable {
    public static final String EXACT = "privacy.epsilon = 1e7\ncaps.points = 60\ncaps.per_key = 3\n";
    public static final String NOISY = "privacy.epsilon = 20\ncaps.points = 9\ncaps.per_key = 3\n";
    /** Daylight saving and Arabic digits must change nothing. */
    private static final List<String> JVM = List.of(
            LocalCluster.QUICK_START,
            "-Duser.timezone=America/New_York",
            "-Duser.language=ar",
            "-Duser.country=EG",
            "-Xmx256m",
            "-Xmn80m");

    private static final int PER_KEY = 3;
    private static final List<Map<String, String>> KEYS = IntStream.range(0, 400)
            .mapToObj(track -> Map.of("track", "t" + track, "region", "US"))
            .toList();

    public final LocalCluster cluster;
    public final Tally tally = new Tally();
    private final Cli cli;
    private final Path work;
    private final Map<String, LocalNode> nodes = new LinkedHashMap<>();
    private final NavigableMap<Instant, String> seen = new TreeMap<>();
    private final Random random = new Random(3);
    private final Semaphore sendingTurn = new Semaphore(1, true);
    private volatile Instant now;

    public Drill(Path work, int size, String settings, Instant start, String... moreJavaOptions) throws IOException {
        this.work = work;
        this.cli = Cli.in(work);
        this.now = start;
        cluster = LocalCluster.builder(work.resolve("cluster"))
                .nodes(size)
                .settings(SettingsToml.parse(settings))
                .testClock(start)
                .javaOptions(
                        Stream.concat(JVM.stream(), Stream.of(moreJavaOptions)).toArray(String[]::new))
                .start();
        cluster.nodes().forEach(node -> nodes.put(node.id(), node));
    }

    public Instant now() {
        return now;
    }

    public LocalNode node(String id) {
        return nodes.get(id);
    }

    public List<LocalNode> running() {
        return nodes.values().stream().filter(LocalNode::isAlive).toList();
    }

    public Api api(Role role) {
        return cluster.api(running().getFirst(), role);
    }

    /** Runs a command against this cluster. */
    public Cli.Run run(Object... arguments) {
        return cli.run(Stream.concat(Arrays.stream(arguments), Stream.of("--dir", cluster.directory()))
                .toArray());
    }

    /** Runs {@code admin add-node} or {@code admin replace NODE}, and starts the new node. */
    public LocalNode join(String... command) {
        run(Stream.of(List.of("admin"), List.of(command), List.of("127.0.0.1:" + unusedPort()))
                        .flatMap(List::stream)
                        .toArray())
                .ok();
        return startNewcomer();
    }

    /** Adds the nodes with one command, and starts them. */
    public void addNodes(int count) {
        var hosts = IntStream.generate(this::unusedPort).distinct().limit(count).mapToObj(port -> "127.0.0.1:" + port);
        run("admin", "add-node", String.join(",", hosts.toList())).ok();
        IntStream.range(0, count).forEach(_ -> startNewcomer());
    }

    private LocalNode startNewcomer() {
        String id = "n" + (nodes.size() + 1);
        LocalNode node = new LocalNode(new ClusterDirectory(cluster.directory()).node(id), nodes.size(), JVM);
        nodes.put(id, node);
        node.start();
        return node;
    }

    /** A dead node's ports are free, but still its own. */
    private int unusedPort() {
        return IntStream.generate(() -> FreePorts.find(1))
                .filter(port ->
                        nodes.values().stream().noneMatch(node -> node.address().port() == port))
                .findFirst()
                .orElseThrow();
    }

    /** Kills every node, changes each one's disk, and starts them again. */
    public void restartAll(DiskChange change) throws IOException {
        restart(running(), change);
    }

    public void restart(List<LocalNode> chosen, DiskChange change) throws IOException {
        chosen.forEach(LocalNode::kill);
        for (LocalNode node : chosen) {
            change.apply(node);
        }
        chosen.forEach(LocalNode::start);
    }

    public interface DiskChange {
        void apply(LocalNode node) throws IOException;
    }

    /** Copies the data of a node that is stopped or paused. */
    public void saveDisk(LocalNode node) throws IOException {
        copy(node.directory().data(), savedDisk(node));
    }

    /** Copies a stopped node's whole folder, witness included. */
    public void saveFolder(LocalNode node) throws IOException {
        copy(node.directory().root(), savedFolder(node));
    }

    public void putFolderBack(LocalNode node) throws IOException {
        copy(savedFolder(node), node.directory().root());
    }

    private static void copy(Path from, Path to) throws IOException {
        Directories.deleteTree(to);
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    private Path savedFolder(LocalNode node) {
        return work.resolve("folder-" + node.id());
    }

    /** Puts a part of the saved data, or with "" all of it, in the place of the present one. */
    public void rollBack(LocalNode node, String part) throws IOException {
        Directories.deleteTree(node.directory().data().resolve(part));
        Files.move(savedDisk(node).resolve(part), node.directory().data().resolve(part));
    }

    private Path savedDisk(LocalNode node) {
        return work.resolve("disk-" + node.id());
    }

    /** Plays of some hundred keys, by listeners who return often enough to be capped. */
    public List<Play> plays(int count) {
        return Stream.generate(() -> new Play(
                        Long.toHexString(random.nextLong()), "u" + skewed(5000), "t" + skewed(KEYS.size()), "US", now))
                .limit(count)
                .toList();
    }

    private int skewed(int bound) {
        return (int) Math.pow(bound, random.nextDouble()) - 1;
    }

    /** Returns the plays that were counted. */
    public List<Play> send(int count) {
        List<Play> plays = plays(count);
        int undecided = tally.undecided();
        List<String> statuses = tally.post(api(Role.INGEST), plays);
        if (tally.undecided() == undecided) {
            assertThat(statuses).contains("counted");
        }
        assertThat(statuses).containsAnyOf("counted", "duplicate").isSubsetOf("counted", "duplicate", "capped");
        return IntStream.range(0, count)
                .filter(i -> !statuses.get(i).equals("capped"))
                .mapToObj(plays::get)
                .toList();
    }

    /** Keeps sending through the Java client until it is closed, and fails then if any event went without a verdict. */
    public AutoCloseable load() throws Exception {
        HushcountClient client = cluster.client()
                .urls(running().stream().map(LocalNode::url).toList())
                .connect();
        AtomicBoolean sending = new AtomicBoolean(true);
        FutureTask<Boolean> sender = new FutureTask<>(() -> {
            try (client) {
                do {
                    sendingTurn.acquire();
                    try {
                        tally.send(client, plays(100));
                    } finally {
                        sendingTurn.release();
                    }
                    Thread.sleep(50);
                } while (sending.get());
            }
            return true;
        });
        Thread.ofPlatform().daemon().start(sender);
        return () -> {
            sending.set(false);
            try {
                sender.get(Cli.PATIENCE.multipliedBy(3).toSeconds(), TimeUnit.SECONDS);
            } catch (TimeoutException e) {
                // A test that failed during its fault leaves that in place, and the verdicts would never come.
                client.abort();
                throw new AssertionError("the load's last events got no verdicts", e);
            }
        };
    }

    public void setClock(Instant time) {
        now = time;
        api(Role.OPERATOR).admin(new AdminRequest.SetClock(time));
    }

    /** One try, which does not wait for ledgers that cannot follow. */
    public void pushClock(Instant time) {
        now = time;
        Api operator = api(Role.OPERATOR);
        await("the clock", () -> {
            Thread asking = Thread.startVirtualThread(() -> holds(
                    () -> operator.post("/v1/admin/clock", Map.of("now", time)).status() == 200));
            boolean moved = Eventually.holdsWithin(
                    Duration.ofSeconds(2),
                    () -> holds(() -> time.equals(operator.status().clock())));
            asking.interrupt();
            return moved;
        });
    }

    /** Moves the clock, and holds the newest release against the acknowledgements. */
    public void publishUntil(Instant time) {
        setClock(time);
        Instant minute = time.minus(ofMinutes(1));
        await("the release of " + minute, () -> latest().equals(Optional.of(minute)));
        // The load may have events of that minute whose verdicts are still on their way.
        sendingTurn.acquireUninterruptibly();
        sendingTurn.release();
        String answer = lookUp(minute).text();
        Map<Map<String, String>, Long> expected = tally.countsAt(minute);
        JsonNode rows = Json.MAPPER.readTree(answer).required("rows");
        for (int i = 0; i < KEYS.size(); i++) {
            assertThat(rows.get(i).required("count").asDouble())
                    .as("%s at %s", KEYS.get(i), minute)
                    .isCloseTo(
                            expected.getOrDefault(KEYS.get(i), 0L),
                            within(7 * rows.get(i).required("stddev").asDouble()));
        }
        assertThat(tally.mostOfOneListenerAndKey()).isLessThanOrEqualTo(PER_KEY);
        seen.put(minute, answer + ExactCountsIT.listing(api(Role.ANALYST), minute));
    }

    /** Sends plays, and publishes their minute. Returns those that were counted. */
    public List<Play> playMinute() {
        List<Play> counted = send(1500);
        publishUntil(now.plus(ofMinutes(1)));
        return counted;
    }

    /** A shard splits only as a minute ends, so on the test clock some changes need minutes to pass. */
    public Status playUntil(String what, Predicate<Status> condition) {
        await(what, () -> {
            playMinute();
            return Eventually.holdsWithin(
                    Duration.ofSeconds(2),
                    () -> condition.test(api(Role.OPERATOR).status()));
        });
        return api(Role.OPERATOR).status();
    }

    public Status playUntilSettled(int size) {
        return playUntil(
                size + " settled nodes",
                status -> status.settled() && status.nodes().size() == size);
    }

    public Optional<Instant> latest() {
        Api.Response answer = api(Role.ANALYST).get("/v1/releases/latest");
        return answer.status() == 503
                ? Optional.empty()
                : Optional.of(Instant.parse(answer.require().required("minute").asString()));
    }

    public Api.Response lookUp(Instant minute) {
        return api(Role.ANALYST).query("/v1/counts", Map.of("minute", minute, "keys", KEYS));
    }

    /** One try at a published minute. */
    public int readStatus(Instant minute) {
        return api(Role.ANALYST)
                .post("/v1/counts", Map.of("minute", minute, "keys", KEYS))
                .status();
    }

    /** Every release in the range that was read before gives the same bytes. */
    public void assertUnchanged(Instant first, Instant last) {
        assertThat(seen.subMap(first, true, last, true))
                .isNotEmpty()
                .allSatisfy((minute, before) -> assertThat(
                                lookUp(minute).text() + ExactCountsIT.listing(api(Role.ANALYST), minute))
                        .as("at %s", minute)
                        .isEqualTo(before));
    }

    public void assertUnchanged() {
        assertUnchanged(Instant.MIN, Instant.MAX);
    }

    public void assertTakesNoEvents() {
        byte[] body = Play.ndjson(plays(200)).getBytes(StandardCharsets.UTF_8);
        Api.Response answer = api(Role.INGEST).post("/v1/events", "application/x-ndjson", body);
        assertThat(answer.status()).isEqualTo(503);
        assertThat(answer.json()
                        .required("results")
                        .valueStream()
                        .map(result -> result.required("status").asString()))
                .containsOnly("retry");
    }

    public void assertHonoursNoToken() {
        byte[] body = Play.ndjson(plays(200)).getBytes(StandardCharsets.UTF_8);
        assertThat(List.of(
                        api(Role.INGEST).post("/v1/events", "application/x-ndjson", body),
                        api(Role.ANALYST).get("/v1/releases/stream?from=" + now),
                        api(Role.ANALYST).get("/v1/privacy")))
                .allSatisfy(answer -> {
                    assertThat(answer.status()).isEqualTo(503);
                    assertThat(answer.json().required("detail").asString()).contains("restored");
                });
        run("admin", "token", "create", "mine", "--role", "operator").failsWith("restored");
    }

    /** In its whole log, since a stack trace can push a line out of the tail. */
    public static boolean hasLogged(LocalNode node, String text) {
        try {
            return Files.readString(node.log(), StandardCharsets.ISO_8859_1).contains(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The sum over all labels. */
    public double metric(LocalNode node, String name) {
        List<String> lines = cluster.api(node, Role.OPERATOR)
                .get("/metrics")
                .text()
                .lines()
                .filter(line -> line.matches("hushcount_" + name + "[ {].*"))
                .toList();
        assertThat(lines).as(name).isNotEmpty();
        return lines.stream()
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    /** Until every node has the newest release on its disk. */
    public void awaitCheckpoints() {
        await("checkpoints", () -> running().stream().allMatch(node -> metric(node, "counter_unsaved_bytes") == 0));
    }

    public Status awaitStatus(String what, Predicate<Status> condition) {
        AtomicReference<Status> last = new AtomicReference<>();
        await(
                what,
                () -> condition.test(last.updateAndGet(_ -> api(Role.OPERATOR).status())));
        return last.get();
    }

    public Status.Withheld awaitWithheld(String reason) {
        return awaitStatus(
                        "withholding: " + reason,
                        status -> status.withheld() != null
                                && status.withheld().reason().contains(reason))
                .withheld();
    }

    /** A release needs only two copies of a shard, and the third hears of it a heartbeat later. */
    public void awaitEveryCopy() {
        Map<String, Long> furthest =
                lastIndexes().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max));
        await(
                "every copy's log",
                () -> lastIndexes().allMatch(copy -> copy.getValue() >= furthest.getOrDefault(copy.getKey(), 0L)));
    }

    private Stream<Map.Entry<String, Long>> lastIndexes() {
        return running().stream()
                .flatMap(node -> LogsOnDisk.lastIndexes(node.directory().data()).entrySet().stream());
    }

    public void awaitSettled() {
        awaitStatus("settling", Status::settled);
    }

    /** Follows the remedy, and shows that the next day works. */
    public void abandonToday(String... options) {
        Instant midnight = now.truncatedTo(ChronoUnit.DAYS).plus(Duration.ofDays(1));
        Stream<Object> command = Stream.of("admin", "abandon-day", LocalDate.ofInstant(now, ZoneOffset.UTC));
        assertThat(run(Stream.concat(command, Stream.of(options)).toArray()).ok())
                .contains(midnight.toString());
        setClock(midnight);
        playMinute();
    }

    public void await(String what, BooleanSupplier condition) {
        assertThat(Eventually.holdsWithin(Cli.PATIENCE, () -> holds(condition)))
                .as(() -> "waiting for " + what + " in " + work + ": "
                        + api(Role.OPERATOR).get("/v1/status").body())
                .isTrue();
    }

    private static boolean holds(BooleanSupplier condition) {
        try {
            return condition.getAsBoolean();
        } catch (Failure notYet) {
            return false;
        }
    }

    @Override
    public void close() {
        running().forEach(LocalNode::kill);
        cluster.close();
    }
}
