package hushcount.bench.speed;

import hushcount.bench.Figures;
import hushcount.bench.Processes;
import hushcount.cli.api.Failure;
import hushcount.generator.load.LoadDriver;
import hushcount.generator.load.Score;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.time.Duration;

/**
 * The measured part of a run.
 *
 * @param senderCpu all of the sending process, less the generator's own work
 */
public record Window(Score score, Duration serverCpu, Duration senderCpu, long serverBytes, long writtenBytes) {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
    private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(15);
    private static final Duration ANSWER_PATIENCE = Duration.ofMinutes(1);

    /** Follows a run to its end, with progress on standard error. Load that is far behind at the end is dropped. */
    public static Window measure(LoadDriver driver, Workload workload, Processes servers) throws IOException {
        Window start = follow(driver, Duration.ZERO, Workload.WARM_UP, servers);
        Window end = follow(driver, Workload.WARM_UP, workload.end(), servers);
        finish(driver, workload.end().plus(CATCH_UP_PATIENCE));
        return new Window(
                end.score.since(start.score),
                end.serverCpu.minus(start.serverCpu),
                end.senderCpu.minus(start.senderCpu),
                end.serverBytes,
                end.writtenBytes - start.writtenBytes);
    }

    /** Waits until all that was sent has its verdict; nothing more is sent after {@code lastSend}. */
    static void finish(LoadDriver driver, Duration lastSend) {
        driver.awaitUntil(lastSend);
        driver.close();
        if (!driver.awaitUntil(lastSend.plus(ANSWER_PATIENCE)) || driver.score().count(Verdict.RETRY) > 0) {
            throw new Failure("some events got no verdict: " + driver.score().describe());
        }
    }

    /** Returns the totals at {@code until}. */
    private static Window follow(LoadDriver driver, Duration from, Duration until, Processes servers)
            throws IOException {
        Score score = driver.score();
        Duration serverCpu = servers.cpu();
        for (Duration age = from.plus(PROGRESS_INTERVAL);
                age.compareTo(until) <= 0;
                age = age.plus(PROGRESS_INTERVAL)) {
            driver.awaitUntil(age);
            Score before = score;
            Duration cpuBefore = serverCpu;
            score = driver.score();
            serverCpu = servers.cpu();
            double cores = seconds(serverCpu.minus(cpuBefore)) / seconds(PROGRESS_INTERVAL);
            System.err.printf(
                    "%4d s: %s, servers %.1f cores%n",
                    age.toSeconds(), score.since(before).describe(), cores);
        }
        return new Window(
                score,
                serverCpu,
                Processes.THIS.cpu().minus(score.ownCpu()),
                servers.residentBytes(),
                servers.writtenBytes());
    }

    private long events() {
        return score.acknowledged() + score.refused();
    }

    public Figures figures() {
        return new Figures()
                .put("acknowledged_per_s", score.perSecond(score.acknowledged()))
                .put("refused_per_s", score.perSecond(score.refused()))
                .put("events_per_cpu_s", events() / seconds(serverCpu.plus(senderCpu)))
                .put("server_cores", seconds(serverCpu) / seconds(score.elapsed()))
                .put("client_cores", seconds(senderCpu) / seconds(score.elapsed()))
                .put("generator_cores", seconds(score.ownCpu()) / seconds(score.elapsed()))
                .put("ack_p50_ms", score.latencyMillis(50))
                .put("ack_p99_ms", score.latencyMillis(99))
                .put("backlog", score.backlog())
                .put("written_bytes_per_event", writtenBytes / Math.max(1, events()))
                .put("memory_mb", serverBytes >> 20);
    }

    private static double seconds(Duration duration) {
        return duration.toNanos() / 1e9;
    }
}
