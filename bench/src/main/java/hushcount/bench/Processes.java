package hushcount.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hushcount.cli.api.Failure;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What some processes use, as the operating system sees it. */
public record Processes(List<ProcessHandle> handles) {
    public static final Processes THIS = of(ProcessHandle.current());

    public static Processes of(ProcessHandle process) {
        return new Processes(List.of(process));
    }

    /** User and system time of all their threads so far, the JVMs' compilers and collectors included. */
    public Duration cpu() {
        return handles.stream()
                .map(process -> process.info()
                        .totalCpuDuration()
                        .orElseThrow(() -> new Failure("process " + process.pid() + " has ended")))
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** The CPU-seconds of a process, and of its busier kinds of threads, as Linux tells them. */
    public static String describeThreads(ProcessHandle process) {
        Map<String, Double> seconds = new HashMap<>();
        process.info().totalCpuDuration().ifPresent(all -> seconds.put("all", all.toMillis() / 1e3));
        File[] threads = new File("/proc/" + process.pid() + "/task").listFiles();
        for (File thread : threads == null ? new File[0] : threads) {
            try {
                String kind = Files.readString(thread.toPath().resolve("comm")).replaceAll("(?<!^C)\\d+|\\s", "");
                String times = Files.readString(thread.toPath().resolve("schedstat"));
                seconds.merge(kind, Long.parseLong(times.substring(0, times.indexOf(' '))) / 1e9, Double::sum);
            } catch (IOException ended) {
                // Its time is still in the sum of all.
            }
        }
        return seconds.entrySet().stream()
                .filter(kind -> kind.getValue() >= 0.1)
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .map(kind -> "%s %.1f".formatted(kind.getKey(), kind.getValue()))
                .collect(Collectors.joining(", "));
    }

    /** What they have sent to disks so far. It is 0 unless the system is Linux. */
    public long writtenBytes() throws IOException {
        String label = "write_bytes: ";
        long bytes = 0;
        for (ProcessHandle process : handles) {
            Path counters = Path.of("/proc/" + process.pid() + "/io");
            for (String line : Files.exists(counters) ? Files.readAllLines(counters) : List.<String>of()) {
                bytes += line.startsWith(label) ? Long.parseLong(line.substring(label.length())) : 0;
            }
        }
        return bytes;
    }

    /** Resident memory, mapped files included. */
    public long residentBytes() throws IOException {
        if (handles.isEmpty()) {
            return 0;
        }
        String pids =
                handles.stream().map(process -> String.valueOf(process.pid())).collect(Collectors.joining(","));
        Process ps = new ProcessBuilder("ps", "-o", "rss=", "-p", pids).start();
        return new String(ps.getInputStream().readAllBytes(), US_ASCII)
                .lines()
                .mapToLong(kibibytes -> 1024 * Long.parseLong(kibibytes.strip()))
                .sum();
    }
}
