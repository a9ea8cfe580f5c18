package hushcount.cli.local;

import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.DirectoryLock;
import hushcount.cli.setup.Hosts;
import hushcount.cli.setup.PrivateFiles;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}, and its process. */
public final class LocalNode {
    private static final int LOG_TAIL_LINES = 15;
    private static final Duration EXIT_PATIENCE = Duration.ofSeconds(10);

    private final NodeAddress address;
    private final URI url;
    private final NodeDirectory directory;
    private final List<String> command;
    private volatile @Nullable Process process;

    public LocalNode(NodeDirectory directory, int nodesOnMachine, List<String> javaOptions) {
        NodeConfig config = ClusterDirectory.readConfig(directory.config());
        this.address = config.self();
        this.url = Hosts.url(address, config.plainHttp());
        this.directory = directory;
        this.command = NodeJvm.command(directory.root(), nodesOnMachine, javaOptions);
    }

    public String id() {
        return address.id();
    }

    public NodeAddress address() {
        return address;
    }

    public URI url() {
        return url;
    }

    public NodeDirectory directory() {
        return directory;
    }

    public List<String> command() {
        return command;
    }

    public Path log() {
        return directory.root().resolve("node.log");
    }

    public ProcessHandle process() {
        return started().toHandle();
    }

    public long pid() {
        return started().pid();
    }

    public boolean isAlive() {
        Process running = process;
        return running != null && running.isAlive();
    }

    public CompletableFuture<Integer> onExit() {
        return started().onExit().thenApply(Process::exitValue);
    }

    /** Returns at once; {@link LocalCluster#awaitReady} waits. */
    public void start() {
        startUnder(List.of());
    }

    /** The same through a program that turns into the node's process, as {@code env} does. */
    public void startUnder(List<String> launcher) {
        requireStopped();
        FreePorts.require(address);
        ProcessBuilder builder = new ProcessBuilder(
                        Stream.concat(launcher.stream(), command.stream()).toList())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log().toFile()));
        try {
            process = builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** SIGKILL. Returns once the process is gone. */
    public void kill() {
        // For a process that ended long ago, onExit would wait for whichever has its pid now.
        if (started().isAlive()) {
            started().destroyForcibly().onExit().join();
        }
    }

    /** SIGTERM, then SIGKILL if need be. Returns once the process is gone. */
    public void stop() {
        terminate();
        awaitExit(Deadline.after(EXIT_PATIENCE));
    }

    public void pause() {
        signal("STOP");
    }

    public void resume() {
        signal("CONT");
    }

    /** Empties the data directory of a stopped node, as a new disk would. */
    public void wipe() {
        requireStopped();
        try {
            Directories.deleteTree(directory.data());
            PrivateFiles.createDirectories(directory.data());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String logTail() {
        try {
            List<String> lines = new String(Files.readAllBytes(log()), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
        } catch (IOException e) {
            return Failure.describe(e);
        }
    }

    void terminate() {
        running().ifPresent(ProcessHandle::destroy);
    }

    void awaitExit(Deadline deadline) {
        if (!deadline.await(() -> running().isEmpty())) {
            running().ifPresent(ProcessHandle::destroyForcibly);
            Deadline.after(EXIT_PATIENCE).await(() -> running().isEmpty());
        }
    }

    /** The process started here, or one that someone else has since started in its place. */
    private Optional<ProcessHandle> running() {
        if (process == null) {
            return Optional.empty();
        }
        return isAlive() ? Optional.of(process()) : DirectoryLock.holder(directory.root());
    }

    private void requireStopped() {
        if (isAlive() || DirectoryLock.holder(directory.root()).isPresent()) {
            throw DirectoryLock.inUse(directory.root());
        }
    }

    private void signal(String name) {
        try {
            Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid()).start();
            if (kill.onExit().join().exitValue() != 0) {
                throw new Failure("node " + id() + " is not running");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Process started() {
        return Objects.requireNonNull(process, "the node was never started");
    }
}
