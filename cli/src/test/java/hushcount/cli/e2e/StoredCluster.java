package hushcount.cli.e2e;

import hushcount.cli.api.Access;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.Hosts;
import hushcount.cli.setup.PrivateFiles;
import hushcount.fixtures.FixedSecrets;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.tls.Certificates;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The folder of a test cluster, kept as a zip file. Certificates expire, so it has none. */
final class StoredCluster {
    /** Below the ports that other tests choose from. */
    static final int FIXED_PORT = 19_410;

    private static final Set<String> LEFT_OUT =
            Set.of("ca.key", "ca.pem", "node.key", "node.pem", "node.log", "lock", "cluster.json");

    private StoredCluster() {}

    static void save(Path folder, Path zip) throws IOException {
        try (FileSystem stored = FileSystems.newFileSystem(zip, Map.of("create", true))) {
            copy(folder, stored.getPath("/"));
        }
    }

    /** Unpacks the folder, and gives its nodes certificates. A node that has no peers also gets free ports. */
    static LocalCluster.Builder unpack(Path zip, Path folder) throws IOException {
        try (FileSystem stored = FileSystems.newFileSystem(zip)) {
            copy(stored.getPath("/"), folder);
        }
        ClusterDirectory cluster = new ClusterDirectory(folder);
        if (cluster.nodes().size() == 1) {
            moveToFreePorts(cluster.nodes().getFirst(), folder);
        }
        Certificates.create(cluster.template().genesis().clusterId()).save(cluster.admin());
        for (NodeDirectory node : cluster.nodes()) {
            cluster.renewCertificate(ClusterDirectory.readConfig(node.config()).self());
        }
        return withFixedSalts(folder);
    }

    /** A restarted controller draws a new salt, so the next release is the same in every run only if that draw is. */
    static LocalCluster.Builder withFixedSalts(Path folder) {
        return LocalCluster.builder(folder).javaOptions(LocalCluster.QUICK_START, FixedSecrets.javaOption());
    }

    /** Nodes store each other's addresses, so tests on one machine take turns with the ports from {@link #FIXED_PORT}. */
    static Closeable reserveFixedPorts() throws IOException {
        Path turn = Path.of(System.getProperty("java.io.tmpdir"), "hushcount-ports-" + FIXED_PORT + ".lock");
        FileChannel channel = FileChannel.open(turn, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    private static void moveToFreePorts(NodeDirectory node, Path folder) throws IOException {
        NodeConfig config = ClusterDirectory.readConfig(node.config());
        NodeAddress self = new NodeAddress(config.self().id(), Hosts.LOOPBACK, FreePorts.find(1), "");
        PrivateFiles.writeJson(node.config(), new NodeConfig(self, List.of(self), true, config.genesis()));
        PrivateFiles.writeJson(
                Access.file(folder),
                new Access(List.of(Hosts.url(self, true)), Access.read(folder).tokens()));
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Path target = to.resolve(from.relativize(path).toString());
                if (Files.isDirectory(path)) {
                    Files.createDirectories(target);
                } else if (!LEFT_OUT.contains(path.getFileName().toString())) {
                    Files.copy(path, target);
                }
            }
        }
    }
}
