package hushcount.server.http;

import static hushcount.server.http.StagedController.minute;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.identity.Grant;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.view.Incident;
import hushcount.server.view.StoredCatalogue;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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

    @Test
    void anIncidentNamesNothingThatItsReaderMayNotSee() throws Exception {
        int first = minute("2026-03-05T23:10:00Z");
        node.controller.incidents = List.of(
                new Incident(first, first, Map.of("track", "old", "region", "DE")),
                new Incident(first, first, Map.of("track", "ahead", "album", "Secret")));
        node.controller.announce();

        assertThat(conditionsFor("harbour")).containsExactly("{'region':'DE'}", "{'track':'ahead'}");
        assertThat(conditionsFor("analyst")).containsExactly("{'region':'DE','track':'old'}", "{'track':'ahead'}");
        assertThat(conditionsFor("operator")).contains("{'album':'Secret','track':'ahead'}");
    }

    private List<String> conditionsFor(String token) throws Exception {
        return node.send(node.request(token, "/v1/incidents"))
                .json()
                .required("incidents")
                .valueStream()
                .map(incident -> incident.required("where").toString().replace('"', '\''))
                .toList();
    }
}
