package hushcount.server.raft.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.fail;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.peer.Peers;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.standing.IntactMark;
import hushcount.server.raft.standing.Membership;
import hushcount.server.store.Directories;
import hushcount.server.store.FileCopier;
import hushcount.server.store.MemoryNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One group on in-process nodes on a {@link Rig}, and a record of what it has acknowledged. */
public final class TestGroup implements AutoCloseable {
    public static final Tuning TUNING = new Tuning(Duration.ofMillis(300), 256 << 10, Duration.ZERO);
    public static final int SMALL = 64;
    /** A dozen of these fill the log. */
    public static final int LARGE = 30 << 10;

    /** Ratis keeps static tables by node and group, so groups in one process must differ. */
    private static final AtomicLong GROUP_IDS = new AtomicLong();

    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration PATIENCE = Duration.ofSeconds(40);

    public record Node(RaftHost host, FileCopier copier, Replica replica, NumberList machine) {}

    public final MemoryNetwork network;
    public final long id = GROUP_IDS.incrementAndGet();
    /** By place in the list. */
    private final Map<Integer, Long> acknowledged = new ConcurrentHashMap<>();

    private final Map<String, Node> nodes = new ConcurrentHashMap<>();
    private final AtomicLong numbers = new AtomicLong();
    private final Rig rig;
    private final Environment env;
    private volatile List<String> members;
    public volatile boolean mayStartEmpty = true;
    public Tuning tuning = TUNING;
    public Supplier<NumberList> machines = NumberList::new;
    /** These know so at their next start. */
    final Set<String> neverTookPart = ConcurrentHashMap.newKeySet();

    public TestGroup(Rig rig, String... members) {
        this.rig = rig;
        env = rig.env();
        network = new MemoryNetwork(env);
        this.members = List.of(members);
    }

    public TestGroup startAll() {
        members.forEach(this::start);
        return this;
    }

    public Node start(String name) {
        return start(name, machines.get());
    }

    public Node start(String name, NumberList machine) {
        Peers peers = network.join(name);
        var copier = new FileCopier(env, peers);
        var host = rig.hosts().start(disk(name), peers, copier, tuning);
        if (neverTookPart.remove(name)) {
            assertThatCode(() -> host.expectNew(id)).doesNotThrowAnyException();
        }
        var node = new Node(host, copier, host.open(id, members, mayStartEmpty, machine), machine);
        nodes.put(name, node);
        return node;
    }

    /** The others hear nothing more from these nodes, as after a kill. */
    public void stop(String... names) {
        Stream.of(names).forEach(network::leave);
        Stream.of(names)
                .map(nodes::remove)
                .map(node -> CompletableFuture.runAsync(
                        () -> close(node),
                        task -> env.threads("stop", Urgency.BULK)
                                .newThread(task)
                                .start()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** As on SIGTERM. A stop that found the group busy may have given up, so it is repeated until the gate would open. */
    void stopCleanly(String name) {
        await("the shrink", () -> {
            node(name).host().resign();
            var others = running().stream().filter(other -> !other.equals(name)).collect(Collectors.toSet());
            return others.stream()
                    .map(this::status)
                    .anyMatch(status -> status.membersSettled()
                            && Membership.of(status.members()).everyMajorityMeets(others));
        });
        stop(name);
    }

    public void stopAll() {
        stop(nodes.keySet().toArray(String[]::new));
    }

    public Node node(String name) {
        return nodes.get(name);
    }

    public Set<String> running() {
        return new TreeSet<>(nodes.keySet());
    }

    public List<String> members() {
        return members;
    }

    public ReplicaStatus status(String name) {
        return node(name).replica().status();
    }

    public Path disk(String name) {
        return rig.root().resolve(name);
    }

    /** Lists again if it meets a file that a replica is just deleting. */
    public List<Path> files(String name, String pattern) throws IOException {
        try {
            return Directories.filesUnder(disk(name)).stream()
                    .filter(file -> file.getFileName().toString().matches(pattern))
                    .toList();
        } catch (IOException e) {
            if (e.getCause() instanceof UncheckedIOException walk && walk.getCause() instanceof NoSuchFileException) {
                return files(name, pattern);
            }
            throw e;
        }
    }

    public boolean logHolds(String node, String text) {
        try {
            for (Path segment : files(node, "log_.*")) {
                if (Files.readString(segment, StandardCharsets.ISO_8859_1).contains(text)) {
                    return true;
                }
            }
            return false;
        } catch (IOException renamedMeanwhile) {
            return logHolds(node, text);
        }
    }

    public void wipe(String name) throws IOException {
        Directories.deleteTree(disk(name));
    }

    /** Keeps a copy of a stopped node's disk, for {@link #rollBack}. */
    public void backUp(String name) throws IOException {
        copy(disk(name), disk(name + "-old"));
    }

    /** As from an image of the whole disk, which no file can show. */
    public void rollBack(String name) throws IOException {
        putCopyBack(name);
        var mark = new IntactMark(disk(name).resolve(Long.toString(id)));
        mark.load();
        if (mark.state() == IntactMark.State.COPY) {
            mark.set();
        }
    }

    public void putCopyBack(String name) throws IOException {
        copy(disk(name + "-old"), disk(name));
    }

    public void awaitProblem(String name, String part) {
        await(name + " to say " + part, () -> status(name).problem().contains(part));
    }

    public void awaitWholeProblem(String name, String pattern) {
        await(name + " to say " + pattern, () -> status(name).problem().matches(pattern));
    }

    public Optional<String> currentLeader() {
        return Map.copyOf(nodes).entrySet().stream()
                .filter(node -> node.getValue().replica().isLeader())
                .max(Comparator.comparingLong(
                        node -> node.getValue().replica().status().term()))
                .map(Map.Entry::getKey);
    }

    public String leader() {
        var leader = new AtomicReference<String>();
        await("a leader", () -> {
            currentLeader().ifPresent(leader::set);
            return leader.get() != null;
        });
        return leader.get();
    }

    public List<String> others(String name) {
        return members.stream().filter(member -> !member.equals(name)).toList();
    }

    /** Has this many entries acknowledged, retrying through changes of leader. */
    public void write(int entries, int bytes) {
        for (int i = 0; i < entries; i++) {
            await("an acknowledgement", () -> tryWrite(bytes));
        }
    }

    public boolean tryWrite(int bytes) {
        Node leader = currentLeader().map(nodes::get).orElse(null);
        if (leader == null) {
            return false;
        }
        long number = numbers.incrementAndGet();
        try {
            byte[] place = env.await(leader.replica().propose(NumberList.entry(number, bytes)), Duration.ofSeconds(5));
            acknowledged.merge((int) ByteBuffer.wrap(place).getLong(), number, (_, _) -> -1L);
            return true;
        } catch (ExecutionException | TimeoutException | InterruptedException e) {
            return false;
        }
    }

    public int acknowledgements() {
        return acknowledged.size();
    }

    /** Does as the controller does: repeats the wish to the leader, then tells every node the outcome. */
    public void changeMembers(String... target) {
        steer(List.of(target), List.of(target));
        announce(target);
    }

    /** Repeats the present members to the leader, as its owner does, until these vote. */
    void awaitVoters(List<String> voters) {
        steer(members, voters);
    }

    /** As the operator's command does, until the group has a leader. */
    public void declareDead(String... dead) {
        await("a leader without " + List.of(dead), () -> {
            tellOfDeaths(dead);
            return tryWrite(SMALL);
        });
    }

    public void tellOfDeaths(String... dead) {
        running().forEach(name -> node(name).host().goOnWithout(Set.of(dead)));
    }

    /** Repeats the target to the leader until these vote. */
    void steer(List<String> target, List<String> voters) {
        var sorted = voters.stream().sorted().toList();
        await(
                "voters " + sorted,
                () -> currentLeader()
                        .map(nodes::get)
                        .map(leader -> {
                            leader.replica().changeMembers(target);
                            return leader.replica().status();
                        })
                        .filter(status ->
                                status.membersSettled() && status.members().equals(sorted))
                        .isPresent());
    }

    public void announce(String... settled) {
        members = List.of(settled);
        nodes.values().forEach(node -> node.host().open(id, members, mayStartEmpty, node.machine()));
    }

    public void awaitOpen(String name) {
        await(name + " to pass the gate", () -> isOpen(name));
    }

    public boolean isOpen(String name) {
        return switch (status(name).role()) {
            case FOLLOWER, LEADER -> true;
            case LOADING -> node(name).machine().putsOffLoad;
            case STOPPED, GATED -> false;
        };
    }

    /** Restarts a node that has no state until {@link #allowLoad}. Meanwhile it only logs entries and votes. */
    public void restartWithoutLoading(String name) {
        stop(name);
        NumberList machine = machines.get();
        machine.putsOffLoad = true;
        start(name, machine);
        awaitRole(name, ReplicaStatus.Role.LOADING);
    }

    public void allowLoad(String name) {
        node(name).machine().putsOffLoad = false;
    }

    public void awaitRole(String name, ReplicaStatus.Role role) {
        await(name + " to be " + role, () -> status(name).role() == role);
    }

    /** Every running member comes to hold the same list, with each acknowledged number in its place. */
    public void assertNothingLost() {
        write(1, SMALL);
        var present = members.stream().filter(nodes::containsKey).toList();
        present.forEach(this::awaitOpen);
        int length = Collections.max(acknowledged.keySet()) + 1;
        var agreed = new AtomicReference<List<Long>>();
        await("equal copies", () -> {
            var lists = present.stream()
                    .map(name -> node(name).machine().numbers())
                    .distinct()
                    .toList();
            agreed.set(lists.getFirst());
            return lists.size() == 1 && lists.getFirst().size() >= length;
        });
        acknowledged.forEach(
                (place, number) -> assertThat(agreed.get().get(place)).isEqualTo(number));
    }

    public void assertNoLeader() throws InterruptedException {
        watch(() -> assertThat(currentLeader()).isEmpty());
    }

    /** Repeats a check for several election time-outs. */
    public void watch(Runnable check) throws InterruptedException {
        long end = env.nanoTime() + TUNING.electionTimeout().multipliedBy(6).toNanos();
        while (env.nanoTime() < end) {
            check.run();
            env.sleep(POLL);
        }
    }

    public void await(String what, Callable<Boolean> condition) {
        long end = env.nanoTime() + PATIENCE.toNanos();
        try {
            while (!condition.call()) {
                if (env.nanoTime() > end) {
                    var statuses = running().stream().map(name -> name + ": " + status(name));
                    fail("group %d waited in vain for %s%n%s", id, what, statuses.collect(Collectors.joining("\n")));
                }
                env.sleep(POLL);
            }
        } catch (Exception e) {
            fail("while waiting for " + what, e);
        }
    }

    @Override
    public void close() {
        stopAll();
    }

    private static void close(Node node) {
        node.host().close();
        node.copier().close();
    }

    private static void copy(Path from, Path to) throws IOException {
        Directories.deleteTree(to);
        for (Path file : Directories.filesUnder(from)) {
            Path target = to.resolve(from.relativize(file));
            Files.createDirectories(target.getParent());
            Files.copy(file, target);
        }
    }
}
