package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.api.CatalogueUpload;
import hushcount.cli.local.LocalCluster;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Reads of rollups and the watch list, without noise, across midnight and after the catalogue that counted them was replaced. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ChangingCatalogueIT {
    private static final int FANS = 50;

    private static final String SETTINGS = """
            privacy.epsilon = 1e7
            caps = { points = 20, per_key = 1 }
            rollups = [{ key = ["artist", "region"], from_catalogue = true, share = 0.1, points = 100, per_key = 8 }]
            """;

    private static final String RELEASES = """
            track,artist,artist_id,label,released
            evening,Cy,c1,Harbour,2026-03-06T21:00Z
            late,Cy,c1,Harbour,2026-03-07T21:00Z
            night,Cy,c1,Harbour,2026-03-08T00:10Z
            own,Ada,a1,Harbour,1999
            """;

    private static final String FIRST_CATALOGUE = RELEASES + """
            withdrawn,Ada,a1,Rival,1999
            solo,Bo,,Harbour,1999
            deleted,Eve,e1,Harbour,1999
            """;

    private static final String SECOND_CATALOGUE = RELEASES + """
            solo,Bo,b1,Harbour,1999
            debut,Di,d1,Harbour,1999
            """;

    private LocalCluster cluster;
    private Api analyst;
    private Api harbour;
    private Cli cli;

    @BeforeAll
    void listen(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws IOException {
        cluster = LocalCluster.builder(work.resolve("cluster"))
                .settings(SettingsToml.parse(SETTINGS))
                .testClock(at("05T22:58"))
                .javaOptions(LocalCluster.QUICK_START)
                .start();
        analyst = cluster.api(Role.ANALYST);
        cli = Cli.in(work)
                .with("HUSHCOUNT_URL", cluster.urls().getFirst().toString())
                .with("HUSHCOUNT_TOKEN", cluster.token(Role.OPERATOR));
        String token = cli.run("admin", "token", "create", "harbour", "--role", "analyst", "--where", "label=Harbour")
                .ok()
                .strip();
        harbour = cluster.api(cluster.nodes().getFirst(), token);
        store(Files.writeString(work.resolve("first.csv"), FIRST_CATALOGUE));
        playAt("06T21:00", "evening", "own", "withdrawn", "solo", "debut", "deleted");
        store(Files.writeString(work.resolve("second.csv"), SECOND_CATALOGUE));
        playAt("07T21:00", "late", "solo", "debut");
        playAt("08T00:10", "night");
        advanceTo("08T00:20");
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    private static Instant at(String dayAndTime) {
        return Instant.parse("2026-03-" + dayAndTime + ":00Z");
    }

    private void store(Path catalogue) throws IOException {
        CatalogueUpload.send(cluster.api(Role.OPERATOR), catalogue, Map.of());
    }

    private void advanceTo(String time) {
        cluster.setClock(at(time));
        cluster.awaitPublished(at(time).minusSeconds(60));
    }

    private void playAt(String time, String... tracks) {
        advanceTo(time);
        List<Map<String, Object>> events = new ArrayList<>();
        for (int fan = 0; fan < FANS; fan++) {
            for (String track : tracks) {
                events.add(Map.of("event_id", track, "user", fan, "track", track, "region", "US", "time", at(time)));
            }
        }
        cluster.api(Role.INGEST).query("/v1/events", events).require();
    }

    private long read(String column, String query) {
        return analyst.read("/v1/counts?" + query).require().required(column).asLong();
    }

    @Test
    void aKeyInFullReadsWhatItsOwnDaysCatalogueCounted() {
        assertThat(read("count", "artist=Bo&artist_id=Bo&region=US&minute=2026-03-06"))
                .isEqualTo(FANS);
        assertThat(read("count", "artist=Ada&artist_id=a1&region=US&minute=2026-03-06"))
                .isEqualTo(2 * FANS);
        assertThat(read("change", "track=evening&first_plays_since=2026-03-06T21:00Z&since=2d"))
                .isEqualTo(FANS);
    }

    @Test
    void aLabelsFirstPlaysAcrossMidnightIncludeTheEarlierDaysReleases() {
        assertThat(read("change", "label=Harbour&first_plays_since=release&since=6h"))
                .as("both days' releases")
                .isEqualTo(2 * FANS);
    }

    @Test
    void anArtistWhoGetsAnIdKeepsHerEarlierDays() {
        assertThat(read("count", "artist=Bo&region=US&minute=2026-03-06"))
                .as("the day before the id")
                .isEqualTo(FANS);
    }

    @Test
    void anUnwatchedTrackIsRefusedAlsoWithATime() {
        assertThat(analyst.read("/v1/counts?track=own&first_plays_since=2026-03-06T21:00Z&minute=2026-03-06")
                        .status())
                .as("an unwatched track")
                .isEqualTo(404);
    }

    @Test
    void anArtistWhomTheDaysCatalogueLackedIsReadByHerTracks() {
        assertThat(read("count", "artist=Di&region=US&minute=2026-03-06"))
                .as("an artist who was added later")
                .isEqualTo(FANS);
    }

    @Test
    void aSharedArtistsRowStaysHiddenOnceTheRivalsTrackIsWithdrawn() {
        assertThat(harbour.read("/v1/counts?artist=Ada&artist_id=a1&region=US&minute=2026-03-06")
                        .require()
                        .required("count")
                        .asInt())
                .as("her track at the label, without the rival's")
                .isEqualTo(FANS);
    }

    @Test
    void aLabelCannotTellItsSharedArtistFromItsOthersByTheirRows() {
        assertThat(harbour.read("/v1/top?key=artist,region&minute=2026-03-06")
                        .require()
                        .findValuesAsString("artist"))
                .isEmpty();
        for (String artist : List.of("Ada", "Bo", "Cy")) {
            JsonNode sum = harbour.read("/v1/counts?region=US&minute=2026-03-06&artist=" + artist)
                    .require();
            assertThat(sum.required("count").asInt()).as(artist).isEqualTo(FANS);
            assertThat(sum.has("keys")).as("%s is read by her tracks", artist).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"artist=Bo", "artist_id=b1", "artist=Di", "artist=Di&artist_id=d1"})
    void aPeriodAndASeriesTakeInTheDaysBeforeAnArtistsKey(String artist) {
        assertThat(read("change", artist + "&region=US&since=2d")).isEqualTo(2 * FANS);
        assertThat(analyst.read("/v1/series?" + artist + "&region=US&from=2026-03-06&to=2026-03-07&per=1d")
                        .require()
                        .findValues("change"))
                .map(JsonNode::asInt)
                .containsExactly(FANS, FANS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"track=solo", "artist=Bo", "artist=Bo --group-by track"})
    void aPeriodsCsvLeadsWithThePeriodsFigure(String key) {
        assertThat(cli.run((Object[]) ("get region=US --since 2d --format csv " + key).split(" "))
                        .ok())
                .containsPattern(
                        "^[a-z_,]*figure,figure_low,figure_high,quality,count,.*\n.*,100,[0-9]+,[0-9]*,[a-z ]+,0,");
    }

    @Test
    void aSignOnRuleTakesItsLabelsFromAClaim() {
        String create = "admin token create labels --issuer https://id.example --client c --role ";
        cli.run((Object[]) (create + "analyst").split(" ")).isMisuse("a group or a scope from a claim");
        cli.run((Object[]) (create + "operator --where label=@labels").split(" "))
                .isMisuse("only an analyst's");
        cli.run((Object[]) (create + "analyst --where label=@labels --where label=Harbour").split(" "))
                .failsWith("either values or one claim");

        cli.run((Object[]) (create + "analyst --where label=@labels --where artist=@@da").split(" "))
                .ok();

        assertThat(cli.run("admin", "token", "list").ok())
                .containsPattern("--where artist=@da +--where label=@labels --issuer");
    }

    @Test
    void anArtistWhomNoCatalogueHadIsRefused() {
        assertThat(analyst.read("/v1/counts?artist=Nobody&artist_id=n1&region=US")
                        .status())
                .isEqualTo(404);
    }

    @Test
    void aReleasesTimeIsKnownAfterItsCatalogueWasReplaced() {
        assertThat(read("count", "track=evening&first_plays_since=release&minute=2026-03-06"))
                .isEqualTo(FANS);
    }
}
