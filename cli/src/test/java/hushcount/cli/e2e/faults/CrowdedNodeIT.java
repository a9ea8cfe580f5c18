package hushcount.cli.e2e.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.Drill;
import hushcount.cli.e2e.Play;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Lengthy;
import hushcount.fixtures.LoopDisk;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Many callers at one node, within its limits and past them. */
@Lengthy
class CrowdedNodeIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");

    private Drill drill;

    @BeforeEach
    void start(@TempDir Path work) throws IOException {
        drill = new Drill(work, 1, Drill.EXACT, START, "-XX:ActiveProcessorCount=2");
    }

    @AfterEach
    void stop() {
        drill.close();
    }

    @Test
    void connectionsThatTrickleWithoutATokenKeepNobodyOut() throws IOException {
        URI url = drill.running().getFirst().url();
        List<SocketChannel> strangers = new CopyOnWriteArrayList<>();
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = timer.scheduleWithFixedDelay(
                    () -> strangers.forEach(stranger -> write(stranger, "x")), 0, 200, TimeUnit.MILLISECONDS);
            for (int opened = 0; opened < 4600; opened++) {
                SocketChannel stranger = SocketChannel.open(new InetSocketAddress(url.getHost(), url.getPort()));
                write(stranger, "GET /healthz HTTP/1.1\r\nX-Slow: ");
                strangers.add(stranger);
            }

            // A command, since this process has connections from before.
            assertThat(drill.run("status").ok()).contains("n1");
        } finally {
            for (SocketChannel stranger : strangers) {
                stranger.close();
            }
        }
    }

    @Test
    void asManyStreamsAsAreAllowedEachGetAWholeRelease() throws Exception {
        int keys = 20_000;
        drill.tally.post(
                drill.api(Role.INGEST),
                IntStream.range(0, 5 * keys)
                        .mapToObj(play -> new Play("e", "u" + play, "t" + play % keys, "US", START))
                        .toList());
        drill.publishUntil(START.plus(ofMinutes(1)));
        Api analyst = drill.api(Role.ANALYST);
        String path = "/v1/releases/stream?rows=true&from=%1$s&to=%1$s".formatted(START);
        Callable<String> lastLine = () -> {
            List<String> last = new ArrayList<>(List.of(""));
            analyst.lines(path, line -> last.set(0, line));
            return last.getFirst();
        };

        try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(readers.invokeAll(Collections.nCopies(64, lastLine)))
                    .extracting(Future::get)
                    .allMatch(line -> line.endsWith("\"rows\":" + keys + "}"));
        }
    }

    @Test
    void readersWhoTakeNothingLeaveRoomForAPromptOne() throws IOException {
        int keys = 40_000;
        for (int round = 0; round < 5; round++) {
            String user = "u" + round + "-";
            drill.tally.post(
                    drill.api(Role.INGEST),
                    IntStream.range(0, keys)
                            .mapToObj(key -> new Play("e", user + key, "t" + key, "US", START))
                            .toList());
        }
        drill.publishUntil(START.plus(ofMinutes(1)));
        Api analyst = drill.api(Role.ANALYST);
        String path = "/v1/releases/stream?rows=true&from=%1$s&to=%1$s".formatted(START);
        List<List<String>> taken = new ArrayList<>();
        CompletableFuture<Void> mayRead = new CompletableFuture<>();
        try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (int reader = 0; reader < 8; reader++) {
                    CompletableFuture<String> first = new CompletableFuture<>();
                    List<String> lines = new ArrayList<>();
                    taken.add(lines);
                    readers.execute(() -> analyst.lines(path, withoutHeartbeats(line -> {
                        lines.add(line);
                        first.complete(line);
                        mayRead.join();
                    })));
                    assertThat(first.completeOnTimeout("", 20, TimeUnit.SECONDS).join())
                            .as("the prompt reader's first line")
                            .isNotBlank();
                }
            } finally {
                mayRead.complete(null);
            }
        }
        List<String> whole = new ArrayList<>();
        analyst.lines(path, withoutHeartbeats(whole::add));
        assertThat(whole).hasSize(keys + 1);
        assertThat(taken.stream().map(whole::equals))
                .as("whether each slow reader got every row once")
                .containsOnly(true);
    }

    @Test
    void aLackOfFileDescriptorsIsNoDamage() throws IOException {
        drill.playMinute();
        drill.publishUntil(START.plus(Duration.ofDays(1)));
        drill.awaitSettled();
        LocalNode node = drill.node("n1");
        LoopDisk.run("prlimit --nofile=3: --pid " + node.pid());
        drill.await(
                "a failed scrub",
                () -> Drill.hasLogged(node, "cannot be opened") || Drill.hasLogged(node, "is damaged"));
        LoopDisk.run("prlimit --nofile=1000: --pid " + node.pid());
        drill.awaitStatus(
                "healing", status -> status.settled() && status.problems().isEmpty());
        assertThat(Drill.hasLogged(node, "is damaged"))
                .as("a whole day taken for damaged")
                .isFalse();
    }

    private static Consumer<String> withoutHeartbeats(Consumer<String> reader) {
        return line -> {
            if (!line.isBlank()) {
                reader.accept(line);
            }
        };
    }

    private static void write(SocketChannel stranger, String text) {
        try {
            stranger.write(ByteBuffer.wrap(text.getBytes(UTF_8)));
        } catch (IOException closedByTheNode) {
            // That is how it makes room.
        }
    }
}
