package hushcount.bench.faults;

import static hushcount.bench.faults.FaultsIT.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What the checker sees depends on timing, so here the test that a patch names must catch it, or else the simulation. */
@Lengthy
@Execution(ExecutionMode.CONCURRENT)
class PlantedBugsIT {
    @ParameterizedTest
    @MethodSource("hushcount.bench.faults.PlantedBugsTest#patches")
    void theBugStillTakesEffect(Path patch, @TempDir Path work) throws IOException, InterruptedException {
        String catcher = Files.readString(patch).contains("\nTest: ") ? "--test" : "--simulate";
        List<String> command = List.of(
                "env",
                "JDK_JAVA_OPTIONS=-Xmx2g",
                ROOT.resolve("bench/planted/run").toString(),
                catcher,
                patch.toString());

        assertThat(FaultsIT.run(work, command)).containsPattern("(?m)^caught ");
    }
}
