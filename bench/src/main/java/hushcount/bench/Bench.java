package hushcount.bench;

import hushcount.bench.accuracy.AccuracyBenchmark;
import hushcount.bench.accuracy.EstimatesBenchmark;
import hushcount.bench.accuracy.ListingBenchmark;
import hushcount.bench.accuracy.QuestionsBenchmark;
import hushcount.bench.accuracy.ReplayedBenchmark;
import hushcount.bench.accuracy.ReplayedRollupsBenchmark;
import hushcount.bench.audit.AuditBenchmark;
import hushcount.bench.audit.LookUpTiming;
import hushcount.bench.client.ClientBenchmark;
import hushcount.bench.connector.ConnectorBenchmark;
import hushcount.bench.counter.CounterBenchmark;
import hushcount.bench.day.DayBenchmark;
import hushcount.bench.faults.FaultsBenchmark;
import hushcount.bench.faults.UpgradeBenchmark;
import hushcount.bench.fleet.FleetBenchmark;
import hushcount.bench.fleet.RecoveryBenchmark;
import hushcount.bench.interfaces.InterfacesBenchmark;
import hushcount.bench.ledger.JudgingOnceBenchmark;
import hushcount.bench.ledger.OpeningBenchmark;
import hushcount.bench.reads.ReadsBenchmark;
import hushcount.bench.scale.ControllerBenchmark;
import hushcount.bench.scale.ScaleBenchmark;
import hushcount.bench.scale.ShuffleBenchmark;
import hushcount.bench.speed.MainBenchmark;
import hushcount.bench.speed.OverloadBenchmark;
import hushcount.bench.speed.PeerBenchmark;
import hushcount.bench.speed.TallyCheck;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** What {@code bench/run} starts. Each benchmark is a subcommand that ends by printing its {@link Figures}. */
@Command(
        name = "bench/run",
        description = "Runs a benchmark. Its figures come last, as one line of JSON.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            // One a line.
            CounterBenchmark.class,
            ClientBenchmark.class,
            ConnectorBenchmark.class,
            AccuracyBenchmark.class,
            AuditBenchmark.class,
            DayBenchmark.class,
            EstimatesBenchmark.class,
            ListingBenchmark.class,
            ReplayedBenchmark.class,
            ReplayedRollupsBenchmark.class,
            FaultsBenchmark.class,
            FleetBenchmark.class,
            GeneratorBenchmark.class,
            InterfacesBenchmark.class,
            JudgingOnceBenchmark.class,
            LookUpTiming.class,
            MainBenchmark.class,
            OverloadBenchmark.class,
            PeerBenchmark.class,
            QuestionsBenchmark.class,
            ControllerBenchmark.class,
            ReadsBenchmark.class,
            RecoveryBenchmark.class,
            ScaleBenchmark.class,
            ShuffleBenchmark.class,
            SimulateBenchmark.class,
            OpeningBenchmark.class,
            TallyCheck.class,
            UpgradeBenchmark.class,
        })
public final class Bench {
    private Bench() {}

    public static void main(String[] args) {
        System.exit(new CommandLine(new Bench())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }
}
