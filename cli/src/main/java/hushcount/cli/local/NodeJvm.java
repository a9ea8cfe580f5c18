package hushcount.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** The command that runs a node on this JVM's class path. It never goes through the launcher, which might rebuild. */
final class NodeJvm {
    private static final long MIB = 1 << 20;
    private static final long LEAST_HEAP_MIB = 768;
    private static final long MOST_HEAP_MIB = 4096;

    private NodeJvm() {}

    static List<String> command(Path nodeDirectory, int nodesOnMachine, List<String> javaOptions) {
        String root = Objects.requireNonNull(System.getProperty("hushcount.root"), "-Dhushcount.root is not set");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@" + Path.of(root, "bin", "node.options").toAbsolutePath());
        command.add("-Xmx" + heapMib(nodesOnMachine) + "m");
        // Nodes that share a machine take memory only as they need it. A small -Xms would shrink the young generation.
        command.addAll(List.of("-Xms0", "-XX:InitialRAMPercentage=0", "-XX:-AlwaysPreTouch"));
        Arrays.stream(System.getenv().getOrDefault("HUSHCOUNT_JAVA_OPTS", "").split("\\s+"))
                .filter(option -> !option.isEmpty())
                .forEach(command::add);
        command.addAll(javaOptions);
        command.addAll(List.of("-cp", classPath(), "hushcount.cli.Main", "node", "--dir", nodeDirectory.toString()));
        return List.copyOf(command);
    }

    /** The nodes share the quarter of memory that one node alone would take. */
    private static long heapMib(int nodesOnMachine) {
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp(memory / MIB / 4 / nodesOnMachine, LEAST_HEAP_MIB, MOST_HEAP_MIB);
    }

    private static String classPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
