package hushcount.cli.local;

import hushcount.cli.api.Deadline;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.DirectoryLock;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A process that outlives the owner of a temporary cluster, to stop its nodes and delete their secrets even after
 * SIGKILL. It learns of the owner's end from its standard input. After a power cut, the next one deletes what is left.
 */
final class Janitor {
    private static final String MARK = "temporary-cluster";
    private static final Duration EXIT_PATIENCE = Duration.ofSeconds(10);

    private Janitor() {}

    /** The caller holds the folder's lock, and keeps the process reachable for as long as the cluster lives. */
    static Process watch(Path cluster) throws IOException {
        Files.createFile(cluster.resolve(MARK));
        return new ProcessBuilder(
                        NodeJvm.java(),
                        "-Xmx32m",
                        "-XX:+UseSerialGC",
                        LocalCluster.QUICK_START,
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        NodeJvm.classPath(),
                        Janitor.class.getName(),
                        cluster.toString())
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
    }

    public static void main(String[] arguments) throws Throwable {
        Path cluster = Path.of(arguments[0]);
        CompletableFuture<Void> done = new CompletableFuture<>();
        // A service manager sends SIGTERM to every process, and may kill the owner before that has cleaned up.
        Runtime.getRuntime().addShutdownHook(new Thread(done::join, "outlive-owner"));
        try {
            leaveProcessGroup();
            cleanUpAfterOwner(cluster);
        } finally {
            done.complete(null);
        }
    }

    private static void cleanUpAfterOwner(Path cluster) throws IOException {
        try {
            removeAbandonedBeside(cluster);
        } finally {
            System.in.transferTo(OutputStream.nullOutputStream());
            remove(cluster);
        }
    }

    /** Shells and schedulers kill a job's whole group. */
    @SuppressWarnings("restricted")
    private static void leaveProcessGroup() throws Throwable {
        Linker linker = Linker.nativeLinker();
        int _ = (int) linker.downcallHandle(
                        linker.defaultLookup().findOrThrow("setsid"), FunctionDescriptor.of(ValueLayout.JAVA_INT))
                .invokeExact();
    }

    private static void removeAbandonedBeside(Path own) throws IOException {
        try (DirectoryStream<Path> others =
                Files.newDirectoryStream(own.resolveSibling("."), LocalCluster.TEMPORARY_PREFIX + "*")) {
            for (Path other : others) {
                if (Files.isDirectory(other, LinkOption.NOFOLLOW_LINKS)
                        && Files.exists(other.resolve(MARK))
                        && Files.getOwner(other).equals(Files.getOwner(own))
                        && !isInUse(other)) {
                    Directories.deleteTree(other);
                }
            }
        }
    }

    private static boolean isInUse(Path cluster) throws IOException {
        return DirectoryLock.isHeld(cluster)
                || new ClusterDirectory(cluster).nodes().stream().anyMatch(node -> DirectoryLock.isHeld(node.root()));
    }

    private static void remove(Path cluster) throws IOException {
        List<NodeDirectory> nodes = new ClusterDirectory(cluster).nodes();
        for (NodeDirectory node : nodes) {
            // A node locks its folder before it reads this file, so one that is still starting gets no further.
            Files.deleteIfExists(node.config());
            DirectoryLock.holder(node.root()).ifPresent(ProcessHandle::destroyForcibly);
        }
        for (NodeDirectory node : nodes) {
            Deadline.after(EXIT_PATIENCE).await(() -> !DirectoryLock.isHeld(node.root()));
        }
        Directories.deleteTree(cluster);
    }
}
