package hushcount.cli.e2e;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.Eventually;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A cluster that is created at 00:30 on 6 March imports the two days before. Its ledgers accept events from 23:30 on the 5th. */
class ImportIT {
    private static final Instant MIDNIGHT = Instant.parse("2026-03-06T00:00:00Z");
    private static final Duration FOR_IMPORT = ofMinutes(10);
    /** With the hint, no day's caps may rise, so no day takes 1,440 steps of the clock. */
    private static final String SETTINGS = "privacy.epsilon = 20.0\ncaps.expected_events = 20";

    private static final int LISTENERS = 3000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    private LocalCluster cluster;
    private Api analyst;

    @Test
    void anImportThatIsKilledGoesOnAndItsDaysAreOrdinaryOnes() throws Exception {
        try (LocalCluster started = LocalCluster.builder(work.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse(SETTINGS))
                .testClock(MIDNIGHT.plus(ofMinutes(30)))
                .javaOptions(LocalCluster.QUICK_START)
                .start()) {
            cluster = started;
            analyst = cluster.api(Role.ANALYST);
            Path file = Files.writeString(work.resolve("plays.ndjson"), Play.ndjson(plays()));

            Cli.Run killed = startImport(file, "2026-03-04", "2026-03-05");
            Eventually.holdsWithin(
                    FOR_IMPORT,
                    () -> killed.err().contains("Imported") || !killed.process().isAlive());
            assertThat(killed.err()).contains("Imported 2026-03-04");
            killed.process().destroyForcibly().onExit().join();
            JsonNode firstRead = count("hit", "2026-03-04");

            Cli.Run again = startImport(file, "2026-03-04", "2026-03-05").finish(FOR_IMPORT);
            again.ok();
            assertThat(again.err()).contains("2026-03-04 is in already", "2026-03-05T23:30:00Z");
            assertThat(count("hit", "2026-03-04").required("count")).isEqualTo(firstRead.required("count"));
            bothDaysHaveTheirEventsButNoneThatLiveOnesCouldRepeat();
            otherEventsAndOtherDaysAreRefused();
            eachPlanLearnsFromTheLastImportedDay();
        }
    }

    private static List<Play> plays() {
        List<Play> plays = new ArrayList<>(Play.crowd(LISTENERS, "hit", "US", MIDNIGHT.minus(ofHours(40))));
        plays.addAll(Play.crowd(2 * LISTENERS, "hit", "US", MIDNIGHT.minus(ofHours(12))));
        plays.addAll(Play.crowd(LISTENERS, "night", "US", MIDNIGHT.minus(ofMinutes(10))));
        return plays;
    }

    private void bothDaysHaveTheirEventsButNoneThatLiveOnesCouldRepeat() {
        assertNear(count("hit", "2026-03-04"), LISTENERS);
        assertNear(count("hit", "2026-03-05"), 2 * LISTENERS);
        assertNear(count("hit", "2026-03-05T11:59:00Z"), 0);
        assertNear(count("night", "2026-03-05"), 0);
        assertThat(count("night", "2026-03-05").required("incomplete").asBoolean())
                .isTrue();

        JsonNode budget = analyst.read("/v1/privacy/budget").require();
        assertThat(budget.required("days").asInt()).isEqualTo(3);
        assertThat(budget.required("complete").asBoolean()).isTrue();
    }

    private void otherEventsAndOtherDaysAreRefused() throws IOException {
        Path other = Files.writeString(work.resolve("other.ndjson"), Play.ndjson(plays().subList(1, LISTENERS)));
        startImport(other, "2026-03-03", "2026-03-04")
                .finish()
                .failsWith("2026-03-04 is in already, with other events");
        startImport(work.resolve("plays.ndjson"), "2026-03-03", "2026-03-04")
                .finish()
                .failsWith("2026-03-03 has no valid event", "--accept 2026-03-03");
        // As if the nodes' disks had been put back to before an import of 2 March.
        Path admin = cluster.directory().resolve("admin");
        Files.copy(admin.resolve("imported-2026-03-05"), admin.resolve("imported-2026-03-02"));
        startImport(other, "2026-03-02", "2026-03-02").finish().failsWith("2026-03-02 has been imported");
        startImport(other, "2026-03-04", "2026-03-06").finish().failsWith("2026-03-06 cannot be imported");
        assertThat(analyst.get("/v1/counts?track=hit&region=US&minute=2026-03-03")
                        .status())
                .isEqualTo(404);
    }

    /** The first live day has no events, so only the import can have given the next one known keys. */
    private void eachPlanLearnsFromTheLastImportedDay() {
        cluster.setClock(MIDNIGHT.plus(ofDays(1)));
        assertThat(List.of("04", "05", "06", "07"))
                .map(day -> analyst.read("/v1/privacy?day=2026-03-" + day)
                        .require()
                        .required("known_keys")
                        .asBoolean())
                .containsExactly(false, true, false, true);
    }

    private Cli.Run startImport(Path file, String from, String to) {
        return Cli.in(work).start("admin", "--dir", cluster.directory(), "import", file, "--from", from, "--to", to);
    }

    private JsonNode count(String track, String minute) {
        return analyst.read("/v1/counts?region=US&track=" + track + "&minute=" + minute)
                .require();
    }

    /** Noise strays eight standard deviations once in 10¹⁵ times. */
    private static void assertNear(JsonNode row, long truth) {
        double reach = 8 * row.required("stddev").asDouble();
        assertThat(reach).isLessThan(LISTENERS / 2.0);
        assertThat(row.required("count").asDouble()).isBetween(truth - reach, truth + reach);
    }
}
