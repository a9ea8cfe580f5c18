package hushcount.cli.generate;

import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.generator.load.LoadDriver;
import hushcount.generator.load.Score;
import hushcount.generator.load.Tally;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Tells how a run against a cluster goes, and sums it up once, however it ends. */
final class RunReport {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
    private static final Duration LONGEST_SILENCE = Duration.ofMinutes(5);
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(5);

    private final LoadDriver driver;
    private final @Nullable Path tally;
    private final PrintWriter out;
    private final PrintWriter err;
    private final AtomicLong largestBacklog = new AtomicLong();
    private boolean summed;

    RunReport(LoadDriver driver, @Nullable Path tally, PrintWriter out, PrintWriter err) {
        this.driver = driver;
        this.tally = tally;
        this.out = out;
        this.err = err;
    }

    void follow() {
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopEarly, "stop-load"));
        try {
            Score before = driver.score();
            Duration lastAnswer = Duration.ZERO;
            for (Duration age = PROGRESS_INTERVAL; !driver.awaitUntil(age); age = age.plus(PROGRESS_INTERVAL)) {
                Score now = driver.score();
                largestBacklog.accumulateAndGet(now.backlog(), Math::max);
                err.printf("%5d s: %s%n", age.toSeconds(), now.since(before).describe())
                        .flush();
                if (now.backlog() == 0 || !now.verdicts().equals(before.verdicts())) {
                    lastAnswer = age;
                } else if (age.minus(lastAnswer).compareTo(LONGEST_SILENCE) >= 0) {
                    throw new Failure("the cluster gave no verdict for " + LONGEST_SILENCE.toMinutes() + " minutes");
                }
                before = now;
            }
        } finally {
            sumUp();
        }
    }

    private synchronized void stopEarly() {
        if (!summed) {
            driver.close();
            driver.awaitUntil(driver.age().plus(STOP_PATIENCE));
            sumUp();
        }
    }

    private synchronized void sumUp() {
        if (summed) {
            return;
        }
        summed = true;
        Score score = driver.score();
        ObjectNode summary = Json.MAPPER
                .createObjectNode()
                .put("seconds", score.elapsed().toMillis() / 1e3)
                .put("acknowledged", score.acknowledged())
                .put("acknowledged_per_s", Math.round(score.perSecond(score.acknowledged())))
                .put("counted", score.count(Verdict.COUNTED))
                .put("duplicate", score.count(Verdict.DUPLICATE));
        ObjectNode refused = summary.putObject("refused");
        score.verdicts().forEach((verdict, count) -> {
            if (verdict.refused()) {
                refused.put(verdict.name().toLowerCase(Locale.ROOT), count);
            }
        });
        summary.put("ack_p50_ms", score.latencyMillis(50))
                .put("ack_p99_ms", score.latencyMillis(99))
                .put("ack_max_ms", score.latencyMillis(100))
                .put("backlog", score.backlog())
                .put("max_backlog", largestBacklog.accumulateAndGet(score.backlog(), Math::max));
        out.println(summary);
        out.flush();
        if (tally != null) {
            try {
                Tally.write(driver.tally(), tally);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
