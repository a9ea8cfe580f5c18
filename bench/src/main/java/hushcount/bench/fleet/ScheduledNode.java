package hushcount.bench.fleet;

import hushcount.bench.Processes;
import hushcount.cli.api.Deadline;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Runs one node through the program's launcher, and does to its process what a {@link RecoveryPlan} says. */
final class ScheduledNode implements AutoCloseable {
    private static final List<Integer> REPORTED_SECONDS = List.of(5, 10, 15, 30, 45);

    private final String name;
    private final ProcessBuilder launch;
    private final boolean dropsCaches;
    private Process process;
    private boolean closed;

    /**
     * Starts the node.
     *
     * @param dropsCaches whether a power cut empties the whole machine's page cache, which takes root
     */
    ScheduledNode(String name, ProcessBuilder launch, Path logs, boolean dropsCaches) throws IOException {
        this.name = name;
        this.dropsCaches = dropsCaches;
        Path log = Files.createDirectories(logs).resolve(name + ".log");
        this.launch = launch.redirectErrorStream(true).redirectOutput(Redirect.appendTo(log.toFile()));
        process = launch.start();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    void follow(List<RecoveryPlan.Action> actions) throws IOException {
        for (RecoveryPlan.Action action : actions) {
            Deadline.sleepUntil(action.at());
            act(action.deed());
            System.err.printf("%s %s: %s%n", Instant.now(), name, action.deed());
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        process.destroyForcibly().onExit().join();
    }

    private synchronized void act(RecoveryPlan.Deed deed) throws IOException {
        if (closed) {
            return;
        }
        switch (deed) {
            case KILL -> process.destroyForcibly().onExit().join();
            case PAUSE -> signal("STOP");
            case RESUME -> signal("CONT");
            case STOP -> {
                process.destroy();
                process.onExit().join();
            }
            case START -> start();
            case START_COLD -> {
                if (dropsCaches) {
                    Files.writeString(Path.of("/proc/sys/vm/drop_caches"), "3");
                }
                start();
            }
        }
    }

    private void start() throws IOException {
        Process started = launch.start();
        process = started;
        Instant began = Instant.now();
        Thread.startVirtualThread(() -> {
            for (int seconds : REPORTED_SECONDS) {
                Deadline.sleepUntil(began.plus(Duration.ofSeconds(seconds)));
                System.err.printf(
                        "%s, CPU-seconds %d s after its start: %s%n",
                        name, seconds, Processes.describeThreads(started.toHandle()));
            }
        });
    }

    private void signal(String signal) throws IOException {
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                .start()
                .onExit()
                .join();
    }
}
