package hushcount.cli.e2e.faults;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.Cli;
import hushcount.cli.e2e.Drill;
import hushcount.cli.local.LocalNode;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.PrivateFiles;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.rpc.RpcConnection;
import hushcount.server.identity.Role;
import hushcount.server.peer.PeerMethod;
import hushcount.server.store.Directories;
import hushcount.server.tls.TlsFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Every machine is gone, and the cluster starts again from the folders that {@code init} wrote. */
@Lengthy
public class TotalLossIT {
    private static final Instant START = Instant.parse("2026-03-05T23:59:00Z");
    private static final Instant RESTART = Instant.parse("2026-03-08T00:05:00Z");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void aRestoreBringsBackTheDaysAndLoosensNothing() throws IOException {
        Path backups = work.resolve("backups");
        try (Drill drill = new Drill(work, 1, Drill.NOISY, START)) {
            drill.playMinute();
            drill.playMinute();
            Path tighter = Files.writeString(work.resolve("tighter.toml"), Drill.NOISY.replace("20", "10"));
            drill.run("admin", "config", "apply", tighter).ok();
            Path titles = Files.writeString(work.resolve("titles.csv"), "track,title\nunplayed,Silence\n");
            drill.run("admin", "catalogue", "store", titles).ok();
            String successor = drill.run("admin", "token", "create", "successor", "--role", "operator")
                    .ok()
                    .strip();
            drill.run("admin", "token", "revoke", "operator").ok();
            Path dir = drill.cluster.directory();
            Cli operator = Cli.in(work).with("HUSHCOUNT_TOKEN", successor);
            operator.run("admin", "backup", backups, "--dir", dir).ok();

            drill.restartAll(TotalLossIT::makeUnusedAtRestart);
            drill.awaitWithheld("an earlier cluster");
            drill.assertHonoursNoToken();
            // A daily job may run before the restore does.
            drill.run("admin", "backup", backups).failsWith("halted");
            Path plan = backups.resolve("2026-03-05/2026-03-05.plan");
            assertThatThrownBy(() -> drill.api(Role.OPERATOR).upload("/v1/backups/2026-03-05.plan", plan, Map.of()))
                    .as("with all that a node holds")
                    .hasMessageContaining("without its key");
            drill.run(
                            "admin",
                            "restore",
                            backups,
                            "--key",
                            new ClusterDirectory(dir).node("n1").tls().resolve("node.key"))
                    .failsWith("its key is another cluster's");
            assertThat(drill.run("admin", "restore", backups).ok()).contains("withheld", "had been revoked");

            drill.run("status").failsWith("revoked");
            assertThat(drill.api(Role.ANALYST)
                            .read("/v1/counts?minute=" + START + "&track=unplayed&region=US")
                            .text())
                    .contains("Silence");
            operator.run("admin", "catalogue", "remove", "--dir", dir).failsWith("is halted");
            drill.assertUnchanged(START, START);
            drill.assertTakesNoEvents();
            assertThat(operator.run("admin", "audit", "--dir", dir).ok()).contains("revoke-token operator");
            assertThat(operator.run("status", "--dir", dir).ok()).contains("admin begin");
            operator.run("admin", "abandon-day", "--dir", dir).ok();
            operator.run("admin", "catalogue", "remove", "--dir", dir).ok();
            operator.run("admin", "restore", backups, "--dir", dir).ok();
            assertThat(operator.run("admin", "catalogue", "show", "--dir", dir).ok())
                    .as("an old backup undoes nothing")
                    .contains("no catalogue");
            assertThat(drill.latest()).as("the lost cluster's is unknown").isEmpty();
            operator.run("admin", "clock", RESTART.plus(ofDays(1)), "--dir", dir)
                    .ok();

            Api analyst = drill.api(Role.ANALYST);
            drill.await("the next day", () -> drill.latest().isPresent());
            assertThat(analyst.read("/v1/privacy").require().required("epsilon").asDouble())
                    .isEqualTo(10);
            JsonNode budget = analyst.read("/v1/privacy/budget").require();
            assertThat(budget.required("from").asString()).isEqualTo("2026-03-05");
            assertThat(budget.required("days").asInt()).isEqualTo(5);
            assertThat(budget.required("delta").asDouble()).isGreaterThan(4.9e-9);
            assertThat(budget.required("unrecorded_days").valueStream().map(JsonNode::asString))
                    .containsExactly("2026-03-07", "2026-03-08");
        }
    }

    @Test
    void aDayWithMoreCounterShardsThanTheClusterBeganWithIsRestored() throws IOException {
        Path backups = work.resolve("backups");
        Instant midnight = Instant.parse("2026-03-07T00:00:00Z");
        try (Drill drill = new Drill(work, 1, Drill.EXACT, START)) {
            // With so few, the cluster outgrows its shards without starting nine nodes.
            drill.restartAll(node -> {
                makeUnused(node);
                changeGenesis(node.directory().config(), "counterShards", 5);
            });
            changeGenesis(drill.cluster.directory().resolve("admin/node-template.json"), "counterShards", 5);
            drill.awaitWithheld("an earlier cluster");
            drill.run("admin", "begin", "--first-start").ok();
            drill.awaitSettled();
            drill.playMinute();
            drill.addNodes(2);
            drill.playUntilSettled(3);
            drill.publishUntil(midnight.minus(ofMinutes(1)));
            drill.playMinute();
            drill.playMinute();
            drill.node("n2").kill();
            drill.playMinute();
            drill.assertUnchanged();
            drill.publishUntil(midnight.plus(ofDays(1)));
            drill.run("admin", "backup", backups).ok();
            int besideShards = 3;
            assertThat(Directories.list(backups.resolve("2026-03-06"))).hasSize(besideShards + 5);
            assertThat(Directories.list(backups.resolve("2026-03-07"))).hasSize(besideShards + 12);

            drill.running().forEach(LocalNode::kill);
            drill.restart(List.of(drill.node("n1")), TotalLossIT::makeUnusedAtRestart);
            drill.awaitWithheld("an earlier cluster");
            Path lastShard = backups.resolve("2026-03-07/2026-03-07.11");
            Files.move(lastShard, work.resolve("aside"));
            Files.delete(backups.resolve("2026-03-07/2026-03-07.parity"));
            Files.writeString(backups.resolve("2026-03-06/2026-03-06.2"), "Its parity makes up for this one.");
            drill.run("admin", "restore", backups).failsWith("2026-03-07.11 is missing");
            Files.move(work.resolve("aside"), lastShard);
            drill.run("admin", "restore", backups).ok();
            drill.assertUnchanged();
        }
    }

    @Test
    void aClusterThatIsCreatedAgainTakesNoEventsUntilItIsRestoredAndToldToBegin() throws IOException {
        Path backups = work.resolve("backups");
        try (Drill drill = new Drill(work, 1, Drill.NOISY, START)) {
            drill.playMinute();
            drill.playMinute();
            Path tighter = Files.writeString(work.resolve("tighter.toml"), Drill.NOISY.replace("20", "10"));
            drill.run("admin", "config", "apply", tighter).ok();
            drill.run("admin", "backup", backups).ok();

            drill.restartAll(TotalLossIT::makeUnusedAtRestart);
            assertThat(drill.awaitWithheld("an earlier cluster").remedy()).contains("admin restore");
            drill.assertHonoursNoToken();
            drill.run("admin", "begin").failsWith("restored");
            drill.run("admin", "abandon-day").failsWith("restored");
            assertThat(drill.run("admin", "restore", backups).ok()).contains("withheld");
            drill.assertUnchanged(START, START);
            drill.assertTakesNoEvents();

            drill.run("admin", "begin").ok();
            drill.setClock(RESTART);
            drill.playMinute();
            assertThat(drill.api(Role.ANALYST)
                            .read("/v1/privacy")
                            .require()
                            .required("epsilon")
                            .asDouble())
                    .isEqualTo(10);

            Api analyst = drill.api(Role.ANALYST);
            String week = "/v1/counts?since=7d&track=unplayed&region=US";
            assertThat(analyst.get(week).status()).isEqualTo(503);
            assertThat(drill.run("status").ok()).contains("2026-03-07", "admin give-up-days");
            drill.run("admin", "give-up-days").ok();
            drill.await("the week", () -> analyst.get(week).status() == 200);
        }
    }

    @Test
    void aFirstNodeThatHadBeenReplacedIsNamedUntilItIsReplacedAgain() throws IOException {
        Path backups = work.resolve("backups");
        try (Drill drill = new Drill(work, 3, Drill.EXACT, START)) {
            drill.join("replace", "n3");
            drill.playUntilSettled(3);
            drill.run("admin", "backup", backups).ok();

            drill.running().forEach(LocalNode::kill);
            drill.restart(
                    List.of(drill.node("n1"), drill.node("n2"), drill.node("n3")), TotalLossIT::makeUnusedAtRestart);
            drill.awaitWithheld("an earlier cluster");
            SSLContext stolen = TlsFiles.load(copyOfCertificates(drill.node("n3")));
            InetSocketAddress peerPort = InetSocketAddress.createUnresolved(
                    "127.0.0.1", drill.node("n1").address().peerPort());
            try (RpcConnection thief = new RpcConnection(peerPort, stolen)) {
                Supplier<byte[]> ask = () ->
                        thief.call(PeerMethod.CLOCK, new byte[0], Cli.PATIENCE).join();
                assertThat(ask.get()).isNotEmpty();
                assertThat(drill.run("admin", "restore", backups).ok()).contains("admin replace n3", "are refused");
                drill.await(
                        "the refusal",
                        () -> thief.call(PeerMethod.CLOCK, new byte[0], Cli.PATIENCE)
                                .handle((_, failure) -> String.valueOf(failure).contains("not valid"))
                                .join());
            }
            drill.run("admin", "begin").ok();
            drill.run("admin", "give-up-days").ok();
            drill.setClock(RESTART);
            drill.playUntil(
                    "n3 is named", status -> status.nodes().getLast().state().equals("revoked"));

            drill.join("replace", "n3");
            assertThat(drill.playUntilSettled(3).problems()).noneMatch(problem -> problem.contains("replace"));
            assertThat(drill.api(Role.OPERATOR).removedNodes()).containsExactlyInAnyOrder("n3", "n4");
        }
    }

    @Test
    void aRestoreThatEndsAfterMidnightDoesNotCostTheNewDay() throws IOException {
        Path backups = work.resolve("backups");
        try (Drill drill = new Drill(work, 1, Drill.NOISY, START)) {
            drill.playMinute();
            drill.publishUntil(RESTART);
            drill.run("admin", "backup", backups).ok();

            drill.restartAll(TotalLossIT::makeUnusedAtRestart);
            drill.awaitWithheld("an earlier cluster");
            Instant nextDay = Instant.parse("2026-03-09T00:05:00Z");
            drill.pushClock(nextDay);
            drill.run("admin", "restore", backups).ok();
            assertThat(drill.awaitWithheld("begun before the loss").remedy()).contains("abandon-day DAY");
            assertThat(drill.run("admin", "abandon-day", "2026-03-08").ok()).contains("resumes at 2026-03-09T00:00");
            drill.setClock(nextDay);
            drill.playMinute();
            drill.assertUnchanged(START, START);
        }
    }

    private Path copyOfCertificates(LocalNode node) throws IOException {
        Path copy = Files.createDirectory(work.resolve("stolen"));
        for (Path file : Directories.list(node.directory().tls())) {
            Files.copy(file, copy.resolve(file.getFileName()));
        }
        return copy;
    }

    private static void makeUnusedAtRestart(LocalNode node) throws IOException {
        makeUnused(node);
        changeGenesis(node.directory().config(), "testClockMillis", RESTART.toEpochMilli());
    }

    static void makeUnused(LocalNode node) throws IOException {
        node.wipe();
        Files.deleteIfExists(node.directory().witness());
        Files.deleteIfExists(node.directory().roster());
    }

    public static void changeGenesis(Path file, String field, long value) throws IOException {
        JsonNode config = Json.MAPPER.readTree(file);
        ((ObjectNode) config.required("genesis")).put(field, value);
        PrivateFiles.writeJson(file, config);
    }
}
