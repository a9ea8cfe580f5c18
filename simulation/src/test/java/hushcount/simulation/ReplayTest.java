package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplayTest {
    private static final int SEEDS = 4;

    public static void main(String[] args) {
        System.out.println(outcomes());
    }

    /** Another JVM has other identity hashes, and another order in {@code Set.of} and {@code Map.of}. */
    @Test
    void aSeedGivesTheSameTraceAgainAndInAnotherJvm() throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), ReplayTest.class.getName()));
        Process other = new ProcessBuilder(command).redirectErrorStream(true).start();

        List<Outcome> first = outcomes();

        assertThat(first).extracting(Outcome::trace).doesNotHaveDuplicates();
        assertThat(outcomes()).isEqualTo(first);
        assertThat(new String(other.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains(first.toString());
        assertThat(other.waitFor()).isZero();
    }

    private static List<Outcome> outcomes() {
        return LongStream.range(0, SEEDS).mapToObj(Seeds::run).toList();
    }
}
