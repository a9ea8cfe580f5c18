package hushcount.server.ledger.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.ledger.protocol.JudgingSimulation.Fault;
import hushcount.server.store.Directories;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Judging before the commit gives the verdicts and rows of a plain ledger, whatever the log and the machines do. */
class JudgingTest {
    private static final int STEPS_BEFORE_SWEEP = 150;
    private static final int STEPS_IN_SWEEP = Integer.getInteger("sweep", 30);

    @TempDir
    Path directory;

    /** {@code -Dseeds=5000} runs more. */
    @Test
    void agreesWithTheReferenceUnderRandomFaults() throws IOException {
        Set<Verdict> seen = EnumSet.noneOf(Verdict.class);
        for (int seed = 0; seed < Integer.getInteger("seeds", 30); seed++) {
            try (var simulation = new JudgingSimulation(directory, seed)) {
                simulation.run(2_000, seed % 2 == 0 ? 25 : 100);
                simulation.finish();
                seen.addAll(simulation.verdictsSeen());
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
            Directories.deleteTree(directory);
        }
        assertThat(seen).isEqualTo(EnumSet.complementOf(EnumSet.of(Verdict.INVALID)));
    }

    @Test
    void agreesWithTheReferenceAndPassesTheAuditWhileTheCapsRise() throws IOException {
        Set<Verdict> seen = EnumSet.noneOf(Verdict.class);
        for (int seed = 0; seed < 6; seed++) {
            try (var simulation = new JudgingSimulation(directory, seed)) {
                simulation.letCapsRise();
                simulation.run(2_000, 50);
                simulation.finish();
                seen.addAll(simulation.verdictsSeen());
            }
            Directories.deleteTree(directory);
        }
        assertThat(seen).contains(Verdict.COUNTED, Verdict.CAPPED_POINTS, Verdict.CAPPED_PER_KEY);
    }

    /** The same run is repeated, with the fault one step later each time. {@code -Dsweep=500} goes further. */
    @ParameterizedTest
    @EnumSource
    void survivesTheFaultAtEveryStep(Fault fault) throws IOException {
        for (int step = 0; step < STEPS_IN_SWEEP; step++) {
            try (var simulation = new JudgingSimulation(directory, fault.name().hashCode())) {
                simulation.runCalmly(STEPS_BEFORE_SWEEP + step);
                simulation.strike(fault);
                simulation.runCalmly(60);
                simulation.finish();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("at step " + step, e);
            }
            Directories.deleteTree(directory);
        }
    }
}
