package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

class GroupedTopsTest extends WithStagedNode {
    private static final String ADA = "track,artist\nhit,Ada\nb-side,Ada\n";

    private void store(String catalogue) throws Exception {
        node.post("operator", "/v1/catalogue", "text/csv", catalogue);
        node.counters.listFrom(Integer.MAX_VALUE, "b-side", "US");
    }

    private static String unplayedTracks(String artist, int tracks) {
        return IntStream.range(0, tracks)
                .mapToObj(track -> "%s-%d,%s\n".formatted(artist, track, artist))
                .collect(Collectors.joining());
    }

    private List<String> column(String name, String question) throws Exception {
        return node.get("/v1/" + question).json().required("rows").findValuesAsString(name);
    }

    @ParameterizedTest
    @CsvSource({"top, ''", "risers, &since=1h", "risers, &since=6h"})
    void anArtistsRankedSumIsThatOfHerLookUp(String ranking, String period) throws Exception {
        store(ADA);

        ObjectNode ranked = node.get("/v1/" + ranking + "?region=US&group_by=artist" + period)
                .json()
                .requiredAt("/rows/0")
                .asObject();
        ObjectNode lookedUp =
                node.get("/v1/counts?region=US&artist=Ada" + period).json().asObject();

        assertThat(ranked.required("keys").asInt()).isEqualTo(2);
        assertThat(ranked.put("region", "US")).isEqualTo(lookedUp.put("listed_only", false));
    }

    @Test
    void unlistedTracksCountInTheOrder() throws Exception {
        store(ADA + "single,Bo\n");
        node.counters.play(1050, 0, "single", "US");

        assertThat(column("artist", "top?region=US&group_by=artist&n=1")).containsExactly("Ada");
    }

    @ParameterizedTest
    @CsvSource({
        "group_by=artist, true",
        "group_by=region, true",
        "group_by=region&artist=Ada&search=hit, true",
        "group_by=region&artist=Ada, false",
        "'group_by=artist,region', false",
        "group_by=track&region=US, false"
    })
    void aSumSaysWhetherItMayLackKeys(String options, String listedOnly) throws Exception {
        store(ADA);

        assertThat(column("listed_only", "top?" + options)).containsOnly(listedOnly);
    }

    @Test
    void soDoesThatOfAGroupWithTooManyTracksOrWithoutAName() throws Exception {
        store(ADA + unplayedTracks("Various", 1001));
        node.counters.play(5000, 0, "Various-0", "US");
        node.counters.play(300, 0, "stranger", "US");

        assertThat(column("artist", "top?region=US&group_by=artist")).containsExactly("Various", "Ada", "");
        assertThat(column("listed_only", "top?region=US&group_by=artist")).containsExactly("true", "false", "true");
    }

    @Test
    void aRankingLooksUpOnlyItsLeadersTracks() throws Exception {
        StringBuilder catalogue = new StringBuilder("track,artist\n");
        for (int artist = 1; artist <= 6; artist++) {
            catalogue.append(unplayedTracks("a" + artist, 1000));
            node.counters.play(10_000L * artist, 0, "a" + artist + "-0", "US");
        }
        store(catalogue.toString());

        assertThat(column("keys", "top?region=US&group_by=artist&n=6"))
                .containsExactly("1000", "1000", "1000", "1000", "1000", "1");
    }
}
