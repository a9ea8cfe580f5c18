package hushcount.privacy.noise;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.Fixtures;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The noise is part of the storage format: if these numbers change, published days read differently. */
class GoldenTest {
    private static final String GOLDEN = "-3653250378041 -117642613825 4752387538249 -8586162276222021502 "
            + "-3653250378041 233514492813 3628501035158 -9152932166147909305";

    static String values() {
        return values(null, Salts.NONE) + " "
                + values(
                        true,
                        Salts.of(
                                5,
                                LongStream.range(0, 1400)
                                        .map(minute -> minute * minute / 40_000)
                                        .toArray()));
    }

    private static String values(Boolean salted, Salts salts) {
        Calibration plain = Calibration.of(Fixtures.plain());
        // A scale this large shows the Gaussians' low bits, and a stored calibration never changes with the defaults.
        Publisher publisher = new Publisher(new DayPlan(
                        Fixtures.DAY,
                        new Calibration(plain.parameters(), plain.levelShares(), 11, 11, List.of(1e12), List.of(1L)),
                        Fixtures.SECRET,
                        null,
                        salted))
                .under(salts);
        long digest = 0;
        for (int number = 0; number < 100; number++) {
            digest = 31 * digest + Arrays.hashCode(Fixtures.noise(publisher, Fixtures.key(number)));
        }
        long[] noise = Fixtures.noise(publisher, Fixtures.key(77));
        return noise[0] + " " + noise[719] + " " + noise[1439] + " " + digest;
    }

    /** Prints the values from another JVM. */
    static final class Printer {
        private Printer() {}

        public static void main(String[] args) {
            System.out.print(values());
        }
    }

    @Test
    void holdWithTheCompiler() {
        for (int round = 0; round < 20; round++) {
            assertThat(values()).isEqualTo(GOLDEN);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"-Xint", "-XX:TieredStopAtLevel=1", "-XX:-InlineNatives"})
    void holdWithoutTheCompilerOrItsIntrinsics(String flag) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UnlockDiagnosticVMOptions",
                        flag,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Printer.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .isEqualTo(GOLDEN);
        assertThat(process.waitFor()).isZero();
    }
}
