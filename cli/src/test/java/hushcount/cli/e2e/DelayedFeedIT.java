package hushcount.cli.e2e;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.local.LocalCluster;
import hushcount.client.HushcountClient;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.KnownBug;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A track is played at one rate for two hours, but the US's events from 05:15 on arrive at 06:05. In DE it really triples. */
class DelayedFeedIT {
    private static final Instant FIVE = Instant.parse("2026-03-06T05:00:00Z");
    private static final int LISTENERS = 100;
    private static final String UNMARKED = "the mark on a total that lacks late events";

    /** The caps are far larger than anyone needs, which must not thin the sample of delays. */
    private static final String SETTINGS = "privacy.epsilon = 1e7\ncaps.points = 1000000\ncaps.per_key = 1000";

    @Test
    void theDelayedRegionIsMarkedAndHasNotMoved(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws Exception {
        try (LocalCluster cluster = start(work, FIVE)) {
            play(cluster);
            Cli cli = Cli.in(work);
            assertThat(List.of("US", "DE"))
                    .map(region -> rows(
                                    cli, cluster, "get", "track=t", "region=" + region, "--since=1h", "--against=1h")
                            .getFirst())
                    .map(row -> row.required("movement") + " " + row.required("moved") + " " + row.required("delayed"))
                    .containsExactly("1800 null true", "2400 true false");
            assertThat(rows(cli, cluster, "export", "--minute=2026-03-06T05:59:00Z", "--since=1h"))
                    .map(row -> row.required("region").asString() + " " + row.required("change") + " "
                            + row.required("delayed"))
                    .containsExactly("DE 1200 false", "US 300 true");
            aBacklogCountsUntilMidnightAndIsThenMarked(cli, cluster, work);
        }
    }

    @Test
    @Lengthy
    void aPipeThatIsKilledHasItsEveningMarkedButProducersThatRunOrEndHaveNot(@TempDir Path work) throws Exception {
        Instant noon = Instant.parse("2026-03-06T12:00:00Z");
        Instant evening = noon.plus(ofHours(6));
        try (LocalCluster cluster = start(work, noon);
                HushcountClient _ = cluster.client().connect()) {
            cluster.client().source("job").connect().close();
            cluster.setClock(evening);
            try (Cli.Run pipe = Cli.in(work).start("send", "--dir", cluster.directory(), "-")) {
                Eventually.await(
                        "both producers to be known",
                        () -> Files.readString(cluster.nodes().getFirst().log())
                                        .split("Expecting watermarks", -1)
                                        .length
                                > 2);
                pipe.process().destroyForcibly().onExit().join();
            }
            cluster.setClock(evening.plus(ofHours(7)));

            Api api = cluster.api(Role.ANALYST);
            Eventually.await(
                    "the incident",
                    () -> !api.read("/v1/incidents")
                            .require()
                            .required("incidents")
                            .isEmpty());
            assertThat(api.read("/v1/incidents").require().required("incidents"))
                    .map(one -> Instant.parse(one.required("first_minute").asString()))
                    .singleElement(InstanceOfAssertFactories.INSTANT)
                    .isBetween(evening.minus(ofMinutes(2)), evening);
        }
    }

    @Test
    @KnownBug(ids = "A910", shownBy = UNMARKED)
    void aTotalWhoseBacklogWasRefusedIsMarkedWithoutAnOperator(@TempDir Path work) throws Exception {
        Instant lastQuarter = Instant.parse("2026-03-06T23:45:00Z");
        Instant tooLate = lastQuarter.plus(ofMinutes(70));
        try (LocalCluster cluster = start(work, lastQuarter);
                HushcountClient client = cluster.client().connect()) {
            new Tally().send(client, newListeners(LISTENERS, "DE", lastQuarter));
            cluster.setClock(tooLate);
            new Tally().send(client, newListeners(10 * LISTENERS, "DE", lastQuarter.plus(ofMinutes(5))));
            cluster.setClock(tooLate.plus(ofMinutes(15)));
            cluster.awaitPublished(tooLate.plus(ofMinutes(14)));

            JsonNode total = rows(Cli.in(work), cluster, "get", "track=t", "region=DE", "--minute=2026-03-06T23:59:00Z")
                    .getFirst();
            assertThat(total.required("count").asInt()).isEqualTo(LISTENERS);
            assertThat(total.path("incomplete").asBoolean(false)).as(UNMARKED).isTrue();
        }
    }

    private static LocalCluster start(Path work, Instant clock) throws Exception {
        return LocalCluster.builder(work.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse(SETTINGS))
                .testClock(clock)
                .javaOptions(LocalCluster.QUICK_START)
                .start();
    }

    private static void aBacklogCountsUntilMidnightAndIsThenMarked(Cli cli, LocalCluster cluster, Path work)
            throws Exception {
        String event = "{\"event_id\":\"%s\",\"user\":\"u\",\"track\":\"t\",\"region\":\"FR\",\"time\":\"%s\"}";
        Path first = Files.writeString(work.resolve("first.ndjson"), event.formatted("first", FIVE));
        Path second = Files.writeString(work.resolve("second.ndjson"), event.formatted("second", FIVE));
        String dir = "--dir=" + cluster.directory();
        assertThat(cli.run("send", dir, "--json", first).ok()).contains("\"counted\":1");

        Instant midnight = FIVE.plus(ofHours(19));
        cluster.setClock(midnight);
        cluster.awaitPublished(midnight.minus(ofMinutes(1)));
        Cli.Run refused = cli.run("send", dir, second);
        refused.exits(1);
        assertThat(refused.err()).contains("over 1 in 100", "admin incident add");

        cli.run("admin", dir, "incident", "add", "region=FR", "--from=" + FIVE, "--to=" + FIVE.plus(ofHours(1)))
                .ok();
        assertThat(cli.run("get", dir, "track=t", "region=FR", "--format=table").ok())
                .contains("or more", "incomplete");
        assertThat(cli.run("get", dir, "track=t", "region=DE", "--format=table").ok())
                .doesNotContain("incomplete");
    }

    private static void play(LocalCluster cluster) throws Exception {
        List<Play> held = new ArrayList<>();
        try (HushcountClient client = cluster.client().connect()) {
            for (int minute = 0; minute < 120; minute += 5) {
                Instant now = FIVE.plus(ofMinutes(minute));
                cluster.setClock(now);
                new Tally().send(client, newListeners(minute < 60 ? LISTENERS : 3 * LISTENERS, "DE", now));
                held.addAll(newListeners(LISTENERS, "US", now));
                if (minute < 15 || minute >= 65) {
                    new Tally().send(client, held);
                    held.clear();
                }
            }
        }
        cluster.setClock(FIVE.plus(ofHours(2)));
        cluster.awaitPublished(FIVE.plus(ofMinutes(119)));
    }

    private static List<Play> newListeners(int listeners, String region, Instant time) {
        return Play.crowd(listeners, "t", region, time).stream()
                .map(play -> new Play(play.id(), play.user() + time, "t", region, time))
                .toList();
    }

    private static List<JsonNode> rows(Cli cli, LocalCluster cluster, Object... words) {
        return cli.run(Stream.concat(Stream.of(words), Stream.of("--format=ndjson", "--dir", cluster.directory()))
                        .toArray())
                .ok()
                .lines()
                .map(Json.MAPPER::readTree)
                .toList();
    }
}
