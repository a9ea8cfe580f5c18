package hushcount.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.server.settings.SettingsToml;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class CatalogueTest extends WithStagedNode {
    /** The hit is a duet, and nobody plays the demo. */
    private static final String CATALOGUE = """
            \uFEFFISRC;Title;Artist;Label;Price\r
            hit;"Paper; Lanterns";Ada;Harbour;1\r
            hit;"Paper; Lanterns"; Bo ;Harbour;1\r
            b-side;=Velvet;Ada;;1\r
            demo;1e+05;Bo;Attic;1\r
            """;

    @BeforeEach
    void store() throws Exception {
        node.counters.play(300, 0, "stranger", "US");
        assertThat(store("?track=isrc", CATALOGUE).json().toString())
                .contains("\"field\":\"track\",\"columns\":[\"title\",\"artist\",\"label\"],\"rows\":4");
    }

    @Test
    void everyRowOfATrackEndsWithItsDetails() throws Exception {
        assertThat(cells(node.get("/v1/top?region=US"), "track", "title", "artist", "label"))
                .containsExactly("hit|Paper; Lanterns|Ada; Bo|Harbour", "stranger|-|-|-", "b-side|=Velvet|Ada|-");
        assertThat(node.get("/v1/counts?track=demo").json().get("title").asString())
                .isEqualTo("1e+05");
        assertThat(node.get("/v1/releases/latest/counts?format=csv").text().lines())
                .anyMatch(line -> line.endsWith("high,unconfirmed,title,artist,label"))
                .anyMatch(line -> line.endsWith(",'=Velvet,Ada,"));
        for (String path : List.of("/v1/series", "/v1/counts", "/v1/movers")) {
            String since = path.equals("/v1/series") ? "'per':'1d'" : "'since':'1h'";
            assertThat(cells(node.ask(path, "{" + since + ",'keys':[{'track':'hit'}]}"), "artist"))
                    .containsOnly("Ada; Bo");
        }
    }

    @ParameterizedTest
    @CsvSource({"ΟΔΥΣΣΕΑΣ,ΟΔΥΣ", "ΟΔΥΣΣΕΑΣ,σεασ", "İstanbul,istanbul", "Işık,IŞIK", "Straße,STRASSE"})
    void aSearchFindsATitleInAnyCase(String title, String sought) throws Exception {
        store("", "track,title\nb-side," + title + "\n");

        assertThat(cells(node.get("/v1/top?search=" + URLEncoder.encode(sought, UTF_8)), "track"))
                .containsExactly("b-side");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            hit,Ada,,Hits,,Harbour,2020    | b-side,Bo,,Hits,,Attic,2020       | album=Hits | artist=Ada, artist=Bo
            hit,Ada,,Hits,,,               | b-side,Bo,,Hits,,,                | album=Hits | artist=Ada, artist=Bo
            hit,Ada,,Hits,,Harbour,2020    | b-side,Bo,,Hits,,Harbour,2021     | album=Hits | artist=Ada, artist=Bo
            hit,,,Hits,,Harbour,           | b-side,,,Hits,,Attic,             | album=Hits | label=Harbour, label=Attic
            hit,Ada,,Hits,g1,Harbour,2020  | b-side,Ada,,Hits,g2,Harbour,2020  | album=Hits | album_id=g1, album_id=g2
            hit,Ada,x,Hits,,Harbour,2020   | b-side,Ada,y,Hits,,Attic,2021     | album=Hits | artist_id=x, artist_id=y
            hit,Ada,x,One,,Harbour,2020    | b-side,Ada,y,Two,,Harbour,2020    | artist=Ada | artist_id=x, artist_id=y
            """)
    void namesakesAreNotAddedUp(String one, String other, String name, String choices) throws Exception {
        storeAlbums(one, other);

        for (String path : List.of("/v1/counts?region=US&", "/v1/series?per=1h&region=US&")) {
            var answer = node.get(path + name);
            assertThat(answer.status()).isEqualTo(400);
            assertThat(answer.json().get("detail").asString()).contains("has 2", choices);
        }
        assertThat(node.get("/v1/counts?region=US&" + name + "&" + choices.substring(0, choices.indexOf(',')))
                        .status())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            hit,Ada,,Hits,,Harbour,2020    | b-side,Bo,,Hits,,Harbour,2020
            hit,Ada; Bo,,Hits,,Harbour,    | b-side,Bo,,Hits,,Attic,
            hit,Ada,,Hits,g1,Harbour,2020  | b-side,Bo,,Hits,g1,Attic,2021
            hit,,,Hits,,,                  | b-side,,,Hits,,,
            """)
    void anAlbumOfSeveralArtistsIsOne(String one, String other) throws Exception {
        storeAlbums(one, other);

        assertThat(cells(node.ask("/v1/counts", "{'keys':[{'album':'Hits','region':'US'}]}"), "track"))
                .containsExactly("hit", "b-side");
    }

    @Test
    void aNameWithAnotherIdIsNotTheOneThatWasAskedFor() throws Exception {
        storeAlbums("hit,Ada,x,Hits,,Harbour,2020");

        assertThat(names("name=Ada&id=y")).isEmpty();
        assertThat(names("name=Ada&id=x")).containsExactly("Ada|null|[]");
        assertThat(names("name=Hits&id=y")).hasSize(1);
    }

    private void storeAlbums(String... records) throws Exception {
        String header = "track,artist,artist_id,album,album_id,label,released\n";
        assertThat(store("", header + String.join("\n", records) + "\n").status())
                .isEqualTo(200);
    }

    @Test
    void namesAreFoundListedOrNotAndNamesakesAreToldApart() throws Exception {
        store("", """
                track,artist,album,album_id,label
                t1,Adaline,Greatest Hits,g1,Harbour
                t2,Bo,Greatest Hits,g2,Attic
                t3,Adá,Noon,n1,Harbour
                t4,Adaline; Bo,Greatest Hits,g1,Harbour
                """);

        assertThat(names("search=ADA"))
                .containsExactly(
                        "Adá|null|[]",
                        "Adaline|null|[]",
                        "Noon|null|[\"Adá\"]",
                        "Greatest Hits|\"g1\"|[\"Adaline\",\"Bo\"]");
        assertThat(names("search=ada&n=1")).containsExactly("Adá|null|[]");
        assertThat(names("search=t&columns=label")).containsExactly("Attic|null|[]");
        assertThat(names("name=Greatest+Hits")).hasSize(2);
        assertThat(names("name=Greatest+Hits&id=g2")).containsExactly("Greatest Hits|\"g2\"|[\"Bo\"]");
        assertThat(names("name=greatest+hits")).isEmpty();
        for (String wrong :
                List.of("", "search=a&name=a", "search=a&n=101", "search=a&columns=title", "search=a&id=1")) {
            assertThat(node.get("/v1/catalogue/names?" + wrong).status())
                    .as(wrong)
                    .isEqualTo(400);
        }
    }

    private List<String> names(String query) throws Exception {
        return node.get("/v1/catalogue/names?" + query)
                .json()
                .required("names")
                .valueStream()
                .map(one -> one.required("name").asString() + "|" + one.required("id") + "|" + one.required("artists"))
                .toList();
    }

    @Test
    void anIdMayHaveAThousandRecordsAndNoMore() throws Exception {
        String most = "track,title\nhit,Lanterns\n" + "UNKNOWN,Untitled\n".repeat(1000);

        assertThat(store("", most).status()).isEqualTo(200);
        assertThat(store("", most + "UNKNOWN,Another\n").refusal()).matches("400 .*UNKNOWN.*1,000 records.*");
        assertThat(node.get("/v1/catalogue").json().get("rows").asInt()).isEqualTo(1001);
    }

    @Test
    void aCatalogueThatRotsGivesNoAnswer() throws Exception {
        Path file = Path.of(node.controller.catalogue.file());
        byte[] bytes = Files.readAllBytes(file);
        bytes[new String(bytes, ISO_8859_1).indexOf("Ada")] ^= 4;
        Files.write(file, bytes, StandardOpenOption.WRITE);

        assertThat(node.get("/v1/counts?artist=Ada&region=US").refusal()).matches("503 .*being replaced.*");
    }

    @Test
    void listingsFilterAndSearchByDetails() throws Exception {
        assertThat(cells(node.get("/v1/top?artist=Bo"), "track", "region")).containsExactly("hit|US", "hit|DE");
        assertThat(cells(node.get("/v1/risers?since=1h&artist=Ada&region=US"), "track"))
                .containsExactly("hit", "b-side");
        assertThat(cells(node.get("/v1/top?search=VELV"), "track")).containsExactly("b-side");
        assertThat(cells(node.get("/v1/top?search=stran"), "track")).containsExactly("stranger");
        assertThat(cells(node.get("/v1/top?search=bo&artist=Ada&region=US"), "track"))
                .containsExactly("hit");
        assertThat(node.get("/v1/top?album=x").refusal()).startsWith("400").contains("operator has stored");
    }

    @Test
    void aDuetCountsForBothArtistsAndOnceInTheirSum() throws Exception {
        long hit = count(HIT);
        long side = count("track=b-side&region=US");
        long demo = count("track=demo&region=US");
        StagedNode.Answer both = node.lookUp(
                "{'group_by':['artist'],'keys':[{'artist':'Ada','region':'US'},{'artist':'Bo','region':'US'}]}");

        assertThat(cells(both, "artist", "count", "keys"))
                .containsExactly("Ada|" + (hit + side) + "|2", "Bo|" + (hit + demo) + "|2");
        assertThat(both.json().at("/sum/count").asLong()).isEqualTo(hit + side + demo);
        assertThat(cells(
                        node.lookUp("{'group_by':['artist'],'keys':[{'label':'Harbour','region':'US'}]}"),
                        "artist",
                        "count"))
                .containsExactly("Ada|" + hit, "Bo|" + hit);
        assertThat(cells(
                        node.lookUp("{'group_by':['label'],'keys':[{'track':'hit','region':'US'}]}"), "label", "count"))
                .containsExactly("Harbour|" + hit);
    }

    @Test
    void anAnalystsOwnLabelsOutrankTheCatalogueAndMayRepeatATrackInAnotherGroup() throws Exception {
        String keys = "{'track':'hit','artist':'X'},{'track':'hit','artist':'%s'}";
        assertThat(cells(
                        node.lookUp("{'group_by':['artist'],'keys':[" + keys.formatted("Y") + "]}"), "artist", "count"))
                .containsExactly("X|" + count("track=hit"), "Y|" + count("track=hit"));
        assertThat(node.lookUp("{'group_by':['artist'],'keys':[" + keys.formatted("X") + "]}")
                        .refusal())
                .startsWith("400 keys[1]: It repeats");
    }

    @Test
    void anArtistInPlaceOfTheTrackGivesTheSumWithItsInterval() throws Exception {
        JsonNode hit = node.get("/v1/counts?" + HIT).json();
        JsonNode sum = node.get("/v1/counts?artist=Bo&region=US").json();

        assertThat(sum.get("count").asLong()).isEqualTo(count(HIT) + count("track=demo&region=US"));
        assertThat(sum.get("stddev").asDouble())
                .isCloseTo(Math.sqrt(2) * hit.get("stddev").asDouble(), within(0.2));
        assertThat(cells(node.get("/v1/series?artist=Bo&region=US&per=1d"), "artist", "count"))
                .containsExactly("Bo|" + sum.get("count"));
        assertThat(node.get("/v1/counts?artist=bo&region=US").refusal())
                .startsWith("404 The catalogue has no track with artist \"bo\"");
    }

    @Test
    void groupsAreRankedByTheirTracks() throws Exception {
        long side = count("track=b-side&region=US");
        assertThat(cells(node.get("/v1/top?region=US&group_by=artist"), "artist", "count", "keys"))
                .containsExactly(
                        "Ada|" + (count(HIT) + side) + "|2",
                        "Bo|" + (count(HIT) + count("track=demo&region=US")) + "|2",
                        "|" + count("track=stranger&region=US") + "|1");
        assertThat(cells(node.get("/v1/top?artist=Bo&group_by=artist,region"), "artist", "region"))
                .containsExactly("Bo|US", "Bo|DE");

        node.counters.surge(node.controller.published - 20, 9000, "b-side", "US");
        assertThat(cells(node.get("/v1/risers?since=1h&group_by=title&n=1"), "title"))
                .containsExactly("=Velvet");
        for (String since : List.of("1h", "7h")) {
            String change = node.get("/v1/counts?track=b-side&region=US&since=" + since)
                    .json()
                    .get("change")
                    .asString();
            assertThat(cells(node.get("/v1/risers?group_by=title&search=velvet&since=" + since), "change"))
                    .containsExactly(change);
        }
        assertThat(node.get("/v1/top?group_by=album").refusal()).contains("track, region, title, artist, label");
    }

    @Test
    void aSearchChoosesAmongArtistsAndLeavesTheirSumsWhole() throws Exception {
        for (String ranking : List.of("top?", "risers?since=1h&", "risers?since=7h&")) {
            String path = "/v1/" + ranking + "region=US&group_by=artist";
            List<String> whole = cells(node.get(path), "artist", "count", "keys");

            assertThat(cells(node.get(path + "&search=bo"), "artist", "count", "keys"))
                    .hasSize(2)
                    .isEqualTo(
                            whole.stream().filter(row -> !row.startsWith("|")).toList());
        }
        assertThat(cells(node.get("/v1/top?region=US&group_by=region&search=velvet"), "count"))
                .containsExactly(String.valueOf(count("track=b-side&region=US")));
    }

    @Test
    void theGroupWithoutANameCanBeListed() throws Exception {
        assertThat(cells(node.get("/v1/top?region=US&without=label"), "track")).containsExactly("stranger", "b-side");
        assertThat(cells(node.get("/v1/top?region=US&without=label,artist"), "track"))
                .containsExactly("stranger");
        for (String refused : List.of("without=region", "without=genre", "without=artist&artist=Bo", "artist=")) {
            assertThat(node.get("/v1/top?" + refused).refusal()).startsWith("400");
        }
    }

    @Test
    void aLabelWithTooManyTracksIsRefused() throws Exception {
        store(
                "",
                IntStream.rangeClosed(0, 250_000)
                        .mapToObj(i -> i + ",Giant\n")
                        .collect(Collectors.joining("", "track,label\n", "")));
        assertThat(node.get("/v1/counts?label=Giant").refusal())
                .startsWith("413")
                .contains("250,000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''          | id,title\\n1,a                       | no column "track". It needs track, and has "id"
            ''          | track,title\\n,a                     | line 2: "track" is empty
            ''          | track,released\\na,3/6/2026          | line 2: "released" (3/6/2026) must be a date
            ''          | track,released\\na,2026-02-30        | must be a date
            ''          | track,title\\n                       | it has no records
            ''          | {"track":"a","artist":{"x":"y"}}     | "artist"
            ?genre=g    | track\\na                            | Only these columns
            ?field=user | user\\na                             | one of the key's fields
            """)
    void aBadCatalogueIsRefusedWithItsCauseAndTheOldOneStays(String query, String body, String cause) throws Exception {
        assertThat(store(query, body.replace("\\n", "\n")).refusal())
                .startsWith("400")
                .contains(cause);
        assertThat(node.get("/v1/catalogue").json().get("rows").asInt()).isEqualTo(4);
    }

    @Test
    void jsonMayLeaveDetailsOutAndDatesMayBeRough() throws Exception {
        store("", """
                {"track":"hit","released":"2026-03-06 00:00:00","title":null}
                {"track":"b-side","released":1999,"album":"Old"}
                """);
        assertThat(cells(node.get("/v1/top?region=US"), "released", "album"))
                .containsExactly("2026-03-06|-", "-|-", "1999|Old");
    }

    @Test
    void aNodeThatLacksTheNewestNeverAnswersFromTheOneBefore() throws Exception {
        assertThat(cells(node.get("/v1/top?n=1"), "artist")).containsExactly("Ada; Bo");

        node.catalogue.name("on its way");

        assertThat(node.get("/v1/top?n=1").refusal()).startsWith("503").contains("no copy of the catalogue");
        assertThat(node.get("/v1/counts?" + HIT).status()).isEqualTo(503);
        node.post("operator", "/v1/catalogue/remove", "application/json", "{}");
        assertThat(node.get("/v1/counts?" + HIT).json().has("title")).isFalse();
    }

    @Test
    void aCatalogueMayDescribeAFieldThatOnlyTheSettingsHaveYet() throws Exception {
        node.post("operator", "/v1/catalogue/remove", "application/json", "{}");
        String records = "isrc,artist,released\nGB1,Ada,2020-01-01\n";
        assertThat(store("?field=isrc", records).refusal()).startsWith("400");

        node.controller.settings = SettingsToml.parse("key = ['isrc', 'region']");
        assertThat(store("?field=isrc", records).status()).isEqualTo(200);
    }

    @Test
    void aReadWaitsForACopyThatIsOnItsWay() throws Exception {
        node.catalogue.arriveLate();

        assertThat(cells(node.get("/v1/top?n=1"), "artist")).containsExactly("Ada; Bo");
    }

    private StagedNode.Answer store(String query, String body) throws Exception {
        return node.post("operator", "/v1/catalogue" + query, "text/csv", body);
    }

    private long count(String key) throws Exception {
        return node.get("/v1/counts?" + key).json().get("count").asLong();
    }

    private static List<String> cells(StagedNode.Answer answer, String... columns) {
        assertThat(answer.status()).as(answer.text()).isEqualTo(200);
        return answer.json()
                .get("rows")
                .valueStream()
                .map(row -> List.of(columns).stream()
                        .map(column -> row.path(column).asString("-"))
                        .collect(Collectors.joining("|")))
                .toList();
    }
}
