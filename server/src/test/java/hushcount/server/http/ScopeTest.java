package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.KeySpec;
import hushcount.server.identity.Grant;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What is outside a token's scope, or is not released yet, looks as if it did not exist. Today is 6 March. */
class ScopeTest extends WithStagedNode {
    private static final String OWN = """
            track,title,artist,album,label,released
            own,Lanterns,Ada,Low Tide,Harbour,2026-03-06
            ahead,Next Single,Ada,High Tide,Harbour,2026-04
            guest,Guest Spot,Bo,Low Tide,Harbour,1999
            """;
    private static final String RIVALS = """
            rival,Rival Song,Bo,Rival Album,Rival,2020
            secret,Secret Song,Cy,Secret Album,Rival,2026-03-12
            """;
    private static final String SPAN = "from=2026-03-06T04:59:00Z&to=latest&";
    private static final List<String> LISTINGS = List.of(
            "",
            "key=track",
            "key=artist",
            "key=album",
            "key=region",
            "region=US",
            "label=Rival",
            "artist=Bo",
            "search=rival",
            "search=secret+song",
            "search=o",
            "without=label");
    private static final List<String> KEYS = List.of(
            "track=own",
            "track=own&region=SE",
            "track=rival",
            "track=rival&region=US",
            "track=secret",
            "track=stray&region=US",
            "artist=Ada",
            "artist=Cy",
            "artist=Bo&region=US",
            "album=Secret+Album",
            "label=Rival",
            "label=Harbour",
            "title=Rival+Song",
            "region=US");

    /** By route, its questions. One that holds a brace is posted. */
    private static final Map<String, List<String>> QUESTIONS = Map.ofEntries(
            Map.entry("GET /v1/top", each(LISTINGS, "n=2&%s", "group_by=label&%s", "group_by=region&%s")),
            Map.entry("GET /v1/risers", each(LISTINGS, "since=1h&%s", "since=6h&%s", "since=6h&group_by=artist&%s")),
            Map.entry("GET /v1/releases/{minute}/counts", each(LISTINGS, "%s", "format=csv&%s")),
            Map.entry("GET /v1/releases/stream", each(LISTINGS, SPAN + "rows=true&%s")),
            Map.entry("GET /v1/counts", each(KEYS, "%s", "since=6h&%s")),
            Map.entry(
                    "GET /v1/ratio",
                    each(KEYS, "over.region=DE&%s", "over.track=own&%s", "track=own&since=6h&over.%s")),
            Map.entry("GET /v1/series", each(KEYS, SPAN + "%s")),
            Map.entry(
                    "POST /v1/counts",
                    each(
                            inJson(KEYS),
                            "{'keys':[%s]}",
                            "{'group_by':['album'],'keys':[%s]}",
                            "{'group_by':['region'],'keys':[%s]}",
                            "{'keys':[{'track':'own'},%s]}")),
            Map.entry("POST /v1/series", each(inJson(KEYS), "{'per':'1d','keys':[%s]}")),
            Map.entry("POST /v1/movers", each(inJson(KEYS), "{'since':'1h','keys':[%s]}")),
            Map.entry(
                    "GET /v1/catalogue/names",
                    List.of("search=a", "search=e&n=3", "name=Bo", "name=Cy", "name=Secret+Album")),
            Map.entry("GET /v1/catalogue/records", List.of("")),
            Map.entry("GET /v1/catalogue", List.of("")));

    /** {@link CopiesTest} has what incidents may name. */
    private static final Set<String> WITHOUT_KEYS = Set.of(
            "GET /v1/incidents",
            "GET /v1/days",
            "GET /v1/releases/latest",
            "GET /v1/privacy",
            "GET /v1/privacy/budget",
            "GET /v1/openapi.yaml");

    private static List<String> each(List<String> parts, String... forms) {
        return parts.stream()
                .flatMap(part -> List.of(forms).stream().map(form -> form.formatted(part)))
                .toList();
    }

    private static List<String> inJson(List<String> queries) {
        return queries.stream()
                .map(query ->
                        "{'" + query.replace("=", "':'").replace("&", "','").replace('+', ' ') + "'}")
                .toList();
    }

    @BeforeEach
    void startWithOwnTracks() throws Exception {
        List<KeySpec> rollups = List.of("track", "artist", "album", "region").stream()
                .map(field -> new KeySpec(List.of(field), 0.1))
                .toList();
        restart(StagedNode.parameters(List.of("track", "region"), rollups), true);
        grant("harbour", new Grant(Map.of("label", List.of("Harbour")), null, null));
        grant("ada", new Grant(Map.of("artist", List.of("Ada")), null, null));
        grant("germany", new Grant(Map.of("region", List.of("DE"), "label", List.of("Harbour", "Rival")), null, null));
        grant("planner", new Grant(Map.of(), true, null));
        node.post("operator", "/v1/catalogue", "text/csv", OWN);
        play(100, "own", "ahead", "guest");
        node.counters.play(400, 2, "Ada");
        node.counters.play(400, 3, "Low Tide");
        node.counters.play(200, 3, "High Tide");
    }

    /** On a new node, since a node keeps what it has read of a release. */
    private void addRivals() throws Exception {
        startWithOwnTracks();
        node.post("operator", "/v1/catalogue", "text/csv", OWN + RIVALS);
        play(9000, "rival", "secret", "stray");
        node.counters.play(9000, 2, "Bo");
        node.counters.play(9000, 2, "Cy");
        node.counters.play(9000, 3, "Rival Album");
        node.counters.play(9000, 3, "Secret Album");
        node.counters.play(9000, 4, "US");
        node.counters.play(9000, 0, "rival", "JP");
    }

    private void play(int perMinute, String... tracks) {
        for (String track : tracks) {
            node.counters.play(perMinute, 0, track, "US");
            node.counters.play(perMinute, 0, track, "DE");
            node.counters.play(2L * perMinute, 1, track);
        }
    }

    private void grant(String name, Grant grant) {
        node.controller.tokens.add(Token.of(name, Role.ANALYST, name).granted(grant));
        node.controller.announce();
    }

    private StagedNode.Answer get(String token, String path) throws Exception {
        return node.send(node.request(token, path));
    }

    private List<String> column(String token, String path, String name) throws Exception {
        return get(token, path)
                .json()
                .required("rows")
                .valueStream()
                .map(row -> row.path(name).asString("-"))
                .distinct()
                .sorted()
                .toList();
    }

    private Map<String, String> everyAnswer(String token) throws Exception {
        Map<String, String> answers = new TreeMap<>();
        for (Map.Entry<String, List<String>> route : QUESTIONS.entrySet()) {
            String path = route.getKey().split(" ", 2)[1].replace("{minute}", "latest");
            for (String question : route.getValue()) {
                StagedNode.Answer answer = question.contains("{")
                        ? node.post(token, path, "application/json", question.replace('\'', '"'))
                        : get(token, path + "?" + question);
                answers.put(route.getKey() + " " + question, answer.status() + " " + answer.text());
            }
        }
        return answers;
    }

    /** A new route for analysts fails here until it has questions above, or is declared to give no keys. */
    @Test
    void onEveryRouteALabelGetsTheSameAnswersWhetherOrNotItsRivalsExist() throws Exception {
        assertThat(node.api.routes().stream()
                        .filter(route -> route.lane() != null && route.lane().admits(Role.ANALYST))
                        .map(route -> route.method() + " " + route.path())
                        .filter(route -> !WITHOUT_KEYS.contains(route))
                        .collect(Collectors.toSet()))
                .isEqualTo(QUESTIONS.keySet());
        Map<String, String> alone = everyAnswer("harbour");

        addRivals();

        assertThat(everyAnswer("harbour")).containsExactlyEntriesOf(alone);
        for (String route : QUESTIONS.keySet()) {
            assertThat(alone).as(route).anySatisfy((question, answer) -> {
                assertThat(question).startsWith(route);
                // A ratio's row repeats no names.
                assertThat(answer).startsWith("200").contains(route.endsWith("/ratio") ? "numerator" : "Harbour");
            });
        }
    }

    @Test
    void aRowThatTheEventsNamedIsHiddenFromALabelAndItsOwnTracksStandIn() throws Exception {
        addRivals();

        for (String rollup : List.of("artist", "album", "region")) {
            assertThat(column("harbour", "/v1/top?key=" + rollup, rollup)).isEmpty();
        }
        node.post("operator", "/v1/catalogue", "text/csv", OWN);
        assertThat(get("harbour", "/v1/counts?artist=Bo").json().required("count"))
                .as("once the rival's track is withdrawn")
                .isEqualTo(get("harbour", "/v1/counts?track=guest").json().required("count"));
        assertThat(get("harbour", "/v1/counts?artist=Bo&region=US").json().required("count"))
                .isEqualTo(get("harbour", "/v1/counts?track=guest&region=US")
                        .json()
                        .required("count"));
    }

    @Test
    void aScopeMayNameAnArtistSeveralValuesAndKeyFields() throws Exception {
        addRivals();

        assertThat(column("ada", "/v1/top", "track")).containsExactly("own");
        assertThat(column("ada", "/v1/top?key=album", "album")).isEmpty();
        assertThat(get("ada", "/v1/counts?track=ahead").status()).isEqualTo(404);
        assertThat(column("germany", "/v1/top", "track")).containsExactly("ahead", "guest", "own", "rival", "secret");
        assertThat(column("germany", "/v1/top", "region")).containsExactly("DE");
        assertThat(get("germany", "/v1/counts?track=own").status()).isEqualTo(404);
    }

    @Test
    void aScopeOfKeyFieldsTellsNoGuessFromAnUnknownName() throws Exception {
        addRivals();
        grant("single", new Grant(Map.of("track", List.of("own")), null, null));
        grant("albums", new Grant(Map.of("album", List.of("Secret Album", "Absent Album")), null, null));

        assertThat(get("single", "/v1/counts?artist=Bo&region=US").refusal())
                .isEqualTo(get("single", "/v1/counts?artist=Zed&region=US")
                        .refusal()
                        .replace("Zed", "Bo"));
        assertThat(get("single", "/v1/counts?artist=Ada&region=US").status()).isEqualTo(200);
        assertThat(get("albums", "/v1/counts?album=Secret+Album").status())
                .isEqualTo(get("albums", "/v1/counts?album=Absent+Album").status());
    }

    @Test
    void aGuessAtAnUnreleasedNameThatEventsCarryReadsLikeAWrongGuess() throws Exception {
        addRivals();
        node.counters.play(9000, 3, "Bootleg");

        assertThat(get("analyst", "/v1/counts?album=Secret+Album").refusal())
                .startsWith("404")
                .isEqualTo(get("analyst", "/v1/counts?album=Absent+Album")
                        .refusal()
                        .replace("Absent", "Secret"));
        assertThat(get("analyst", "/v1/counts?album=Bootleg").status())
                .as("a listed name")
                .isEqualTo(200);
        assertThat(get("planner", "/v1/counts?album=Secret+Album").status()).isEqualTo(200);
    }

    @Test
    void withoutACatalogueALabelSeesNothing() throws Exception {
        node.post("operator", "/v1/catalogue/remove", "application/json", "");

        assertThat(column("harbour", "/v1/top", "track")).isEmpty();
        assertThat(get("harbour", "/v1/counts?track=own").status()).isEqualTo(404);
    }

    @Test
    void aRecordIsHiddenUntilItsReleaseExceptFromItsLabelAndFromThoseWhoSeeAhead() throws Exception {
        addRivals();

        everyAnswer("analyst").forEach((question, answer) -> {
            assertThat(answer).as(question).doesNotContain("Secret Song", "Next Single", "High Tide", "2026-03-12");
            if (!question.contains("Secret") && !question.contains("Cy")) {
                assertThat(answer).as(question).doesNotContain("Secret", "Cy");
            }
        });
        assertThat(column("analyst", "/v1/top?n=99", "title"))
                .containsExactly("-", "Guest Spot", "Lanterns", "Rival Song");
        assertThat(column("analyst", "/v1/top?search=secret+song", "track")).isEmpty();
        assertThat(get("analyst", "/v1/counts?title=Secret+Song").refusal())
                .isEqualTo(
                        get("analyst", "/v1/counts?title=Absent+Song").refusal().replace("Absent", "Secret"));
        assertThat(column("harbour", "/v1/top", "title")).contains("Next Single");
        for (String token : List.of("planner", "operator")) {
            assertThat(column(token, "/v1/top?n=99", "title")).contains("Next Single", "Secret Song");
        }
    }

    @Test
    void aGrantMustBeAnAnalystsAndNameWhatKeysCanHave() throws Exception {
        Map<String, String> refusals = Map.of(
                "'analyst','grant':{'where':{'lable':['Harbour']}}",
                        "only these names: album, album_id, artist, artist_id, label, region",
                "'analyst','grant':{'where':{'label':[]}}", "needs a value",
                "'analyst','grant':{'were':{'label':['Harbour']}}", "is unknown",
                "'operator','grant':{'where':{'label':['Harbour']}}", "only an analyst's");
        for (Map.Entry<String, String> wrong : refusals.entrySet()) {
            String body = "{'token':{'name':'x','sha256':'%s','role':%s}}".formatted(Token.hash("x"), wrong.getKey());
            assertThat(node.post("operator", "/v1/admin/create-token", "application/json", body.replace('\'', '"'))
                            .refusal())
                    .startsWith("400")
                    .contains(wrong.getValue());
        }
    }
}
