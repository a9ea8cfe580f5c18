package hushcount.cli.e2e.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.Cli;
import hushcount.cli.e2e.Drill;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import hushcount.client.HushcountClient;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** {@code send} loses and repeats nothing while the cluster's fields, or the topic, change under it. */
@Lengthy
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConnectorIT {
    private static final Instant EVE = Instant.parse("2026-03-06T22:58:00Z");
    private static final Instant FROZEN = Instant.parse("2026-03-06T23:01:00Z");
    private static final Instant ADDED = Instant.parse("2026-03-07T00:05:00Z");
    private static final Instant DROPPED = Instant.parse("2026-03-08T00:05:00Z");
    private static final String EXACT = "privacy.epsilon = 1e7\nprivacy.delta = 1e-9\ncaps.points = 100\n";
    private static final String WITH_ARTIST = EXACT + "[[rollups]]\nkey = [\"artist\"]\nshare = 0.2\n";
    private static final String SONG = ", \"kind\": \"song\"";
    private static final int PLAYS = 200;

    private Broker broker;
    private Admin admin;
    private LocalCluster cluster;
    private Path work;

    @BeforeAll
    void startBroker(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        broker = new Broker(dir);
        admin = Admin.create(broker.client(Map.of()));
    }

    @BeforeEach
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        work = dir;
        cluster = LocalCluster.builder(dir.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse(EXACT))
                .testClock(EVE)
                .javaOptions(LocalCluster.QUICK_START)
                .start();
        Files.write(
                dir.resolve("login"),
                Broker.login("secret").entrySet().stream().map(Object::toString).toList());
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @AfterAll
    void stopBroker() {
        try (Broker _ = broker) {
            admin.close(Duration.ZERO);
        }
    }

    @Test
    void oneRunCountsEveryRecordWhileAFieldComesAndGoes() throws IOException {
        create("plays", 1);
        try (Cli.Run connector = send("plays", "--json");
                Cli.Run pipe = start("send - --json")) {
            pipe.write("event_id,user,time,track,region,artist\n");
            produce("plays", n -> play("a" + n, EVE, ", \"artist\": \"Ada\""));
            pipe.write(lines(n -> "b%d,b%<d,%s,t,NO,Ada".formatted(n, EVE)));
            connector.await(() -> committed("plays") == PLAYS);
            pipe.await(() -> counted(EVE) == 2 * PLAYS);

            addArtist();
            // From now on the ledgers turn away what lacks the field, whatever route a producer has.
            cluster.setClock(ADDED);
            cluster.awaitPublished(ADDED.minusSeconds(60));
            produce("plays", n -> play("c" + n, ADDED, ", \"artist\": \"Ada\""));
            pipe.write(lines(n -> "d%d,d%<d,%s,t,NO,Ada".formatted(n, ADDED)));
            connector.await(() -> committed("plays") == 2 * PLAYS);
            pipe.await(() -> counted(ADDED) == 2 * PLAYS);

            dropArtist();
            produce("plays", n -> play("e" + n, DROPPED, ""));
            pipe.write(lines(n -> "f%d,f%<d,%s,t,NO,".formatted(n, DROPPED)));
            connector.await(() -> committed("plays") == 3 * PLAYS);
            pipe.process().getOutputStream().close();

            assertThat(pipe.finish().json().get("counted").asInt()).isEqualTo(3 * PLAYS);
            assertThat(counted(DROPPED)).isEqualTo(2 * PLAYS);
        }
    }

    @Test
    void theTimeThatAStoppedConnectorHasLetTurnLateIsMarkedEvenIfNobodyListened() {
        create("paused", 2);
        send("paused", "--until-end").finish().ok();
        cluster.setClock(EVE.plus(Duration.ofMinutes(50)));
        send("paused", "--until-end").finish().ok();
        assertThat(incidents()).isEmpty();

        cluster.setClock(EVE.plus(Duration.ofHours(5)));
        send("paused", "--until-end").finish().ok();

        assertThat(incidents()).singleElement().satisfies(incident -> {
            assertThat(incident.required("first_minute").asString()).isGreaterThan("2026-03-06T23:40");
            assertThat(incident.required("last_minute").asString()).isEqualTo("2026-03-06T23:59:00Z");
        });
    }

    private JsonNode incidents() {
        return cluster.api(Role.ANALYST).read("/v1/incidents").require().required("incidents");
    }

    @Test
    void oneCommandLineServesBeforeAndAfterAFieldIsNeeded() throws IOException {
        create("nested", 1);
        String options = "--field artist=meta.artist --until-end --json";
        produce("nested", n -> play("a" + n, EVE, ", \"meta\": {\"artist\": \"Ada\"}"));
        Cli.Run before = send("nested", options).finish();
        assertThat(before.json().get("counted").asInt()).isEqualTo(PLAYS);
        assertThat(before.err()).contains("artist=...: no such field is needed");

        addArtist();
        produce("nested", n -> play("b" + n, FROZEN, ", \"meta\": {\"artist\": \"Ada\"}"));
        assertThat(send("nested", options).finish().json().get("counted").asInt())
                .isEqualTo(PLAYS);
    }

    @Test
    void idsFromContentStayTheSameWhileAFieldComesAndGoes() throws IOException {
        String send = "send plays --ids-from-content --json";
        Files.writeString(work.resolve("plays"), lines(n -> play("a" + n, EVE, ", \"artist\": \"Ada\"")));
        assertThat(start(send).finish().json().get("counted").asInt()).isEqualTo(PLAYS);
        addArtist();
        assertThat(start(send).finish().json().get("duplicate").asInt()).isEqualTo(PLAYS);

        Instant lastMinute = Instant.parse("2026-03-07T23:59:00Z");
        apply(EXACT);
        cluster.setClock(lastMinute);
        cluster.awaitPublished(lastMinute.minusSeconds(60));
        Files.writeString(work.resolve("plays"), lines(n -> play("b" + n, lastMinute, ", \"artist\": \"Ada\"")));
        assertThat(start(send).finish().json().get("counted").asInt()).isEqualTo(PLAYS);
        dropArtist();
        assertThat(start(send).finish().json().get("duplicate").asInt()).isEqualTo(PLAYS);
    }

    @Test
    void recordsThatKafkaDeletedUnreadStopItOrAreReported() throws IOException {
        create("short", 1);
        // A run that has read nothing still marks where the group began.
        send("short", "--until-end").finish().ok();
        produce("short", n -> play("a" + n, EVE, ""));
        deleteBefore("short", 150);

        send("short", "--until-end").finish().failsWith("offsets 0 to 149", "--refused");
        assertThat(committed("short")).isZero();

        JsonNode totals = Json.MAPPER.readTree(
                send("short", "--until-end --json --refused refused").finish().exits(1));
        assertThat(totals.get("deleted").asInt()).isEqualTo(150);
        assertThat(totals.get("counted").asInt()).isEqualTo(50);
        assertThat(Files.readString(work.resolve("refused"))).contains("\"status\":\"deleted\"", "offsets 0 to 149");
        assertThat(committed("short")).isEqualTo(PLAYS);

        Files.write(work.resolve("login"), List.of("auto.offset.reset=latest"), StandardOpenOption.APPEND);
        send("short", "--until-end").finish().failsWith("auto.offset.reset must be earliest");
    }

    @Test
    void aPartitionThatWasAddedMeanwhileIsOwedFromItsStart() {
        create("wider", 1);
        send("wider", "--until-end").finish().ok();
        join(admin.createPartitions(Map.of("wider", NewPartitions.increaseTo(2)))
                .all());
        Eventually.await("the new partition", () -> partitions("wider") == 2);
        produce("wider", n -> play("a" + n, EVE, ""));
        deleteBefore(new TopicPartition("wider", 1), 30);

        send("wider", "--until-end").finish().failsWith("wider/1", "offsets 0 to 29");
    }

    @Test
    void aNewGroupBeginsAtTheFirstRecordsAlsoOfAnotherMembersPartitions() throws IOException {
        create("aged", 2);
        produce("aged", n -> play("a" + n, EVE, ""));
        deleteBefore(new TopicPartition("aged", 0), 30);
        deleteBefore(new TopicPartition("aged", 1), 30);
        try (KafkaConsumer<String, String> other = holderOf("aged", 2);
                Cli.Run run = send("aged", "--until-end --json")) {
            run.await(() -> {
                other.poll(Duration.ofMillis(50));
                return committed("aged") >= PLAYS / 2;
            });
            other.unsubscribe();
            assertThat(run.finish().json().get("counted").asInt()).isEqualTo(PLAYS - 60);
        }
    }

    @Test
    void aConnectorThatIsKilledWhileItSkipsEveryRecordReportsWhatIsDeletedAfterThose() throws IOException {
        create("killed", 1);
        // A member with a name takes its killed self's partitions at once.
        Files.write(work.resolve("login"), List.of("group.instance.id=one"), StandardOpenOption.APPEND);
        produce("killed", n -> play("a" + n, EVE, ""));
        try (Cli.Run run = send("killed", "--where kind=song")) {
            run.await(() -> hasReadTo("killed", PLAYS));
            run.process().destroyForcibly().onExit().join();
        }
        assertThat(committed("killed")).isZero();
        produce("killed", n -> play("b" + n, EVE, SONG));
        deleteBefore("killed", 2 * PLAYS);

        send("killed", "--until-end --where kind=song").finish().failsWith("offsets 200 to 399");
    }

    @Test
    void recordsThatWereReadAndHeldBackAreUnreadOnlyToOtherOptions() {
        create("rare", 1);
        String options = "--until-end --json --where kind=song";
        produce("rare", n -> play("a" + n, EVE, SONG));
        send("rare", options).finish().ok();
        produce("rare", n -> n == 0 ? "{broken" : play("b" + n, EVE, ""));
        send("rare", options).finish().exits(3);
        assertThat(committed("rare")).isEqualTo(PLAYS);
        deleteBefore("rare", 2 * PLAYS);
        produce("rare", n -> play("c" + n, EVE, SONG));

        send("rare", "--until-end --where kind=pod").finish().failsWith("offsets 200 to 399");
        send("rare", options + " --field user=event_id").finish().failsWith("offsets 200 to 399");
        assertThat(send("rare", options).finish().json().get("counted").asInt()).isEqualTo(PLAYS);
        assertThat(committed("rare")).isEqualTo(3 * PLAYS);
    }

    @Test
    void aRestartWithAMistypedConditionDoesNotHideWhatWasDeletedMeanwhile() {
        create("mistyped", 1);
        produce("mistyped", n -> play("a" + n, EVE, SONG));
        send("mistyped", "--until-end --where kind=Song").finish().ok();
        deleteBefore("mistyped", PLAYS);
        send("mistyped", "--until-end --where kind=Song").finish().ok();

        send("mistyped", "--until-end --where kind=song").finish().failsWith("offsets 0 to 199");
    }

    @Test
    void aConnectorAndAnExportOutliveTheOneNodeThatTheyWereGiven() throws IOException {
        create("lasting", 1);
        Files.write(work.resolve("login"), List.of("metadata.max.age.ms=500"), StandardOpenOption.APPEND);
        try (Drill three = new Drill(Files.createDirectory(work.resolve("three")), 3, EXACT, EVE)) {
            three.setClock(EVE.plusSeconds(60));
            three.cluster.awaitPublished(EVE);
            String given = " --dir three/cluster --url " + three.node("n1").url();
            try (Cli.Run connector = launch(sendCommand("lasting", "--json") + given);
                    Cli.Run export = launch("export --follow --out releases" + given)) {
                produce("lasting", n -> play("a" + n, EVE, ""));
                connector.await(() -> committed("lasting") == PLAYS);
                export.await(() -> export.out().lines().count() == 1);

                three.node("n1").kill();
                join(admin.createPartitions(Map.of("lasting", NewPartitions.increaseTo(2)))
                        .all());
                Eventually.await("the new partition", () -> partitions("lasting") == 2);
                produce("lasting", n -> play("b" + n, EVE, ""));
                connector.await(() -> committed("lasting") == 2 * PLAYS);
                three.setClock(EVE.plusSeconds(120));
                export.await(() -> export.out().lines().count() == 2);
            }
        }
    }

    @Test
    void aTopicThatIsMadeAgainGetsFirstOffsetsThoughEveryRecordIsSkipped() throws IOException {
        create("anew", 1);
        produce("anew", n -> play("a" + n, EVE, ""));
        try (Cli.Run run = send("anew", "--where kind=song")) {
            run.await(() -> hasReadTo("anew", PLAYS));
            signal(run, "STOP");
            try {
                join(admin.deleteTopics(List.of("anew")).all());
                create("anew", 1);
                produce("anew", n -> play("b" + n, EVE, ""));
                produce("anew", n -> play("c" + n, EVE, ""));
            } finally {
                signal(run, "CONT");
            }
            run.await(() -> hasReadTo("anew", 2 * PLAYS));
            assertThat(run.err()).contains("made again");
            assertThat(committed("anew")).isZero();
        }
    }

    @Test
    void aTopicThatIsMadeAgainIsReadFromItsStart() throws IOException {
        create("twice", 1);
        produce("twice", n -> play("a" + n, EVE, ""));
        try (Cli.Run connector = send("twice", "--json")) {
            connector.await(() -> committed("twice") == PLAYS);
            signal(connector, "STOP");
            try {
                join(admin.deleteTopics(List.of("twice")).all());
                create("twice", 1);
                produce("twice", n -> play("b" + n, EVE, ""));
                produce("twice", n -> play("c" + n, EVE, ""));
            } finally {
                signal(connector, "CONT");
            }
            connector.await(() -> committed("twice") == 2 * PLAYS);
            assertThat(counted(EVE)).isEqualTo(3 * PLAYS);
        }
    }

    @Test
    void anIdleConnectorNoticesANewTopicOfTheSameLength() throws IOException {
        create("alike", 1);
        produce("alike", n -> play("a" + n, EVE, ""));
        try (Cli.Run connector = send("alike", "--json")) {
            connector.await(() -> committed("alike") == PLAYS);
            makeAgainWhilePaused(connector, "alike", 0);
            connector.await(() -> counted(EVE) == 2 * PLAYS);
        }
    }

    @Test
    void whatIsDeletedUnreadFromATopicThatWasMadeAgainStopsItAndIsReportedByTheNextRun() throws IOException {
        create("clipped", 1);
        produce("clipped", n -> play("a" + n, EVE, ""));
        produce("clipped", n -> play("b" + n, EVE, ""));
        try (Cli.Run connector = send("clipped", "--json")) {
            connector.await(() -> committed("clipped") == 2 * PLAYS);
            makeAgainWhilePaused(connector, "clipped", 30);
            connector.finish().failsWith("offsets 0 to 29");
        }
        JsonNode totals = Json.MAPPER.readTree(
                send("clipped", "--until-end --json --refused refused").finish().exits(1));
        assertThat(totals.get("deleted").asInt()).isEqualTo(30);
        assertThat(totals.get("counted").asInt()).isEqualTo(PLAYS - 30);
    }

    /** Kafka drops the group's offsets some time after the topic. */
    @Test
    void soIsWhatIsDeletedFromOneThatWasMadeAgainWhileNoMemberRan() throws IOException {
        create("unwatched", 1);
        produce("unwatched", n -> play("a" + n, EVE, ""));
        send("unwatched", "--until-end").finish().ok();
        makeAgain("unwatched", 30);
        Eventually.await("Kafka to drop the offsets", () -> committed("unwatched") == 0);

        Cli.Run next = send("unwatched", "--until-end --json --refused refused-unwatched")
                .finish();

        assertThat(Json.MAPPER.readTree(next.out()).path("deleted").asInt(0))
                .as("the deleted records")
                .isEqualTo(30);
        assertThat(next.err()).containsOnlyOnce("made again");
    }

    /** Deleting the group leaves what its expiry leaves. */
    @Test
    void whatIsDeletedUnreadAfterTheGroupsOffsetsHaveExpiredIsAGapButNotToANewGroup() {
        create("idle", 1);
        produce("idle", n -> play("a" + n, EVE, ""));
        send("idle", "--until-end").finish().ok();
        produce("idle", n -> play("b" + n, EVE, ""));
        deleteBefore("idle", PLAYS + 30);
        join(admin.deleteConsumerGroups(List.of("idle")).all());

        send("idle", "--until-end").finish().failsWith("offsets 200 to 229");
        assertThat(inDefaultGroup("idle", "").get("counted").asInt()).isEqualTo(PLAYS - 30);
    }

    @Test
    void aGroupThatHadReadAllThatIsDeletedHasNoGapAndReadsTheRestAgain() {
        create("reset", 1);
        produce("reset", n -> play("a" + n, EVE, ""));
        send("reset", "--until-end").finish().ok();
        deleteBefore("reset", 30);
        join(admin.deleteConsumerGroups(List.of("reset")).all());

        assertThat(send("reset", "--until-end --json")
                        .finish()
                        .json()
                        .get("duplicate")
                        .asInt())
                .isEqualTo(PLAYS - 30);
    }

    @Test
    void aMemberWithoutPartitionsIsOwedATopicThatWasMadeAgainFromItsStart() throws IOException {
        create("unheld", 1);
        try (KafkaConsumer<String, String> other = holderOf("unheld", 1);
                Cli.Run connector = send("unheld", "--json")) {
            connector.await(() -> members("unheld") == 2);
            makeAgainWhilePaused(connector, "unheld", 30);
            connector.await(() -> connector.err().contains("made again"));
            other.unsubscribe();
            connector.finish().failsWith("offsets 0 to 29");
        }
    }

    @Test
    void untilEndGoesByTheEndOfATopicThatWasMadeAgain() throws IOException {
        create("shorter", 1);
        produce("shorter", n -> play("a" + n, EVE, ""));
        produce("shorter", n -> play("b" + n, EVE, ""));
        try (KafkaConsumer<String, String> other = holderOf("shorter", 1);
                Cli.Run connector = send("shorter", "--until-end --json")) {
            // The group cannot deal out the partition until the other member leaves.
            connector.await(() -> members("shorter") == 2);
            makeAgainWhilePaused(connector, "shorter", 0);
            other.unsubscribe();
            assertThat(connector.finish().json().get("counted").asInt()).isEqualTo(PLAYS);
        }
    }

    private void makeAgainWhilePaused(Cli.Run connector, String topic, int deleted) throws IOException {
        signal(connector, "STOP");
        try {
            makeAgain(topic, deleted);
        } finally {
            signal(connector, "CONT");
        }
    }

    private void makeAgain(String topic, int deleted) {
        join(admin.deleteTopics(List.of(topic)).all());
        create(topic, 1);
        produce(topic, n -> play("new" + n, EVE, ""));
        deleteBefore(topic, deleted);
    }

    private int members(String group) {
        return join(admin.describeConsumerGroups(List.of(group)).all())
                .get(group)
                .members()
                .size();
    }

    @Test
    void aMemberThatSkipsEveryRecordDoesNotWaitForOthersThatCommitNothing() throws IOException {
        create("skipped", 2);
        produce("skipped", n -> play("a" + n, EVE, ""));
        try (KafkaConsumer<String, String> other = holderOf("skipped", 2)) {
            try (Cli.Run run = send("skipped", "--until-end --json --where track=none")) {
                assertThat(Eventually.holdsWithin(Cli.PATIENCE, () -> {
                            other.poll(Duration.ofMillis(50));
                            return !run.process().isAlive();
                        }))
                        .isTrue();
                assertThat(run.finish().json().get("skipped").asInt()).isEqualTo(PLAYS / 2);
            }
        }
    }

    @Test
    void connectorsWithOtherConditionsEachReadTheWholeTopic() {
        create("mixed", 2);
        produce("mixed", n -> play("a" + n, EVE, ", \"kind\": \"" + (n < 50 ? "song" : "pod") + "\""));

        assertThat(inDefaultGroup("mixed", "--where kind=song").get("counted").asInt())
                .isEqualTo(50);
        assertThat(inDefaultGroup("mixed", "").get("counted").asInt()).isEqualTo(PLAYS - 50);
        assertThat(inDefaultGroup("mixed", "--where kind=pod").get("duplicate").asInt())
                .isEqualTo(PLAYS - 50);
        assertThat(inDefaultGroup("mixed", "--where kind=song").get("read").asInt())
                .isZero();
    }

    @Test
    void aNewGroupWithConditionsIgnoresTheOffsetsThatWereSetForAnother() {
        create("preset", 1);
        produce("preset", n -> play("a" + n, EVE, ""));
        join(admin.alterConsumerGroupOffsets(
                        "hushcount-" + cluster.api(Role.OPERATOR).status().cluster(),
                        Map.of(new TopicPartition("preset", 0), new OffsetAndMetadata(150)))
                .all());

        assertThat(inDefaultGroup("preset", "--where track=t").get("counted").asInt())
                .isEqualTo(PLAYS);
    }

    @Test
    void aCompactedTopicIsReadOnlyIfItsKeysAreSaidToBeUnique() {
        NewTopic topic = new NewTopic("keyed", 1, (short) 1).configs(Map.of("cleanup.policy", "compact,delete"));
        join(admin.createTopics(List.of(topic)).all());

        send("keyed", "--until-end").finish().failsWith("cleanup.policy", "--unique-keys");
        send("keyed", "--until-end --unique-keys").finish().ok();
    }

    private JsonNode inDefaultGroup(String topic, String options) {
        return start("send --kafka %s --kafka-config login --topic %s --until-end --json %s"
                        .formatted(broker.address, topic, options)
                        .strip())
                .finish()
                .json();
    }

    @Test
    void aCsvPipeGoesOnWhenItsNextHeaderLacksADroppedField() throws IOException {
        addArtist();
        cluster.setClock(ADDED);
        try (Cli.Run run = start("send - --json")) {
            try (Writer pipe = run.process().outputWriter()) {
                pipe.write("event_id,user,time,track,region,artist\no,o,%s,t,NO,Ada\n".formatted(ADDED));
                pipe.flush();
                run.await(() -> counted(ADDED) == 1);
                dropArtist();
                pipe.write("event_id,user,time,track,region\n" + lines(n -> "e,u%d,%s,t,NO".formatted(n, DROPPED)));
            }
            assertThat(run.finish().json().get("counted").asInt()).isEqualTo(1 + PLAYS);
        }
    }

    @Test
    void anEventAfterAHundredInvalidRecordsDoesNotGetThemCommitted() {
        create("unfit", 1);
        produce("unfit", n -> play("a" + n, EVE, n < PLAYS - 1 ? "" : ", \"listener\": \"u\""));

        send("unfit", "--until-end --field user=listener").finish().failsWith("none of the first 100 records");

        assertThat(committed("unfit")).isZero();
        assertThat(send("unfit", "--dry-run --field user=listener").finish().exits(3))
                .hasLineCount(1);
    }

    @Test
    void metricsAreForMonitorTokensOnLoopback() throws IOException {
        create("watched", 1);
        send("watched", "--until-end --metrics 0.0.0.0:0").finish().isMisuse("loopback");

        int port = FreePorts.find(1);
        try (Cli.Run run = send("watched", "--metrics 127.0.0.1:" + port);
                HttpClient http = Api.httpClient(null)) {
            produce("watched", n -> play("a" + n, EVE, ""));
            run.await(() -> committed("watched") == PLAYS);
            Function<String, Api.Response> scrape =
                    token -> new Api(http, List.of(URI.create("http://127.0.0.1:" + port)), token).get("/metrics");

            assertThat(scrape.apply("guess").status()).isEqualTo(401);
            assertThat(scrape.apply(cluster.token(Role.ANALYST)).status()).isEqualTo(403);
            assertThat(scrape.apply(cluster.token(Role.MONITOR)).text()).contains("{status=\"counted\"} " + PLAYS);
        }
    }

    @Test
    void untilEndWaitsOutAnOutageOfKafka() throws IOException {
        create("away", 1);
        produce("away", n -> play("a" + n, EVE, ""));
        Files.write(
                work.resolve("login"),
                List.of("default.api.timeout.ms=10000", "request.timeout.ms=10000"),
                StandardOpenOption.APPEND);
        try (KafkaConsumer<String, String> other = holderOf("away", 1);
                Cli.Run run = send("away", "--until-end")) {
            run.await(() -> join(admin.describeConsumerGroups(List.of("away")).all())
                                    .get("away")
                                    .members()
                                    .size()
                            == 2
                    && run.err().contains("0 read"));
            broker.signal("STOP");
            try {
                run.await(() -> run.err().contains("Waiting for Kafka"));
            } finally {
                broker.signal("CONT");
            }
            other.unsubscribe();

            run.finish().ok();
            assertThat(counted(EVE)).isEqualTo(PLAYS);
        }
    }

    /** A member of the topic's group that has all of its partitions, and commits nothing. */
    private KafkaConsumer<String, String> holderOf(String topic, int partitions) throws IOException {
        Files.write(work.resolve("login"), List.of("group.protocol=consumer"), StandardOpenOption.APPEND);
        KafkaConsumer<String, String> member = new KafkaConsumer<>(
                broker.client(Map.of("group.id", topic, "group.protocol", "consumer", "enable.auto.commit", "false")),
                new StringDeserializer(),
                new StringDeserializer());
        member.subscribe(List.of(topic));
        Eventually.await("the member's partitions", () -> {
            member.poll(Duration.ofMillis(50));
            return member.assignment().size() == partitions;
        });
        return member;
    }

    private static void signal(Cli.Run run, String name) throws IOException {
        new ProcessBuilder("sh", "-c", "kill -" + name + " " + run.process().pid())
                .start()
                .onExit()
                .join();
    }

    private void addArtist() throws IOException {
        apply(WITH_ARTIST);
        cluster.setClock(FROZEN);
        Eventually.await("the field to be needed", () -> neededFields().contains("artist"));
    }

    private void dropArtist() throws IOException {
        apply(EXACT);
        cluster.setClock(DROPPED);
        cluster.awaitPublished(DROPPED.minusSeconds(60));
        Eventually.await("the field to go", () -> !neededFields().contains("artist"));
    }

    private void apply(String settings) throws IOException {
        Files.writeString(work.resolve("settings.toml"), settings);
        start("admin config apply settings.toml").finish().ok();
    }

    private List<String> neededFields() {
        try (HushcountClient client = cluster.client().connect()) {
            return client.fields();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private Cli.Run send(String topic, String options) {
        return start(sendCommand(topic, options));
    }

    private String sendCommand(String topic, String options) {
        return "send --kafka %s --kafka-config login --topic %s --group %<s %s"
                .formatted(broker.address, topic, options);
    }

    private Cli.Run start(String command) {
        return launch(command + " --dir cluster");
    }

    private Cli.Run launch(String command) {
        return Cli.in(work)
                .with("HUSHCOUNT_JAVA_OPTS", LocalCluster.QUICK_START)
                .start((Object[]) command.split(" "));
    }

    private static String play(String id, Instant time, String more) {
        return """
                {"event_id": "%s", "user": "%<s", "time": "%s", "track": "t", "region": "NO"%s}""".formatted(id, time, more);
    }

    private static String lines(IntFunction<String> line) {
        return IntStream.range(0, PLAYS).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
    }

    /** A topic that was just deleted may linger. */
    private void create(String topic, int partitions) {
        Eventually.await(
                "the topic",
                () -> admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 1)))
                        .all()
                        .toCompletionStage()
                        .handle((_, failure) -> failure == null)
                        .toCompletableFuture()
                        .join());
    }

    private void produce(String topic, IntFunction<String> value) {
        try (KafkaProducer<String, String> producer =
                new KafkaProducer<>(broker.client(Map.of()), new StringSerializer(), new StringSerializer())) {
            int partitions = producer.partitionsFor(topic).size();
            for (int n = 0; n < PLAYS; n++) {
                var _ = producer.send(new ProducerRecord<>(topic, n % partitions, null, value.apply(n)));
            }
        }
    }

    private void deleteBefore(String topic, long offset) {
        deleteBefore(new TopicPartition(topic, 0), offset);
    }

    private void deleteBefore(TopicPartition partition, long offset) {
        join(admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset)))
                .all());
    }

    private int partitions(String topic) {
        return join(admin.describeTopics(List.of(topic)).allTopicNames())
                .get(topic)
                .partitions()
                .size();
    }

    private long committed(String group) {
        return offsets(group).mapToLong(OffsetAndMetadata::offset).sum();
    }

    private boolean hasReadTo(String group, long offset) {
        return offsets(group).anyMatch(held -> held.metadata().endsWith("first-unread=" + offset));
    }

    private Stream<OffsetAndMetadata> offsets(String group) {
        return join(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata()).values().stream()
                .filter(Objects::nonNull);
    }

    private long counted(Instant day) {
        return cluster.api(Role.OPERATOR)
                .get("/v1/verdicts?day=" + LocalDate.ofInstant(day, ZoneOffset.UTC))
                .require()
                .required("rows")
                .valueStream()
                .mapToLong(row -> row.required("counted").asLong())
                .sum();
    }

    private static <T> T join(KafkaFuture<T> answer) {
        return answer.toCompletionStage().toCompletableFuture().join();
    }
}
