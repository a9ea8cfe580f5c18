package hushcount.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hushcount.cli.api.Failure;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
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
