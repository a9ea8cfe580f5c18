package hushcount.bench.faults;

import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Span;
import hushcount.bench.faults.history.History.Status;
import hushcount.bench.faults.load.Chores;
import hushcount.cli.api.Deadline;
import hushcount.cli.local.LocalNode;
import hushcount.simulation.Advice;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import tools.jackson.databind.JsonNode;

/** Verdicts and releases must go on with no operator while a defect lasts, and {@code status} must not advise giving up data. */
record Ordeal(Defect defect, Beside beside) {
    /** What else happens. A restart is a clean one, of another node. */
    enum Beside {
        NOTHING,
        MIDNIGHT,
        MOVE,
        /** After a release, by when every group has met the defect. */
        RESTART,
        /** The defect begins while the other node is down. */
        RESTART_UNDER_WAY
    }

    private static final Duration DOWN_TIME = Duration.ofSeconds(3);

    /** Enough to reach every ledger shard. */
    private static final int EVENTS_OF_PROOF = 200;

    /** As in {@code CUT_LINK+MIDNIGHT}, or the defect alone. */
    static final class Name implements ITypeConverter<Ordeal> {
        @Override
        public Ordeal convert(String text) {
            String[] names = text.toUpperCase(Locale.ROOT).split("\\+", 2);
            return new Ordeal(Defect.valueOf(names[0]), names.length == 1 ? Beside.NOTHING : Beside.valueOf(names[1]));
        }
    }

    /** Strikes the first of these nodes, or its link to the second, and restarts the last. It may leave a node stopped. */
    void strike(Trial trial, Fleet fleet, List<LocalNode> nodes, Duration length) throws IOException {
        LocalNode restarting = nodes.getLast();
        Defect.Hold hold = defect.prepare(fleet, nodes.getFirst(), nodes.get(1));
        if (beside == Beside.MOVE) {
            fleet.add();
            fleet.awaitMove();
        } else if (beside == Beside.RESTART_UNDER_WAY) {
            restarting.stop();
        }
        long from = System.nanoTime();
        try (Chores watch = new Chores(failure -> trial.history.malformed.add("a status is unreadable: " + failure))) {
            watch.every(Duration.ofSeconds(1), 1, () -> trial.nodes.status().ifPresent(status -> judge(trial, status)));
            hold.during(() -> endure(trial, restarting, Deadline.after(length)));
        }
        trial.history.diskFaults.add(new Span(from, System.nanoTime()));
    }

    private void endure(Trial trial, LocalNode restarting, Deadline end) {
        trial.say(this + " begins");
        if (beside == Beside.MIDNIGHT) {
            trial.time.leapToEveOfMidnight().ifPresent(trial::expectRelease);
        } else if (beside == Beside.RESTART_UNDER_WAY) {
            Deadline.sleep(DOWN_TIME);
            restarting.start();
        }
        boolean serves = serves(trial);
        if (serves && beside == Beside.RESTART) {
            trial.say("restarting " + restarting.id());
            restarting.stop();
            restarting.start();
        }
        if (serves) {
            end.await(() -> false);
            serves(trial);
        }
        trial.say(this + " is mended");
    }

    private boolean serves(Trial trial) {
        long since = System.nanoTime();
        return trial.expect("events have verdicts beside " + this, () -> hasVerdictsAgain(trial.history, since))
                && trial.expectRelease(trial.time.openMinute());
    }

    /** Only whole batches count, since the sound shards' verdicts go on beside a stuck one. */
    private static boolean hasVerdictsAgain(History history, long sinceNanos) {
        return history.exchanges.stream()
                        .filter(exchange -> exchange.sent().nanos() >= sinceNanos)
                        .filter(exchange ->
                                exchange.results().stream().noneMatch(result -> result.status() == Status.RETRY))
                        .mapToInt(exchange -> exchange.results().size())
                        .sum()
                >= EVENTS_OF_PROOF;
    }

    private void judge(Trial trial, JsonNode status) {
        Stream.concat(
                        status.required("problems").valueStream(),
                        Stream.of(status.path("withheld").path("remedy")))
                .map(advice -> advice.asString(""))
                .filter(Advice::givesUpData)
                .forEach(advice -> trial.history.stalls.add("beside " + this + ", the status advised: " + advice));
    }

    @Override
    public String toString() {
        return defect + "+" + beside;
    }
}
