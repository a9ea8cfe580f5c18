package hushcount.bench.audit;

import hushcount.bench.Figures;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Exits with 1 if an attack beats the claim, or if a planted bug is caught in no scenario. */
@Command(name = "audit", description = "Attacks neighbouring inputs, with and without planted bugs.")
public final class AuditBenchmark implements Callable<Integer> {
    @Option(
            names = "--keys",
            description = "Keys read in each scenario, each at all 1,440 minutes; a quarter with a bug.")
    private int keys = 400_000;

    @Option(names = "--seed", description = "Fixes the days' secrets.")
    private long seed = 1;

    @Override
    public Integer call() throws IOException {
        Figures figures = new Figures();
        Set<Bug> caught = EnumSet.noneOf(Bug.class);
        System.err.println("scenario           bug             trials  epsilon  shift  exact  allowed");
        for (Scenario scenario : Scenario.values()) {
            Audit audit = new Audit(scenario);
            Figures byBug = new Figures().put("allowed_shift", audit.allowedShift());
            for (Bug bug : Bug.values()) {
                Audit.Outcome outcome = audit.run(bug, bug == Bug.NONE ? keys : keys / 4, seed);
                if (audit.refutes(outcome)) {
                    caught.add(bug);
                }
                byBug.put(name(bug), report(scenario, bug, audit, outcome));
            }
            figures.put(name(scenario), byBug);
        }
        boolean holds = caught.equals(EnumSet.complementOf(EnumSet.of(Bug.NONE)));
        for (KnownKeyGame.Tested tested : KnownKeyGame.Tested.values()) {
            KnownKeyGame.Outcome outcome = KnownKeyGame.play(tested, keys / 4, seed);
            holds &= outcome.refutes() == (tested != KnownKeyGame.Tested.ALL);
            figures.put(
                    "known_keys_" + name(tested),
                    new Figures()
                            .put("epsilon_at_least", outcome.measured().epsilon())
                            .put("unexplained", outcome.unexplained()));
        }
        for (boolean onlyPlayed : new boolean[] {false, true}) {
            KnownKeyGame.Outcome outcome = LookUpGame.play(onlyPlayed, keys, seed);
            holds &= outcome.refutes() == onlyPlayed;
            figures.put(
                    onlyPlayed ? "look_ups_played" : "look_ups_all",
                    new Figures()
                            .put("epsilon_at_least", outcome.measured().epsilon())
                            .put("unexplained", outcome.unexplained()));
        }
        for (RollupGame.Planted bug : RollupGame.Planted.values()) {
            Audit.Outcome outcome = RollupGame.play(bug, keys / 40, seed);
            boolean refuted = Math.max(outcome.measured().shift(), outcome.exactShift()) > RollupGame.ALLOWED_SHIFT;
            holds &= refuted == (bug != RollupGame.Planted.NONE);
            figures.put(
                    "rollups_" + name(bug),
                    new Figures()
                            .put("epsilon_at_least", outcome.measured().epsilon())
                            .put("shift_at_least", outcome.measured().shift())
                            .put("exact_shift", Double.toString(outcome.exactShift()))
                            .put("refuted", refuted));
        }
        figures.put("passed", holds).print();
        return holds ? 0 : 1;
    }

    private static Figures report(Scenario scenario, Bug bug, Audit audit, Audit.Outcome outcome) {
        Bounds measured = outcome.measured();
        System.err.printf(
                Locale.ROOT,
                "%-18s %-14s %7d %8.2f %6.3f %6.4f %7.4f  %s%n",
                name(scenario),
                name(bug),
                outcome.trials(),
                measured.epsilon(),
                measured.shift(),
                outcome.exactShift(),
                audit.allowedShift(),
                audit.refutes(outcome) ? "refuted" : "");
        return new Figures()
                .put("trials", outcome.trials())
                .put("epsilon_at_least", measured.epsilon())
                .put("shift_at_least", measured.shift())
                .put("exact_shift", outcome.exactShift())
                .put("refuted", audit.refutes(outcome));
    }

    private static String name(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
