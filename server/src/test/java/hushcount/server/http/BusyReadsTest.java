package hushcount.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.fixtures.Eventually;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Downloads wait for counters that do not answer, and so hold all the turns at bulk work. */
class BusyReadsTest extends WithStagedNode {
    private static final String RELEASE = "/v1/releases/latest/counts";
    private static final int TURNS = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

    @Test
    void aLookUpOfSomeThousandKeysPassesTheDownloads() throws Exception {
        List<CompletableFuture<HttpResponse<String>>> downloads = holdAllTurns();

        String keys = IntStream.range(0, 2500)
                .mapToObj("{\"track\":\"t%d\",\"region\":\"US\"}"::formatted)
                .collect(Collectors.joining(","));
        assertThat(node.lookUp("{\"keys\":[" + keys + "]}").status()).isEqualTo(200);

        assertThat(downloads).noneMatch(CompletableFuture::isDone);
        node.counters.pagesFlow.complete(null);
    }

    @Test
    void aDownloadWhoseReaderHasHungUpIsNotBegun() throws Exception {
        holdAllTurns();
        try (Socket gone = askForRelease();
                Socket patient = askForRelease()) {
            gone.shutdownOutput();
            Eventually.await("both to wait", () -> waitingRequests() >= 2);
            Thread.sleep(Reply.HALF_CLOSED_FOR);
            node.counters.pagesFlow.complete(null);

            assertThat(new String(gone.getInputStream().readAllBytes(), UTF_8)).startsWith("HTTP/1.1 408");
            assertThat(new String(patient.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 200")
                    .contains("b-side");
        }
    }

    @Test
    void aTokensFurtherDownloadsWaitForItsFirstOnesAndOtherTokensDoNot() throws InterruptedException {
        var downloads = new Downloads(2, Duration.ZERO);
        Runnable first = downloads.enter("a");
        var _ = downloads.enter("a");

        assertThatThrownBy(() -> downloads.enter("a")).hasMessageContaining("too many");
        var _ = downloads.enter("b");
        first.run();
        var _ = downloads.enter("a");
        assertThatThrownBy(() -> downloads.enter("a")).hasMessageContaining("too many");
    }

    private List<CompletableFuture<HttpResponse<String>>> holdAllTurns() {
        node.counters.pagesFlow = new CompletableFuture<>();
        List<CompletableFuture<HttpResponse<String>>> downloads = Stream.generate(() ->
                        node.client.sendAsync(node.request("analyst", RELEASE).build(), BodyHandlers.ofString()))
                .limit(TURNS)
                .toList();
        Eventually.await("the first pages", () -> node.counters.pagesAsked.get() == TURNS);
        return downloads;
    }

    private static long waitingRequests() {
        return Thread.getAllStackTraces().values().stream()
                .filter(stack -> Stream.of(stack)
                        .map(StackTraceElement::getClassName)
                        .anyMatch(List.of(Turns.class.getName(), Downloads.class.getName())::contains))
                .count();
    }

    private Socket askForRelease() throws IOException {
        var socket = new Socket(node.address.host(), node.address.port());
        socket.getOutputStream()
                .write(("GET " + RELEASE
                                + " HTTP/1.1\r\nHost: n1\r\nAuthorization: Bearer analyst\r\nConnection: close\r\n\r\n")
                        .getBytes(UTF_8));
        return socket;
    }
}
