package hushcount.bench;

import hushcount.simulation.Fault;
import hushcount.simulation.Fleet;
import hushcount.simulation.Incident;
import hushcount.simulation.Meter;
import hushcount.simulation.Outcome;
import hushcount.simulation.Scenario;
import hushcount.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "simulate",
        description =
                "Runs whole clusters from a seed, on one thread and in simulated time. Exits with 1 if a promise is broken.")
final class SimulateBenchmark implements Callable<Integer> {
    @Option(
            names = "--nodes",
            description =
                    "One cluster of so many one-core machines, with default settings. Without it, small clusters under random faults.")
    @Nullable
    Integer nodes;

    @Option(names = "--minutes", description = "With --nodes, how long the load lasts.")
    int minutes = 5;

    @Option(
            names = "--faults",
            split = ",",
            description = "With --nodes, these strike in turn: ${COMPLETION-CANDIDATES}.")
    List<Fault> faults = List.of();

    @Option(
            names = "--incidents",
            split = ",",
            description =
                    "With --nodes, these strike three minutes apart, and must leave the cluster no worse off: ${COMPLETION-CANDIDATES}.")
    List<Incident> incidents = List.of();

    @Option(names = "--producers", description = "With --nodes, how many.")
    int producers = 200;

    @Option(names = "--rate", description = "With --nodes, the events a second for each node.")
    int rate = 5;

    @Option(names = "--batch-ms", description = "With --nodes, the time between a producer's batches.")
    int batchMillis = 500;

    @Option(names = "--cell-size", description = "With --nodes, the setting cluster.cell_size.")
    int cellSize;

    @Option(names = "--relayed", description = "Without --nodes, the small clusters have several cells.")
    boolean relayed;

    @Option(
            names = "--exact",
            description = "Without --nodes or --relayed, the counts are exact, so estimates are given.")
    boolean exact;

    @Option(names = "--ordeals", description = "Without --nodes, one defect of a disk or link lasts for minutes.")
    boolean ordeals;

    @Option(names = "--seed", description = "The first seed.")
    long seed;

    @Option(names = "--seeds", description = "How many seeds to run.")
    int seeds = 1;

    @Option(
            names = "--until-violation",
            arity = "0..1",
            fallbackValue = ".",
            description =
                    "Stop after the first seed that breaks a promise, or one whose name and evidence begin with this pattern.")
    @Nullable
    Pattern untilViolation;

    @Option(names = "--verbose", description = "Print the scenario, the faults and the nodes' logs.")
    boolean verbose;

    @Override
    public Integer call() {
        long startNanos = System.nanoTime();
        List<Outcome> outcomes = new ArrayList<>();
        int largest = 0;
        int violations = 0;
        for (long next = seed; next < seed + seeds; next++) {
            Scenario scenario = scenario(next);
            Outcome outcome = run(scenario);
            outcomes.add(outcome);
            largest = Math.max(largest, scenario.nodes());
            violations += outcome.violations().size();
            if (isSought(outcome)) {
                break;
            }
        }
        new Figures()
                .put("nodes", largest)
                .put("seeds", outcomes.size())
                .put("violations", violations)
                .put("max_lag_s", most(outcomes, Outcome::maxLagSeconds))
                .put("messages_per_node_s", most(outcomes, Outcome::messagesPerNodeSecond))
                .put("peers_per_node", (int) most(outcomes, Outcome::peersPerNode))
                .put("counted_events", sum(outcomes, Outcome::countedEvents))
                .put("releases", sum(outcomes, Outcome::releases))
                .put("checked_values", sum(outcomes, Outcome::checkedValues))
                .put("steps", sum(outcomes, Outcome::steps))
                .put(
                        "simulated_s",
                        outcomes.stream().mapToDouble(Outcome::simulatedSeconds).sum())
                .put("wall_s", (System.nanoTime() - startNanos) / 1e9)
                .put("trace", HexFormat.of().toHexDigits(sum(outcomes, Outcome::trace)))
                .print();
        return violations == 0 ? 0 : 1;
    }

    private boolean isSought(Outcome outcome) {
        Pattern sought = untilViolation;
        return sought != null
                && outcome.violations().entrySet().stream()
                        .anyMatch(found -> sought.matcher(found.getKey() + ": " + found.getValue())
                                .lookingAt());
    }

    private Scenario scenario(long number) {
        if (nodes == null && ordeals) {
            return Scenario.ordeal(number);
        }
        if (nodes == null) {
            return relayed ? Scenario.relayed(number) : exact ? Scenario.exact(number) : Scenario.of(number);
        }
        Fleet fleet = new Fleet(nodes, cellSize, producers, rate * nodes, Duration.ofMillis(batchMillis), incidents);
        return Scenario.of(number, fleet, Duration.ofMinutes(minutes), faults);
    }

    private static Figures figures(Meter.Reading minute) {
        return new Figures()
                .put("until_s", minute.endSeconds())
                .put("lag_s", minute.lagSeconds())
                .put("ack_p99_s", minute.ackP99Seconds())
                .put("most_peers", minute.mostPeers())
                .put("median_peers", minute.medianPeers())
                .put("most_messages_s", minute.mostMessages())
                .put("median_messages_s", minute.medianMessages())
                .put("most_busy", minute.mostBusy())
                .put("median_busy", minute.medianBusy())
                .put("by_method", minute.byMethod());
    }

    private Outcome run(Scenario scenario) {
        Consumer<String> journal = verbose ? System.out::println : _ -> {};
        journal.accept(scenario.toString());
        Outcome outcome = Simulation.run(scenario, journal);
        outcome.readings().forEach(minute -> figures(minute).print());
        outcome.violations()
                .forEach((promise, evidence) -> System.out.println(
                        "VIOLATION " + promise + ": " + evidence + " (seed " + scenario.seed() + ")"));
        journal.accept(outcome.toString());
        return outcome;
    }

    private static double most(List<Outcome> outcomes, ToDoubleFunction<Outcome> figure) {
        return outcomes.stream().mapToDouble(figure).max().orElse(0);
    }

    private static long sum(List<Outcome> outcomes, ToLongFunction<Outcome> figure) {
        return outcomes.stream().mapToLong(figure).sum();
    }
}
