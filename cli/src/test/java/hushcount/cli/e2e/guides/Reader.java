package hushcount.cli.e2e.guides;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.Cli;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Types a guide's commands into Bash, in a folder that stands for the repository, and compares what they print with the page. */
final class Reader implements AutoCloseable {
    /** One command plays eleven days, and each of their releases waits for the disk. */
    private static final Duration PATIENCE = Duration.ofMinutes(15);

    private static final String SHOWN_FOLDER = "/home/you/hushcount";

    private final int port = FreePorts.find(3);
    private final Map<String, String> addresses = new HashMap<>(Map.of("127.0.0.1:7700", "127.0.0.1:" + port));
    private final Cli bash;
    private Cli.@Nullable Run cluster;

    Reader(Path folder) throws IOException {
        for (String name : List.of("bin", "examples")) {
            Files.createSymbolicLink(
                    folder.resolve(name), Cli.ROOT.resolve(name).toAbsolutePath());
        }
        Files.createFile(folder.resolve("exported"));
        bash = new Cli(Path.of("bash"), folder, Cli.in(folder).environment())
                .with("HUSHCOUNT_JAVA_OPTS", LocalCluster.QUICK_START);
    }

    static String page(String guide) throws IOException {
        return Files.readString(Cli.ROOT.resolve("docs/guides").resolve(guide + ".md"));
    }

    void replaceAddress(String shown, String real) {
        addresses.put(shown, real);
    }

    void follow(String... guides) throws IOException {
        for (String guide : guides) {
            List<Step> steps = Step.allOf(page(guide));
            assertThat(steps).as("the commands of %s", guide).isNotEmpty();
            for (Step step : steps) {
                System.out.println(guide + ": $ " + step.command());
                Cli.Run run = step.command().startsWith("hushcount up ") ? restartCluster(step) : finish(step);
                String output = (run.out() + "\n" + run.err())
                        .replace(bash.workDir().toRealPath().toString(), SHOWN_FOLDER);
                assertThat(step.missingFrom(output))
                        .as("lines that %s shows for `%s`, which printed:%n%s", guide, step.command(), output)
                        .isEmpty();
            }
        }
    }

    /** The guides keep one cluster running in a terminal of its own. */
    private Cli.Run restartCluster(Step step) {
        close();
        Cli.Run up = start("exec " + step.command() + " --port " + port);
        cluster = up;
        up.await(() -> up.out().contains("Ctrl-C stops the cluster."));
        return up;
    }

    private Cli.Run finish(Step step) {
        // 'export X=$(command)' would hide the command's failure.
        String command = step.command().replaceFirst("^export ", "set -a; ");
        for (Map.Entry<String, String> address : addresses.entrySet()) {
            command = command.replace(address.getKey(), address.getValue());
        }
        Cli.Run run = start(command + "\nexport -p > exported").finish(PATIENCE);
        run.exits(step.exitCode());
        return run;
    }

    private Cli.Run start(String script) {
        return bash.start("-e", "-o", "pipefail", "-c", ". ./exported\n" + script);
    }

    @Override
    public void close() {
        if (cluster != null) {
            cluster.close();
        }
    }
}
