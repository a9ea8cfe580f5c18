package hushcount.server.simulation;

import hushcount.privacy.Caps;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.server.cluster.LedgerShard;
import hushcount.server.config.Genesis;
import hushcount.server.config.NodeAddress;
import hushcount.server.config.Settings;
import hushcount.server.controller.SimulatedController;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Everything that exists in one simulated run, all drawn from one seed. */
final class World implements AutoCloseable {
    final SplittableRandom random;
    final Genesis genesis;
    final KeyHasher hasher;
    final Oracle oracle;
    final SimulatedController controller;
    final Map<String, SimulatedNode> nodes = new TreeMap<>();
    final Map<Integer, LedgerLog> logs = new TreeMap<>();
    long clockMillis;
    long steadyMillis;

    private final Path root;
    private int paths;

    World(long seed, Path parent) throws IOException {
        random = new SplittableRandom(seed);
        root = Files.createTempDirectory(parent, "world");
        clockMillis = Instant.parse("2026-03-06T00:00:00Z").toEpochMilli()
                - random.nextLong(Duration.ofMinutes(12).toMillis());
        Caps caps = new Caps(random.nextInt(9, 20), random.nextInt(1, 4), 0);
        Parameters privacy = Parameters.of(
                random.nextBoolean() ? 2 : 1e7, 1e-9, Lookups.ANY, caps, List.of("track", "region"), List.of());
        Settings settings = new Settings(privacy, Duration.ofMinutes(random.nextInt(1, 6)), Duration.ofMinutes(2), 0);
        List<NodeAddress> first = IntStream.range(0, random.nextInt(3, 5))
                .mapToObj(_ -> addNode())
                .toList();
        genesis = new Genesis("simulated", key(), key(), key(), 2, first, settings, List.of(), clockMillis);
        hasher = new KeyHasher(genesis.countKey());
        oracle = new Oracle(settings);
        controller = new SimulatedController(genesis, clockMillis, random);
        for (LedgerShard shard : controller.view().topology().ledgers()) {
            logs.put(shard.id(), new LedgerLog(shard.id(), shard.placement().members(), List.of(), 0));
        }
    }

    NodeAddress addNode() {
        String id = "n" + (nodes.size() + 1);
        nodes.put(id, new SimulatedNode(this, id));
        return new NodeAddress(id, id, 7700, "");
    }

    /** A group has a leader while most of its members run it. */
    Optional<SimulatedNode> leaderOf(LedgerLog log) {
        List<SimulatedNode> running = log.members.stream()
                .map(nodes::get)
                .filter(node -> node.ledgers.containsKey(log.shard))
                .toList();
        return running.size() > log.members.size() / 2 ? Optional.of(running.getFirst()) : Optional.empty();
    }

    Path newPath() {
        return root.resolve(Integer.toString(paths++));
    }

    <T> T pick(Collection<T> choices) {
        return List.copyOf(choices).get(random.nextInt(choices.size()));
    }

    boolean oneIn(int tries) {
        return random.nextInt(tries) == 0;
    }

    @Override
    public void close() throws IOException {
        for (SimulatedNode node : nodes.values()) {
            node.close();
        }
        Directories.deleteTree(root);
    }

    private Genesis.HashKey key() {
        return new Genesis.HashKey(random.nextLong(), random.nextLong());
    }
}
