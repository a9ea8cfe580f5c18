package hushcount.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.bench.faults.machine.Volume;
import hushcount.fixtures.Lengthy;
import hushcount.fixtures.Prerequisite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Each local run crosses midnight, and ends with every disk rolled back. Violations are printed to standard error. */
@Lengthy
class FaultsIT {
    static final Path ROOT = Path.of(System.getProperty("hushcount.root"));

    /** This spares a fault that needs an unplanned day the leap over a whole one. */
    private static final String BEFORE_PLANNING = "--test-clock=2026-03-05T22:20:00Z";

    @Test
    void thePromisesHoldThroughFaults() {
        assertThat(check("--faults=PAUSE_CONTROLLER,OLD_DISK")).isZero();
    }

    @Test
    void theyHoldWithRealNoiseThroughASpikeAndACrashDuringAMove() {
        assertThat(check("--mode=NOISY", "--faults=SPIKE,CRASH_DURING_MOVE,KILL_CONTROLLER"))
                .isZero();
    }

    @Test
    void theyHoldThroughPowerLossAndAHungDisk() {
        Prerequisite.require(Volume.isAvailable(), "the right to mount a file");

        assertThat(check("--config=" + ROOT.resolve("bench/faults/squared.toml"), "--faults=BLACKOUT,HUNG_DISK"))
                .isZero();
    }

    @Test
    void theyHoldBesideASlowNodeAndOneThatMissesAChangeOfTheLateness() {
        assertThat(check(BEFORE_PLANNING, "--faults=CHANGED_LATENESS,SLOW_NODE"))
                .isZero();
    }

    @Test
    void theyHoldWhenTheLeaderLacksTheCatalogueAndAClockJumps() {
        Prerequisite.require(Volume.isAvailable(), "the right to mount a file");
        Prerequisite.requireProgram("faketime");

        assertThat(check(BEFORE_PLANNING, "--faults=MISSING_CATALOGUE,CLOCK_JUMP"))
                .isZero();
    }

    @Test
    void theyHoldAcrossCutSlowAndLossyLinks(@TempDir Path work) throws IOException, InterruptedException {
        assertThat(runInNamespaces(
                        work, List.of(ROOT.resolve("bench/network-faults").toString(), "120")))
                .contains("isolate", "deafen", "mute", "lose-packets", "slow-link");
    }

    static String runInNamespaces(Path work, List<String> command) throws IOException, InterruptedException {
        Prerequisite.require(
                new ProcessBuilder("sh", "-c", "unshare --net sh -c 'nft list tables && tc qdisc' >/dev/null 2>&1")
                                .start()
                                .waitFor()
                        == 0,
                "root, iproute2 and nftables");
        return run(work, command);
    }

    /** Runs a script that must pass, and returns its output. */
    static String run(Path work, List<String> command) throws IOException, InterruptedException {
        Path log = work.resolve("log");
        ProcessBuilder script =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
        script.environment().put("BUILT", "yes");

        int exitCode = script.start().waitFor();

        assertThat(exitCode).as(Files.readString(log)).isZero();
        return Files.readString(log);
    }

    private static int check(String... options) {
        return new CommandLine(new FaultsBenchmark())
                .execute(Stream.concat(Stream.of(options), Stream.of("--rate=200", "--untimed", "--patience=2m"))
                        .toArray(String[]::new));
    }
}
