package hushcount.bench.faults.load;

import hushcount.cli.Main;
import hushcount.cli.local.LocalCluster;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One of the product's Kafka commands, under a supervisor that also kills it now and then. */
final class Connector implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(2);
    private static final Duration MEAN_LIFE = Duration.ofMinutes(1);

    private final Nodes nodes;
    private final Role role;
    private final Path log;
    private final List<String> command = new ArrayList<>();
    private @Nullable Process process;
    private int starts;

    Connector(Nodes nodes, Role role, Path log, List<String> arguments) {
        this.nodes = nodes;
        this.role = role;
        this.log = log;
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-Xmx256m", "-XX:+UseSerialGC", LocalCluster.QUICK_START));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
        command.addAll(arguments);
    }

    void start(Chores chores) {
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        chores.every(PERIOD, 1, this::supervise);
    }

    synchronized int starts() {
        return starts;
    }

    private synchronized void supervise() {
        if (ThreadLocalRandom.current().nextLong(MEAN_LIFE.dividedBy(PERIOD)) == 0) {
            close();
        }
        if (process == null || !process.isAlive()) {
            ProcessBuilder builder = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.appendTo(log.toFile()));
            builder.environment().putAll(nodes.environment(role));
            try {
                process = builder.start();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            starts++;
        }
    }

    @Override
    public synchronized void close() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }
}
