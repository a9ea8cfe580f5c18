package hushcount.cli.e2e.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.Drill;
import hushcount.cli.e2e.Play;
import hushcount.cli.local.LocalNode;
import hushcount.client.HushcountClient;
import hushcount.fixtures.KnownBug;
import hushcount.fixtures.Lengthy;
import hushcount.server.admin.Status;
import hushcount.server.identity.Role;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** A lone node runs on a copy of its folder, and then on the original again. That is the same as putting an image of its disk back. */
@Execution(ExecutionMode.CONCURRENT)
@Lengthy
class ReceiptsIT {
    private static final String RECEIPT = "Hushcount-Receipt";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    private Drill drill;
    private LocalNode node;

    @BeforeEach
    void runOnACopy() throws IOException {
        drill = new Drill(work, 1, Drill.NOISY, Instant.parse("2026-03-05T12:00:00Z"));
        node = drill.node("n1");
        drill.playMinute();
        drill.restartAll(_ -> {
            drill.saveFolder(node);
            Files.move(node.directory().root(), work.resolve("original"));
            drill.putFolderBack(node);
        });
        drill.awaitWithheld("are copies");
        drill.run("admin", "declare-moved").ok();
    }

    @AfterEach
    void stop() {
        drill.close();
    }

    @Test
    void aReceiptOverHttpOutlastsARestartAndThenShowsTheRollback() throws Exception {
        JsonNode budget = drill.api(Role.ANALYST).read("/v1/privacy/budget").require();
        assertThat(budget.required("complete").asBoolean()).isFalse();
        assertThat(budget.required("days_on_operators_word").valueStream().map(JsonNode::asString))
                .containsExactly("2026-03-05");

        String first = traded("none");
        drill.restartAll(_ -> {});
        String second = traded(first);
        assertThat(status().withheld()).isNull();

        putOriginalBack();
        drill.await("the halt", () -> sendWith(second).isEmpty() && namesTheLoss(status()));
        assertThat(drill.run("admin", "verdicts").ok()).contains("Incomplete", "lost part of that day's history");
    }

    @Test
    void anIdleJavaClientShowsItAlsoIfItsTokenIsLostWithTheRest() throws Exception {
        String token = drill.run("admin", "token", "create", "newer", "--role", "ingest")
                .ok();
        try (HushcountClient client = drill.cluster.client().token(token).connect()) {
            drill.tally.send(client, drill.plays(100));
            drill.await("a receipt", () -> drill.metric(node, "receipts_total") > 1);
            putOriginalBack();
            drill.awaitStatus("the halt", ReceiptsIT::namesTheLoss);
            drill.assertTakesNoEvents();
        }
    }

    /** Only something outside the nodes can show it. A fix would have producers keep their receipts across their own restarts. */
    @Test
    @KnownBug(ids = "L16", shownBy = "the halt after a producer's next run")
    void soDoesTheNextRunOfACommandThatHasSentEvents() throws Exception {
        Path events = Files.writeString(work.resolve("events.ndjson"), Play.ndjson(drill.plays(100)));
        drill.run("send", events).ok();
        putOriginalBack();
        drill.cluster.awaitReady();
        drill.run("send", events);
        assertThat(namesTheLoss(status()))
                .as("the halt after a producer's next run")
                .isTrue();
    }

    private void putOriginalBack() throws IOException {
        drill.restartAll(_ -> {
            Directories.deleteTree(node.directory().root());
            Files.move(work.resolve("original"), node.directory().root());
        });
    }

    private Status status() {
        return drill.api(Role.OPERATOR).status();
    }

    private static boolean namesTheLoss(Status status) {
        return status.withheld() != null
                && status.withheld().halted()
                && status.problems().stream().anyMatch(problem -> problem.contains("showed a receipt"));
    }

    private String traded(String shown) {
        AtomicReference<Optional<String>> newer = new AtomicReference<>(Optional.empty());
        drill.await("a receipt", () -> newer.updateAndGet(_ -> sendWith(shown)).isPresent());
        return newer.get().orElseThrow();
    }

    private Optional<String> sendWith(String receipt) {
        HttpRequest request = HttpRequest.newBuilder(node.url().resolve("/v1/events"))
                .header("Authorization", "Bearer " + drill.cluster.token(Role.INGEST))
                .header("Content-Type", "application/x-ndjson")
                .header(RECEIPT, receipt)
                .POST(HttpRequest.BodyPublishers.ofString(Play.ndjson(drill.plays(10)), UTF_8))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                    .thenApply(answer -> answer.headers().firstValue(RECEIPT))
                    .exceptionally(_ -> Optional.empty())
                    .join();
        }
    }
}
