package hushcount.server.http;

import static hushcount.server.http.StagedController.minute;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.server.identity.Grant;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.view.Incident;
import hushcount.server.view.StoredCatalogue;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** What a reader needs to keep a copy of the catalogue and of the marks. */
class CopiesTest extends WithStagedNode {
    @BeforeEach
    void storeCatalogue() throws Exception {
        node.controller.tokens.add(Token.of("harbour", Role.ANALYST, "harbour")
                .granted(new Grant(Map.of("label", List.of("Harbour")), null, null)));
        node.post("operator", "/v1/catalogue", "text/csv", """
                track,label,released
                old,Rival,2026-03
                midnight,Rival,2026-03-06
                early,Rival,2026-03-06T02:00Z
                ahead,Harbour,2026-04
                """);
        publish("2026-03-05T23:30:00Z");
    }

    private void publish(String time) {
        node.controller.published = minute(time);
        node.controller.announce();
    }

    private List<JsonNode> records(String token, List<JsonNode> earlier) throws Exception {
        String after =
                earlier.isEmpty() ? "" : earlier.getFirst().required("version").asString();
        return node.send(node.request(token, "/v1/catalogue/records?after=" + after))
                .lines();
    }

    private static List<String> summary(List<JsonNode> lines) {
        return lines.stream()
                .map(line -> line.has("id") ? line.get("id").asString() : "whole " + line.required("whole"))
                .toList();
    }

    @Test
    void recordsArriveOnceAsTheirEmbargoEndsAndAllAgainForAnotherCatalogueOrGrant() throws Exception {
        List<JsonNode> first = records("analyst", List.of());
        assertThat(summary(first)).containsExactly("whole true", "old");

        publish("2026-03-06T01:58:00Z");
        List<JsonNode> second = records("analyst", first);
        assertThat(summary(second)).containsExactly("whole false", "midnight");

        publish("2026-03-06T01:59:00Z");
        List<JsonNode> third = records("analyst", second);
        assertThat(summary(third)).containsExactly("whole false", "early");
        assertThat(summary(records("analyst", third))).containsExactly("whole false");
        assertThat(summary(records("harbour", third))).containsExactly("whole true", "ahead");

        node.controller.catalogue = new StoredCatalogue(node.controller.catalogue.file(), Instant.ofEpochMilli(1));
        node.controller.announce();
        assertThat(summary(records("analyst", third))).containsExactly("whole true", "old", "midnight", "early");
    }

    @Test
    void aCatalogueWithoutDatesOrWithoutRecordsHasNothingToAdd() throws Exception {
        for (boolean removed : List.of(false, true)) {
            node.post("operator", "/v1/catalogue" + (removed ? "/remove" : ""), "text/csv", "track,label\nold,Rival\n");
            publish("2026-03-06T01:00:00Z");
            List<JsonNode> first = records("analyst", List.of());
            publish("2026-03-06T01:05:00Z");

            assertThat(first).hasSize(removed ? 1 : 2);
            assertThat(summary(records("analyst", first))).containsExactly("whole false");
        }
    }

    private void record(List<Map<String, String>> conditions) {
        int first = minute("2026-03-05T23:10:00Z");
        node.controller.incidents = conditions.stream()
                .map(where -> new Incident(first, first, where))
                .toList();
        node.controller.announce();
    }

    @Test
    void anIncidentNamesNothingThatItsReaderMayNotSee() throws Exception {
        record(List.of(Map.of("track", "old", "region", "DE"), Map.of("track", "ahead", "album", "Secret")));

        assertThat(conditionsFor("harbour", "")).containsExactly("{'track':'ahead'}");
        assertThat(conditionsFor("harbour", "?key=region,track")).containsExactly("{'track':'ahead'}");
        assertThat(conditionsFor("harbour", "?key=label,region"))
                .as("a key that no day has")
                .isEmpty();
        assertThat(conditionsFor("analyst", "")).containsExactly("{'region':'DE','track':'old'}", "{'track':'ahead'}");
        assertThat(conditionsFor("operator", "")).contains("{'album':'Secret','track':'ahead'}");
    }

    @Test
    void aScopeOnTheEventsOwnFieldHidesTheIncidentsOfItsOtherValues() throws Exception {
        node.controller.tokens.add(Token.of("germany", Role.ANALYST, "germany")
                .granted(new Grant(Map.of("region", List.of("DE")), null, null)));
        record(List.of(Map.of("track", "theirs", "region", "US"), Map.of("track", "hers", "region", "DE")));

        assertThat(conditionsFor("germany", "")).containsExactly("{'region':'DE','track':'hers'}");
    }

    @Test
    void anEmbargoedTracksIncidentMarksNoOtherTrackOfARegionsCopy() throws Exception {
        node.controller.tokens.add(Token.of("germany", Role.ANALYST, "germany")
                .granted(new Grant(Map.of("region", List.of("DE")), null, null)));
        record(List.of(Map.of("track", "ahead")));

        assertThat(node.send(node.request("germany", "/v1/incidents")).text())
                .contains("\"unrecorded\":\"track\"")
                .doesNotContain("ahead");
    }

    /** A copy applies the incidents itself, so they must mark just what the cluster marks for the same token. */
    @Test
    void theIncidentsThatATokenGetsMarkTheKeysThatItReadsAsIncomplete() throws Exception {
        List<String> tracks = List.of("old", "midnight", "ahead");
        List<String> regions = List.of("DE", "US");
        Random random = new Random(2313);
        for (int round = 0; round < 12; round++) {
            Map<String, String> where = new HashMap<>(
                    Map.of("track", tracks.get(random.nextInt(3)), "region", regions.get(random.nextInt(2))));
            where.keySet().removeIf(_ -> random.nextInt(3) == 0);
            record(List.of(where));
            for (String token : List.of("harbour", "analyst")) {
                List<JsonNode> told = incidentsFor(token, "?key=track,region");
                for (String track : token.equals("harbour") ? List.of("ahead") : tracks) {
                    String region = regions.get(random.nextInt(2));
                    JsonNode row = node.send(node.request(token, "/v1/counts?track=" + track + "&region=" + region))
                            .json();
                    assertThat(told.stream()
                                    .anyMatch(one ->
                                            one.path("track").asString(track).equals(track)
                                                    && one.path("region")
                                                            .asString(region)
                                                            .equals(region)))
                            .as("%s for %s", where, token)
                            .isEqualTo(row.required("incomplete").asBoolean());
                }
            }
        }
    }

    private List<JsonNode> incidentsFor(String token, String query) throws Exception {
        return node.send(node.request(token, "/v1/incidents" + query))
                .json()
                .required("incidents")
                .valueStream()
                .map(incident -> incident.required("where"))
                .toList();
    }

    private List<String> conditionsFor(String token, String query) throws Exception {
        return incidentsFor(token, query).stream()
                .map(where -> where.toString().replace('"', '\''))
                .toList();
    }

    @Test
    void theDaysSayHowFarEachIsPublishedAndWhetherMoreMayCome() throws Exception {
        assertThat(days()).containsExactly("2026-03-05T23:00:00Z 2026-03-05T23:30:00Z false");

        node.controller.endOfFirstDay = minute("2026-03-05T23:30:00Z");
        publish("2026-03-06T05:00:00Z");
        assertThat(days())
                .containsExactly(
                        "2026-03-05T23:00:00Z 2026-03-05T23:30:00Z true",
                        "2026-03-06T00:00:00Z 2026-03-06T05:00:00Z false");

        node.controller.firstRetainedDay = Minutes.day(minute("2026-03-06T05:00:00Z"));
        node.controller.announce();
        assertThat(days()).hasSize(1);
        assertThat(get("/v1/days").required("expired_through").asString()).isEqualTo("2026-03-05");
    }

    private List<String> days() throws Exception {
        return get("/v1/days")
                .required("days")
                .valueStream()
                .map(day -> "%s %s %s"
                        .formatted(
                                day.get("first_minute").asString(),
                                day.get("last_minute").asString(),
                                day.get("ended")))
                .toList();
    }

    private JsonNode get(String path) throws Exception {
        return node.send(node.request("analyst", path)).json();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ' ', textBlock = """
            minute=2026-03-05T23:31:00Z not-published-yet
            key=album no-such-key
            """)
    void aRefusalNamesItsCause(String query, String type) throws Exception {
        assertThat(get("/v1/top?" + query).required("type").asString()).isEqualTo("urn:hushcount:problem:" + type);
    }
}
