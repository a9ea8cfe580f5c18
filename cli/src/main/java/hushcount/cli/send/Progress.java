package hushcount.cli.send;

import java.io.Console;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Shows how far a command has come on standard error: in one line on a terminal, and now and then in a log. */
public final class Progress implements AutoCloseable {
    private static final boolean ON_TERMINAL =
            Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    private static final String ERASE_LINE = ON_TERMINAL ? "\r\033[K" : "";
    private static final int BAR_WIDTH = 30;
    private static final Duration PERIOD = Duration.ofMillis(ON_TERMINAL ? 500 : 10_000);

    private final Supplier<String> state;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    public Progress(Supplier<String> state) {
        this.state = state;
        var _ = timer.scheduleAtFixedRate(this::show, PERIOD.toMillis(), PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Prints a line that stays. */
    public static void note(String line) {
        System.err.println(ERASE_LINE + line);
    }

    /** Shows the totals so far, and the pace. */
    static Progress of(Totals totals) {
        AtomicLong answeredBefore = new AtomicLong();
        return new Progress(() -> {
            long acknowledged = totals.acknowledged();
            long refused = totals.refused();
            long fresh = acknowledged + refused - answeredBefore.getAndSet(acknowledged + refused);
            return "%s read, %s acknowledged, %s refused, %s"
                    .formatted(
                            Totals.grouped(totals.read()),
                            Totals.grouped(acknowledged),
                            Totals.grouped(refused),
                            fresh == 0 && totals.unanswered() > 0
                                    ? "waiting for the cluster"
                                    : Totals.grouped(fresh * 1000 / PERIOD.toMillis()) + " a second");
        });
    }

    public static String bar(double done) {
        int filled = (int) (done * BAR_WIDTH);
        return "[" + "#".repeat(filled) + "-".repeat(BAR_WIDTH - filled) + "] " + (int) (100 * done) + "%";
    }

    private void show() {
        System.err.print(ERASE_LINE + state.get() + (ON_TERMINAL ? "" : "\n"));
    }

    @Override
    public void close() {
        timer.close();
        System.err.print(ERASE_LINE);
    }
}
