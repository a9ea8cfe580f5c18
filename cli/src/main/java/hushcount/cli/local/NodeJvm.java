package hushcount.cli.local;

import hushcount.env.Environment;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** The command that runs a node on this JVM's class path. It never goes through the launcher, which might rebuild. */
final class NodeJvm {
    private static final long MIB = 1 << 20;
    private static final long LEAST_HEAP_MIB = 768;
    private static final long MOST_HEAP_MIB = 4096;

    /** What {@code bin/hushcount node} gives a large heap, unless the user has sized that. */
    private static final String LARGE_YOUNG_GENERATION = "-XX:NewSize=1280m";

    private NodeJvm() {}

    static List<String> command(Path nodeDirectory, int nodesOnMachine, List<String> javaOptions) {
        String root = Objects.requireNonNull(System.getProperty("hushcount.root"), "-Dhushcount.root is not set");
        List<String> command = new ArrayList<>();
        command.add(java());
        command.add("@" + Path.of(root, "bin", "node.options").toAbsolutePath());
        long share = memoryShareBytes(nodesOnMachine);
        command.add("-D" + Environment.MEMORY_PROPERTY + "=" + share);
        long heapMib = Math.clamp(share / MIB / 4, LEAST_HEAP_MIB, MOST_HEAP_MIB);
        command.add("-Xmx" + heapMib + "m");
        String extra = System.getenv().getOrDefault("HUSHCOUNT_JAVA_OPTS", "");
        if (heapMib == MOST_HEAP_MIB && javaOptions.isEmpty() && !extra.contains("-Xm")) {
            command.add(LARGE_YOUNG_GENERATION);
        }
        // Nodes that share a machine take memory only as they need it. A small -Xms would shrink the young generation.
        command.addAll(List.of("-Xms0", "-XX:InitialRAMPercentage=0", "-XX:-AlwaysPreTouch"));
        Arrays.stream(extra.split("\\s+")).filter(option -> !option.isEmpty()).forEach(command::add);
        cache().filter(Files::exists).ifPresent(cache -> command.add("-XX:AOTCache=" + cache));
        command.addAll(List.of("-cp", classPath()));
        command.addAll(javaOptions);
        command.addAll(List.of("hushcount.cli.Main", "node", "--dir", nodeDirectory.toString()));
        return List.copyOf(command);
    }

    /** Where {@code train} keeps its cache. The launcher names it after the program and the JDK that it fits. */
    static Optional<Path> cache() {
        return Optional.ofNullable(System.getProperty("hushcount.node.cache")).map(Path::of);
    }

    /** With less than twice its heap a node would refuse every event, so very many nodes do overbook the machine. */
    private static long memoryShareBytes(int nodesOnMachine) {
        long machine = Environment.SYSTEM.memoryBytes();
        return Math.min(machine, Math.max(machine / nodesOnMachine, 2 * LEAST_HEAP_MIB * MIB));
    }

    static String java() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    static String classPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
