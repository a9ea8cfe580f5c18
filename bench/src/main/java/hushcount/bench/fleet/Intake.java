package hushcount.bench.fleet;

import hushcount.cli.api.Deadline;
import hushcount.generator.Pace;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.stream.IntStream;

/** Tells the conductor how far the producers are, from the cluster's totals of verdicts. */
final class Intake {
    private static final int SLACK_MINUTES = 30;
    private static final Duration PAUSE = Duration.ofMillis(500);
    /** Totals that stand still for this long lack only what a lost node took with it. */
    private static final Duration QUIET = Duration.ofSeconds(10);

    private static final Duration START_PATIENCE = Duration.ofMinutes(3);

    private final Nodes nodes;
    private final Pace pace;
    private long answered;
    private long lost;

    Intake(Nodes nodes, Pace pace) {
        this.nodes = nodes;
        this.pace = pace;
    }

    /** Waits until the producers are not too far behind a clock that stands in this minute of the run. */
    void awaitCloseTo(int minute) {
        long wanted = due(Math.max(1, minute - SLACK_MINUTES));
        if (answered + lost < wanted) {
            await(wanted, due(minute + 1));
        }
    }

    /** Waits until no more verdicts come. */
    void awaitEnd() {
        await(Long.MAX_VALUE, pace.events());
    }

    private void await(long wanted, long offered) {
        Deadline quiet = Deadline.after(answered == 0 ? START_PATIENCE : QUIET);
        while (true) {
            long before = answered;
            answered = IntStream.rangeClosed(0, (int) pace.length().toDays())
                    .mapToLong(this::total)
                    .sum();
            if (answered + lost >= wanted) {
                return;
            }
            if (answered != before) {
                quiet = Deadline.after(QUIET);
            } else if (quiet.passed()) {
                lost = offered - answered;
                return;
            }
            Deadline.sleep(PAUSE);
        }
    }

    /** The events of the run's first minutes. */
    long due(int minutes) {
        return pace.dueBefore(Duration.ofMinutes(minutes).toNanos());
    }

    private long total(int day) {
        LocalDate date = LocalDate.ofInstant(DayLoad.MIDNIGHT, ZoneOffset.UTC).plusDays(day);
        return nodes.ask(api -> api.get("/v1/verdicts?day=" + date))
                .require()
                .required("rows")
                .valueStream()
                .flatMap(row -> row.valueStream())
                .mapToLong(cell -> cell.isNumber() ? cell.asLong() : 0)
                .sum();
    }
}
