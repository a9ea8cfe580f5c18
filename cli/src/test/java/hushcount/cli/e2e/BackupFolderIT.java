package hushcount.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import hushcount.formats.Json;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.EditionNote;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands' care of their folder, against a stand-in cluster whose files hold their own names. */
class BackupFolderIT {
    private static final LocalDate DAY = LocalDate.parse("2026-03-05");
    private static final String CONTROLLER = "2026-03-05T0000.controller";
    private static final String CATALOGUE = "2026-03-05T000000-000.catalogue";
    private static final String PLAN = DAY + ".plan";
    private static final List<String> SHARDS = List.of(DAY + ".0", DAY + ".1", DAY + ".2");

    @TempDir
    Path work;

    private final Set<String> restored = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> askedForLastShard = new CompletableFuture<>();
    private volatile CompletableFuture<Void> lastShard = CompletableFuture.completedFuture(null);
    private volatile String releases = "first";
    private volatile Map<LocalDate, String> wholeReleases = Map.of();
    private volatile List<Integer> givenUp = List.of();
    private volatile boolean emptied;
    private volatile boolean halted;
    private volatile boolean expired;
    private HttpServer server;

    @BeforeEach
    void serve() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/v1/backups", exchange -> reply(exchange, 200, Json.write(contents())));
        server.createContext("/v1/backups/", this::transfer);
        server.createContext("/v1/admin/", exchange -> reply(exchange, 200, Json.write(Map.of("entries", List.of()))));
        server.start();
    }

    @AfterEach
    void stop() {
        lastShard.complete(null);
        server.stop(0);
    }

    @Test
    void aSecondBackupWaitsForTheFirst() {
        lastShard = new CompletableFuture<>();
        try (Cli.Run first = start("backup")) {
            first.await(askedForLastShard::isDone);
            try (Cli.Run second = start("backup")) {
                second.await(() -> second.err().contains("Waiting for another backup"));
                lastShard.complete(null);
                assertThat(first.finish().ok()).contains(DAY + " is backed up");
                assertThat(second.finish().ok()).contains("is up to date");
            }
        }
        assertRestoresWhole();
    }

    @Test
    void aBackupMendsWhatWasDamagedOrDeletedSince() throws IOException {
        run("backup").ok();
        Files.writeString(file(SHARDS.get(0)), "rot");
        Files.delete(file(SHARDS.get(1)));
        Files.writeString(work.resolve("backups").resolve(CATALOGUE), "rot");
        assertThat(run("backup").ok()).contains(DAY + " is backed up");
        assertThat(run("backup").ok()).contains("is up to date");
        assertRestoresWhole();
    }

    @Test
    void aBackupFillsTheHolesInADayWithoutAManifest() throws IOException {
        run("backup").ok();
        for (String name : List.of("manifest.json", DAY + ".parity", PLAN, SHARDS.get(1))) {
            Files.deleteIfExists(file(name));
        }
        run("backup").ok();
        assertRestoresWhole();
    }

    @Test
    void aDamagedDayWithoutAManifestIsSavedAgainAndNotReplaced() throws IOException {
        run("backup").ok();
        Files.delete(file("manifest.json"));
        Files.delete(file(DAY + ".parity"));
        for (String name : List.of(PLAN, SHARDS.get(0), SHARDS.get(1))) {
            Files.writeString(file(name), "rot");
        }
        assertThat(run("backup").ok()).contains(DAY + " is backed up");
        assertThat(run("backup").ok()).contains("is up to date");
        assertThat(file(PLAN)).hasContent("rot");
        assertRestoresWhole();
    }

    @Test
    void aDayWithOtherReleasesIsNeitherReplacedNorCalledUpToDate() throws IOException {
        run("backup").ok();
        Files.writeString(file(SHARDS.get(0)), "kept");
        releases = "second";
        run("backup").failsWith("holds other releases");
        assertThat(file(SHARDS.get(0))).hasContent("kept");
    }

    @Test
    void aDayThatWasCutBackIsReplacedOnceItsEndHasReturned() throws IOException {
        wholeReleases = Map.of(DAY, "whole");
        run("backup").ok();
        wholeReleases = Map.of();
        Files.writeString(file(SHARDS.get(0)), "shorter");
        releases = "another history";
        run("backup").failsWith("holds other releases");

        releases = "whole";
        assertThat(run("backup").ok()).contains(DAY + " is backed up");
        assertThat(file(SHARDS.get(0))).hasContent(SHARDS.get(0));
        assertThat(run("backup").ok()).contains("is up to date");
        assertRestoresWhole();
    }

    @Test
    void aBackupWithoutTheControllersFileFails() {
        halted = true;
        run("backup").failsWith("halted");
        assertThat(file(PLAN)).exists();
    }

    @ParameterizedTest
    @ValueSource(strings = {"2026-03-05.plan", "2026-03-05.1", "2026-03-05.parity", "manifest.json"})
    void noSingleFileOfADayIsNeeded(String name) throws IOException {
        run("backup").ok();
        Files.writeString(file(name), "rot");
        assertRestoresWhole();
    }

    @Test
    void aClusterThatHasThePlanTakesTheShardsWithoutIt() throws IOException {
        run("backup").ok();
        Files.delete(file(PLAN));
        Files.delete(file(DAY + ".parity"));
        run("restore").ok();
        assertThat(restored).containsAll(SHARDS);
    }

    @Test
    void aRestoreTakesEverySoundFile() throws IOException {
        run("backup").ok();
        Files.writeString(file(SHARDS.get(0)), "rot");
        Files.delete(file(SHARDS.get(1)));
        emptied = true;
        run("restore").failsWith(SHARDS.get(0), SHARDS.get(1) + " is missing", "2 of its 3 counter shards");
        assertThat(restored).containsExactlyInAnyOrder(CONTROLLER, CATALOGUE, PLAN, SHARDS.get(2));
    }

    @Test
    void aDayIsSavedWithoutTheShardsThatWereGivenUpUntilTheyReturn() throws IOException {
        givenUp = List.of(1);
        assertThat(run("backup").ok()).contains(DAY + " is backed up");
        assertThat(file(SHARDS.get(1))).doesNotExist();
        assertThat(run("backup").ok()).contains("is up to date");
        Files.writeString(file(SHARDS.get(0)), "rot");
        run("restore").ok();
        assertThat(restored).contains(SHARDS.get(0), SHARDS.get(2));

        givenUp = List.of();
        run("backup").ok();
        assertRestoresWhole();
    }

    @Test
    void aShardThatWasGivenUpStaysInTheBackupThatHasIt() throws IOException {
        run("backup").ok();
        givenUp = List.of(1);
        Files.writeString(file(SHARDS.get(0)), "rot");
        run("backup").ok();
        Files.delete(file(SHARDS.get(1)));
        assertRestoresWhole();
    }

    @Test
    void anExpiredDayFailsARestoreOnlyIfItWasNamed() {
        run("backup").ok();
        expired = true;
        assertThat(run("restore").ok()).contains(DAY + " is past the retention");
        run("restore", "--day=" + DAY).failsWith("HTTP 410");
    }

    private void assertRestoresWhole() {
        emptied = true;
        run("restore").ok();
        assertThat(restored).contains(CONTROLLER, CATALOGUE, PLAN).containsAll(SHARDS);
    }

    private Path file(String name) {
        return work.resolve("backups").resolve(DAY.toString()).resolve(name);
    }

    private Cli.Run run(String... command) {
        return start(command).finish();
    }

    private Cli.Run start(String... command) {
        return Cli.in(work)
                .with("HUSHCOUNT_URL", "http://127.0.0.1:" + server.getAddress().getPort())
                .with("HUSHCOUNT_TOKEN", "token")
                .start(Stream.concat(Stream.of("admin"), Stream.concat(Stream.of(command), Stream.of("backups")))
                        .toArray());
    }

    private DayBackups.Contents contents() {
        boolean listed = !emptied || restored.contains(PLAN);
        return new DayBackups.Contents(
                "staged",
                SHARDS.size(),
                listed ? List.of(DAY) : List.of(),
                listed ? Map.of(DAY, SHARDS.size()) : Map.of(),
                listed ? Map.of(DAY, releases) : Map.of(),
                wholeReleases,
                listed ? Map.of(DAY, givenUp) : Map.of(),
                halted ? null : CONTROLLER,
                CATALOGUE,
                null);
    }

    private void transfer(HttpExchange exchange) throws IOException {
        String name = exchange.getRequestURI().getPath().replace("/v1/backups/", "");
        String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        if (exchange.getRequestMethod().equals("GET")) {
            if (name.equals(SHARDS.getLast())) {
                askedForLastShard.complete(null);
                lastShard.join();
            }
            reply(
                    exchange,
                    200,
                    name.endsWith(EditionNote.SUFFIX)
                            ? Json.write(new EditionNote(List.of(new EditionNote.Entry(DAY, ""))))
                            : name.getBytes(UTF_8));
        } else if (!body.equals(name)) {
            reply(exchange, 400, Json.write(Map.of("detail", name + " is damaged.")));
        } else if (expired && name.equals(PLAN)) {
            reply(exchange, 410, Json.write(Map.of("detail", "It has expired.")));
        } else {
            restored.add(name);
            reply(
                    exchange,
                    200,
                    Json.write(new DayBackups.RestoredController(
                            Instant.EPOCH, false, false, Map.of(), List.of(), List.of())));
        }
    }

    private static void reply(HttpExchange exchange, int status, byte[] body) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
