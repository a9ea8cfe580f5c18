package hushcount.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** Run other seeds with {@code -Dtest=SimulationTest -Dsimulation.first=N -Dsimulation.seeds=COUNT}. */
class SimulationTest {
    @TempDir(factory = InMemory.class)
    Path scratch;

    /** A run syncs thousands of small files, which on a disk would take most of its time. */
    static final class InMemory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            Path memory = Path.of("/dev/shm");
            return Files.isWritable(memory)
                    ? Files.createTempDirectory(memory, "hushcount")
                    : Files.createTempDirectory("hushcount");
        }
    }

    @Test
    void thePromisesHoldForEverySeed() {
        long first = Long.getLong("simulation.first", 0);
        int seeds = Integer.getInteger("simulation.seeds", 200);
        List<Simulation.Summary> runs = LongStream.range(first, first + seeds)
                .parallel()
                .mapToObj(this::run)
                .toList();
        long splits = runs.stream().filter(run -> run.ledgerShards() > 8).count();
        System.out.printf(
                "%d seeds: %d events counted, %d releases, %d reads checked, %d runs with splits%n",
                seeds,
                runs.stream().mapToLong(Simulation.Summary::counted).sum(),
                runs.stream().mapToLong(Simulation.Summary::minutes).sum(),
                runs.stream().mapToLong(Simulation.Summary::reads).sum(),
                splits);
        assertThat(runs.stream().mapToInt(Simulation.Summary::counted).average().orElseThrow())
                .isGreaterThan(20);
        assertThat(splits).isGreaterThanOrEqualTo(seeds / 10);
    }

    /** The drained node crashes while it holds a closed day's last copy. */
    @Test
    void theSeedThatOnceLostADayKeepsIt() {
        assertThat(run(11_942).reads()).isPositive();
    }

    @Test
    void aSeedReplays() {
        for (long seed = 0; seed < 5; seed++) {
            assertThat(run(seed)).isEqualTo(run(seed));
        }
    }

    private Simulation.Summary run(long seed) {
        try {
            return Simulation.run(seed, scratch);
        } catch (IOException | RuntimeException | AssertionError e) {
            throw new AssertionError("seed " + seed + " failed: " + e.getMessage(), e);
        }
    }
}
