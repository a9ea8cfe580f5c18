package hushcount.cli.send;

import java.io.Console;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Shows the totals so far on standard error: in one line on a terminal, and now and then in a log. */
final class Progress implements AutoCloseable {
    private static final boolean ON_TERMINAL =
            Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    private static final String ERASE_LINE = ON_TERMINAL ? "\r\033[K" : "";
    private static final Duration PERIOD = Duration.ofMillis(ON_TERMINAL ? 500 : 10_000);

    private final Totals totals;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private long answeredBefore;

    Progress(Totals totals) {
        this.totals = totals;
        var _ = timer.scheduleAtFixedRate(this::show, PERIOD.toMillis(), PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Prints a line that stays. */
    static void note(String line) {
        System.err.println(ERASE_LINE + line);
    }

    private void show() {
        long acknowledged = totals.acknowledged();
        long refused = totals.refused();
        long fresh = acknowledged + refused - answeredBefore;
        answeredBefore += fresh;
        String pace = fresh == 0 && totals.unanswered() > 0
                ? "waiting for the cluster"
                : Totals.grouped(fresh * 1000 / PERIOD.toMillis()) + " a second";
        System.err.print("%s%s read, %s acknowledged, %s refused, %s%s"
                .formatted(
                        ERASE_LINE,
                        Totals.grouped(totals.read()),
                        Totals.grouped(acknowledged),
                        Totals.grouped(refused),
                        pace,
                        ON_TERMINAL ? "" : "\n"));
    }

    @Override
    public void close() {
        timer.close();
        System.err.print(ERASE_LINE);
    }
}
