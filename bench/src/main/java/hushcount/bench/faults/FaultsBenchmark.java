package hushcount.bench.faults;

import hushcount.bench.Figures;
import hushcount.bench.faults.FaultOptions.Mode;
import hushcount.bench.faults.history.History.Span;
import hushcount.bench.faults.judge.Findings;
import hushcount.bench.faults.judge.Findings.Promise;
import hushcount.bench.faults.judge.Judge;
import hushcount.bench.faults.judge.Judge.Ruling;
import hushcount.bench.faults.load.Nodes;
import hushcount.bench.faults.machine.Disks;
import hushcount.bench.fleet.BulkLoad;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.server.settings.SettingsToml;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Checks the promises from outside, while faults strike under load. */
@Command(
        name = "faults",
        description = "Records what clients see while faults strike, and judges it against the promises."
                + " Exits with 1 on a violation or a missed target.")
public final class FaultsBenchmark implements Callable<Integer> {
    private static final Instant MIDNIGHT = Instant.parse("2026-03-06T00:00:00Z");
    private static final int MOST_MINUTES_TO_MIDNIGHT = 12;
    private static final Duration LOAD_AFTER_SAVING = Duration.ofSeconds(3);
    private static final Duration PROGRESS_GAP = Duration.ofSeconds(15);

    @Mixin
    FaultOptions options = new FaultOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (options.dir == null && (!options.bulk.isEmpty() || options.faultLog != null)) {
            throw new Failure("--bulk and --fault-log need --dir");
        }
        return (options.dir == null ? checkLocalCluster() : checkExistingCluster(options.dir)) ? 0 : 1;
    }

    private boolean checkExistingCluster(Path dir) throws IOException, InterruptedException {
        try (Nodes nodes = new Nodes(dir)) {
            Trial trial = new Trial(nodes, options);
            BulkLoad.Outcome bulk = null;
            try (trial) {
                if (options.bulk.isEmpty()) {
                    Deadline.sleep(options.duration);
                    trial.finish();
                } else {
                    bulk = runBulkLoad(dir, trial);
                }
            }
            Scorecard scorecard = new Scorecard(trial);
            scorecard.printDisturbances();
            scorecard.printLags();
            Ruling ruling = Judge.judge(trial.history, trial.rules, trial.keys);
            Figures more = new Figures();
            if (bulk != null) {
                bulk.problems().forEach(problem -> ruling.findings().add(Promise.P2_EXACTLY_ONCE, "bulk: " + problem));
                more.put("bulk", bulk.figures());
            }
            if (options.faultLog != null) {
                more.put("logged_faults", scorecard.byKind(FaultLog.read(options.faultLog)));
            }
            return report(trial, ruling, more).passes(options.untimed);
        }
    }

    private BulkLoad.Outcome runBulkLoad(Path dir, Trial trial) throws IOException, InterruptedException {
        try (BulkLoad bulk = new BulkLoad(
                dir,
                options.bulk,
                options.bulkScale,
                trial.clockAhead,
                (due, answered) -> trial.history.bulkWaits.add(new Span(due, answered)))) {
            while (!bulk.awaitEnd(options.patience, PROGRESS_GAP)) {
                trial.say(bulk.progress());
            }
            bulk.giveUp();
            trial.finish();
            return bulk.judge();
        }
    }

    private boolean checkLocalCluster() throws IOException, InterruptedException {
        Path dir = Files.createTempDirectory("hushcount-faults-");
        System.err.println(
                "The cluster and its logs are in " + dir + ", which is kept after a violation or a missed target.");
        Findings findings;
        try (LocalCluster cluster = localCluster(dir).start();
                Nodes nodes = new Nodes(dir)) {
            Trial trial = new Trial(nodes, options);
            Fleet fleet = new Fleet(cluster, trial);
            Saboteur saboteur = new Saboteur(trial, fleet, new Disks(dir.resolve("old-disks")), options.seed);
            try (fleet;
                    trial) {
                sabotage(trial, fleet, saboteur);
            }
            findings = report(
                    trial,
                    Judge.judge(trial.history, trial.rules, trial.keys),
                    new Figures()
                            .put("faults", saboteur.strikes())
                            .put("rollback_tried", trial.history.rollback != null)
                            .put("mild_faults", new Scorecard(trial).mildFaults()));
        }
        if (findings.examples().isEmpty()) {
            Directories.deleteTree(dir);
        }
        return findings.passes(options.untimed);
    }

    private LocalCluster.Builder localCluster(Path dir) throws IOException {
        LocalCluster.Builder builder = LocalCluster.builder(dir)
                .nodes(options.nodes)
                .javaOptions(LocalCluster.QUICK_START)
                .settings(SettingsToml.parse((options.mode == Mode.EXACT ? "privacy.epsilon = 1e7\n" : "")
                        + Files.readString(options.config)));
        if (options.mode != Mode.REAL) {
            int minutesToMidnight = 2 + Math.floorMod(options.seed, MOST_MINUTES_TO_MIDNIGHT - 1);
            builder.testClock(Objects.requireNonNullElse(
                    options.testClock, MIDNIGHT.minus(Duration.ofMinutes(minutesToMidnight))));
        }
        return options.port == null ? builder : builder.port(options.port);
    }

    private void sabotage(Trial trial, Fleet fleet, Saboteur saboteur) throws IOException {
        boolean well = fleet.awaitSettled();
        for (Fault fault : options.faults) {
            well = well && saboteur.strike(fault);
        }
        for (Ordeal ordeal : options.ordeals) {
            well = well && saboteur.strike(ordeal, options.ordealLength);
        }
        Deadline end = Deadline.after(options.duration);
        while (well && options.faults.isEmpty() && options.ordeals.isEmpty() && !end.passed()) {
            well = saboteur.strike(saboteur.draw());
        }
        if (well) {
            saboteur.saveDisks(fleet.members());
            Deadline.sleep(LOAD_AFTER_SAVING);
        }
        if (trial.finish()) {
            saboteur.rollBackEveryDisk();
        }
    }

    private Findings report(Trial trial, Ruling ruling, Figures more) {
        ruling.findings().examples().forEach(System.err::println);
        new Scorecard(trial).figures(options, ruling).putAll(more).print();
        return ruling.findings();
    }
}
