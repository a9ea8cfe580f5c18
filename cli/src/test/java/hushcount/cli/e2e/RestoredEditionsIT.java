package hushcount.cli.e2e;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.api.CatalogueUpload;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A restored day reads as it did, although the cluster's catalogue had forgotten the edition that it was counted with. */
@Lengthy
class RestoredEditionsIT {
    private static final Instant MIDNIGHT = Instant.parse("2026-03-06T00:00:00Z");
    private static final String SETTINGS =
            Drill.EXACT + "rollups = [{ key = [\"album\", \"region\"], from_catalogue = true, share = 0.1 }]\n";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    private String records = "track,album\n";

    @Test
    void afterItHadExpired() throws IOException {
        try (Drill drill = new Drill(work, 1, SETTINGS + "retention.days = 1", MIDNIGHT.minus(ofHours(2)))) {
            String before = countAndBackUp(drill);
            drill.setClock(MIDNIGHT.plus(ofHours(49)));
            drill.await("the day's erasure", () -> {
                drill.setClock(drill.now().plus(ofMinutes(1)));
                return !drill.api(Role.OPERATOR)
                        .read("/v1/backups")
                        .require()
                        .required("days")
                        .toString()
                        .contains("2026-03-06");
            });
            addToCatalogue(drill, "t4,Fourth");
            drill.run("admin", "backup", "backups").ok();

            drill.run(
                            "admin",
                            "config",
                            "apply",
                            Files.writeString(work.resolve("longer.toml"), SETTINGS + "retention.days = 30"))
                    .ok();
            drill.run("admin", "restore", "backups").ok();
            assertThat(read(drill)).isEqualTo(before);
        }
    }

    @Test
    void afterAnUploadOntoARolledBackCatalogue() throws IOException {
        try (Drill drill = new Drill(work, 1, SETTINGS, MIDNIGHT.minus(ofHours(2)))) {
            drill.playMinute();
            drill.restartAll(drill::saveFolder);
            drill.awaitSettled();
            String before = countAndBackUp(drill);
            drill.restartAll(drill::putFolderBack);
            drill.awaitWithheld("are copies");
            drill.pushClock(drill.now().plus(ofHours(1)));
            Path feed = Files.writeString(work.resolve("feed.csv"), "track,album\nt4,Fourth\n");
            drill.run("admin", "catalogue", "store", feed).failsWith("no change of the catalogue");
            drill.run("admin", "abandon-day").ok();
            addToCatalogue(drill, "t4,Fourth");

            drill.run("admin", "recover", "--backup", "backups", "--confirm", "restore,abandon-day,give-up-days")
                    .ok();
            assertThat(read(drill)).isEqualTo(before);
            assertThat(drill.api(Role.ANALYST)
                            .read("/v1/catalogue")
                            .require()
                            .required("rows")
                            .asInt())
                    .isEqualTo(4);
        }
    }

    @Test
    void aDayWhoseEditionIsGoneForGoodIsReadByTracks() throws IOException {
        try (Drill drill = new Drill(work, 1, SETTINGS, MIDNIGHT.minus(ofHours(2)))) {
            String before = countAndBackUp(drill);
            drill.run("admin", "catalogue", "remove", "--forget").ok();
            addToCatalogue(drill, "t4,Fourth");
            assertThat(read(drill)).isEqualTo(before);
        }
    }

    @Test
    void afterARemovalAnAlbumThatTheDayLackedIsNotSaidToHaveNoPlays() throws IOException {
        try (Drill drill = new Drill(work, 1, SETTINGS, MIDNIGHT.minus(ofHours(2)))) {
            countAndBackUp(drill);
            drill.run("admin", "catalogue", "remove").ok();
            String seesAhead = drill.run("admin", "token", "create", "ahead", "--role", "analyst", "--see-ahead")
                    .ok()
                    .strip();
            assertThat(drill.cluster
                            .api(drill.node("n1"), seesAhead)
                            .read("/v1/counts?album=Late&region=US&minute=2026-03-06")
                            .json()
                            .path("count")
                            .asLong(-1))
                    .as("an album that the day's catalogue lacked")
                    .isNotZero();

            drill.run("admin", "catalogue", "remove", "--forget").ok();
            Api reader = drill.cluster.api(drill.node("n1"), seesAhead);
            String question = "/v1/counts?region=US&since=1d&minute=2026-03-06&album=";
            JsonNode lacked = reader.read(question + "Late").require();
            assertThat(lacked.required("count").asLong()).isZero();
            assertThat(List.of("incomplete", "change_incomplete"))
                    .as("once the day's catalogue is gone")
                    .allMatch(mark -> lacked.path(mark).asBoolean(false));
            JsonNode listed = reader.read(question + "First").require();
            assertThat(listed.required("listed").asBoolean()).isTrue();
            assertThat(listed.required("incomplete").asBoolean()).isFalse();
        }
    }

    private String countAndBackUp(Drill drill) throws IOException {
        addToCatalogue(drill, "t1,First");
        drill.setClock(MIDNIGHT.plus(ofHours(5)));
        drill.send(2000);
        addToCatalogue(drill, "t2,Late");
        drill.publishUntil(MIDNIGHT.plus(ofHours(25)));
        addToCatalogue(drill, "t3,Third");
        drill.run("admin", "backup", "backups").ok();
        String answer = read(drill);
        assertThat(Json.MAPPER.readTree(answer).required("count").asLong()).isPositive();
        return answer;
    }

    private void addToCatalogue(Drill drill, String record) throws IOException {
        records += record + "\n";
        CatalogueUpload.send(
                drill.api(Role.OPERATOR), Files.writeString(work.resolve("catalogue.csv"), records), Map.of());
    }

    private static String read(Drill drill) {
        return drill.api(Role.ANALYST)
                .read("/v1/counts?album=Late&region=US&minute=2026-03-06")
                .text();
    }
}
