package hushcount.cli.e2e.labels;

import hushcount.cli.api.Api;
import hushcount.cli.api.CatalogueUpload;
import hushcount.cli.e2e.Cli;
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
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** One node without noise, whose catalogue and clock a test sets. It starts late on 5 March, in time to plan the 6th. */
final class LabelService implements AutoCloseable {
    static final String BY_TRACK = "[[rollups]]\nkey = [\"track\"]\nshare = 0.1\n";

    private static final String EXACT = "privacy.epsilon = 1e7\ncaps = { points = 100, per_key = 4 }\n";

    private final Path work;
    private final LocalCluster cluster;
    private Instant now = at("05T22:00");
    private int nextId;

    LabelService(Path work, String settings) throws IOException {
        this.work = work;
        cluster = LocalCluster.builder(work.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse(EXACT + settings))
                .testClock(now)
                .javaOptions(LocalCluster.QUICK_START)
                .start();
    }

    static String fromCatalogue(String... fields) {
        return "[[rollups]]\nkey = [\"%s\"]\nfrom_catalogue = true\nshare = 0.1\n"
                .formatted(String.join("\", \"", fields));
    }

    static String listenersBy(String... fields) {
        return fromCatalogue(fields) + "points = 100\nper_key = 1\n";
    }

    static Instant at(String dayAndTime) {
        return Instant.parse("2026-03-" + dayAndTime + ":00Z");
    }

    Cli cli(Role role) {
        return Cli.in(work)
                .with("HUSHCOUNT_URL", cluster.urls().getFirst().toString())
                .with("HUSHCOUNT_TOKEN", cluster.token(role));
    }

    Api api(Role role) {
        return cluster.api(role);
    }

    /** A new analyst's token with a scope, such as {@code label=Harbour}. */
    Api scopedTo(String... conditions) {
        Stream<String> command = Stream.of("admin", "token", "create", "scoped" + nextId++, "--role", "analyst");
        Stream<String> scope = Stream.of(conditions).map(condition -> "--where=" + condition);
        String token = cli(Role.OPERATOR)
                .run(Stream.concat(command, scope).toArray())
                .ok()
                .strip();
        return cluster.api(cluster.nodes().getFirst(), token);
    }

    void apply(String settings) throws IOException {
        Path file = Files.writeString(work.resolve("settings.toml"), EXACT + settings);
        cli(Role.OPERATOR).run("admin", "config", "apply", file).ok();
    }

    void store(String catalogue) throws IOException {
        Path file = Files.writeString(work.resolve("catalogue.csv"), catalogue);
        CatalogueUpload.send(api(Role.OPERATOR), file, Map.of("_field", "track"));
    }

    void update(String changes) throws IOException {
        CatalogueUpload.update(api(Role.OPERATOR), Files.writeString(work.resolve("changes.csv"), changes), Map.of());
    }

    void advanceTo(Instant time) {
        now = time;
        cluster.setClock(now);
        cluster.awaitPublished(now.minusSeconds(60));
    }

    void advanceTo(String dayAndTime) {
        advanceTo(at(dayAndTime));
    }

    /** So many new listeners each play all of these tracks in the US. */
    void play(int listeners, String... tracks) {
        send(listeners, "US", "play", tracks);
    }

    void send(int listeners, String region, String type, String... tracks) {
        List<Map<String, Object>> events = new ArrayList<>();
        for (int listener = 0; listener < listeners; listener++) {
            int user = nextId++;
            for (String track : tracks) {
                events.add(Map.of(
                        "event_id",
                        nextId++,
                        "user",
                        user,
                        "track",
                        track,
                        "region",
                        region,
                        "type",
                        type,
                        "time",
                        now));
            }
        }
        api(Role.INGEST).query("/v1/events", events).require();
    }

    /** A column of an answer's rows, or of its one row, as text. */
    static List<String> column(String name, Api.Response answer) {
        JsonNode json = answer.require();
        return (json.has("rows") ? json.get("rows").valueStream() : Stream.of(json))
                .map(row -> row.required(name).isNull() ? "null" : row.get(name).asString())
                .toList();
    }

    /** The same for an ordinary analyst's question, such as {@code top?region=US}. */
    List<String> read(String name, String question) {
        return column(name, api(Role.ANALYST).read("/v1/" + question));
    }

    @Override
    public void close() {
        cluster.close();
    }
}
