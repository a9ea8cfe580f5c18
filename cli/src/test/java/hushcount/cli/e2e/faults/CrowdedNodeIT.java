package hushcount.cli.e2e.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.Drill;
import hushcount.cli.e2e.Play;
import hushcount.fixtures.Lengthy;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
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

    private static void write(SocketChannel stranger, String text) {
        try {
            stranger.write(ByteBuffer.wrap(text.getBytes(UTF_8)));
        } catch (IOException closedByTheNode) {
            // That is how it makes room.
        }
    }
}
