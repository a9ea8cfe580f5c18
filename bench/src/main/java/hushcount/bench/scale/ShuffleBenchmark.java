package hushcount.bench.scale;

import hushcount.bench.Figures;
import hushcount.bench.Processes;
import hushcount.cli.generate.Amounts;
import hushcount.cli.local.FreePorts;
import hushcount.cli.setup.Hosts;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.PeerNetwork;
import hushcount.server.settings.Settings;
import hushcount.server.store.Directories;
import hushcount.server.tls.Certificates;
import hushcount.server.tls.TlsFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "shuffle",
        description = "One node's part in carrying rows from every ledger to every counter. All its peers are itself,"
                + " over TLS, so it both sends and serves a whole cluster's polls. Run it on one core.")
public final class ShuffleBenchmark implements Callable<Integer> {
    private static final int COUNTER_COPIES = 3;

    @Option(names = "--nodes", description = "The cluster's size.")
    private int nodes = 800;

    @Option(names = "--rows", converter = Amounts.Quantity.class, description = "Rows a second for the node's copies.")
    private double rows = 170_000;

    @Option(names = "--minutes", description = "Measured minutes, after one or two of warming up.")
    private int minutes = 2;

    @Override
    public Integer call() throws IOException, InterruptedException {
        NodeAddress self = new NodeAddress("self", Hosts.LOOPBACK, FreePorts.find(1), "");
        List<NodeAddress> mirrors = IntStream.rangeClosed(1, nodes)
                .mapToObj(i -> new NodeAddress("n" + i, self.host(), self.port(), ""))
                .toList();
        Genesis.HashKey key = new Genesis.HashKey(1, 2);
        Genesis genesis =
                new Genesis("bench", key, key, key, COUNTER_COPIES, mirrors, Settings.DEFAULT, List.of(), null);
        Path directory = Files.createTempDirectory("hushcount-shuffle");
        Certificates.create(genesis.clusterId()).issue(directory, self.id(), List.of(self.host()));
        try (PeerNetwork peers = new PeerNetwork(
                self.id(), new InetSocketAddress(self.host(), self.peerPort()), TlsFiles.load(directory))) {
            peers.know(Stream.concat(mirrors.stream(), Stream.of(self)).toList(), List.of());
            try (MirrorNode node = new MirrorNode(genesis, peers, directory.resolve("counter"));
                    MirrorLedgers ledgers =
                            new MirrorLedgers(genesis, node.topology(), peers, directory.resolve("ledger"), rows)) {
                measure(peers, node, ledgers).print();
            }
        } finally {
            Directories.deleteTree(directory);
        }
        return ExitCode.OK;
    }

    private Figures measure(PeerNetwork peers, MirrorNode node, MirrorLedgers ledgers) throws InterruptedException {
        System.err.printf("The first minute closed after %.3f s%n", node.publish());
        System.err.printf("The second closed after %.3f s%n", node.publish());
        Duration before = Processes.THIS.cpu().minus(ledgers.cpuTime());
        long callsBefore = calls(peers);
        List<Double> lags = new ArrayList<>();
        while (lags.size() < minutes) {
            lags.add(node.publish());
        }
        Duration cpu = Processes.THIS.cpu().minus(ledgers.cpuTime()).minus(before);
        return new Figures()
                .put("nodes", nodes)
                .put("rows_per_s", rows)
                .put("closed_after_s", lags)
                .put("cores", cpu.toMillis() / 60_000.0 / minutes)
                .put("polls_per_minute", (calls(peers) - callsBefore) / minutes)
                .put("connections", peers.connections());
    }

    private static long calls(PeerNetwork peers) {
        LongAdder calls = new LongAdder();
        peers.countCalls((_, count) -> calls.add(count));
        return calls.sum();
    }
}
