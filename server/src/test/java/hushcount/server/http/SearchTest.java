package hushcount.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A search finds names as people type them. */
class SearchTest extends WithStagedNode {
    private static final String CATALOGUE = """
            track,title,artist,album
            t1,Déjà Vu,Beyonce\u0301,B'Day
            t2,Don’t Stop,Fleetwood Mac,Rumours
            t3,Deja\u00a0Vu,Olivia Rodrigo,SOUR
            t4,Ｆｉｎａｌ Song,MØ,Łódź Æther
            t5,Must Be the Moon,!!!,Myth Takes
            t6,がらくた,방탄소년단,Ёлка
            """;

    private List<String> found(String path, String sought) throws Exception {
        return node.get(path + "format=ndjson&search=" + URLEncoder.encode(sought, UTF_8)).lines().stream()
                .map(row -> row.required("track").asString())
                .sorted()
                .toList();
    }

    @Test
    void caseAccentsFormsAndApostrophesMakeNoDifferenceAndWordsMayLieInSeveralNames() throws Exception {
        node.post("operator", "/v1/catalogue", "text/csv", CATALOGUE);
        for (int track = 1; track <= 6; track++) {
            node.counters.play(100, 0, "t" + track, "SE");
        }
        Map<List<String>, List<String>> searches = Map.of(
                List.of("t1"),
                List.of("beyonce", "BEYONCÉ", "beyonce deja vu", "Beyoncé – Déjà Vu", "deja vu, beyonce", "b’day se"),
                List.of("t1", "t3"),
                List.of("deja vu", "de\u0301ja\u0300 vu", "  vu  deja ", "“deja vu”"),
                List.of("t2"),
                List.of("don't stop", "don’t stop", "dont stop", "don´t", "don`t", "donʼt", "Fleet\u00adwood: Don't"),
                List.of("t4"),
                List.of("final song mo", "lodz aether", "ﬁnal"),
                List.of("t5"),
                List.of("!!!", "!!! moon"),
                List.of("t6"),
                List.of("か\u3099らくた", "방탄", "елка"),
                List.of(),
                List.of("beyonce stop", "\"vu deja\"", "\"vu beyonce\"", "からくた", "???"));
        for (String path : List.of("/v1/top?", "/v1/risers?since=8h&", "/v1/releases/latest/counts?")) {
            for (var search : searches.entrySet()) {
                for (String sought : search.getValue()) {
                    assertThat(found(path, sought)).as(sought).isEqualTo(search.getKey());
                }
            }
        }
    }

    @Test
    void keysAreSearchedAlikeWithoutACatalogue() throws Exception {
        node.counters.play(100, 0, "Beyoncé – Déjà Vu", "SE");

        assertThat(found("/v1/top?", "deja vu beyonce se")).containsExactly("Beyoncé – Déjà Vu");
        assertThat(found("/v1/top?", "deja vu us")).isEmpty();
    }
}
