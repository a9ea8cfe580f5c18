package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

class HungLogTest extends WithStagedNode {
    private static final String HANGS = "/v1/counts?track=hangs-the-log";

    @Test
    void readsThatWaitForTheLogLeaveIngestItsThreads() throws Exception {
        var waiting = new Semaphore(0);
        var mayWrite = new CompletableFuture<Void>();
        TurboFilter hanging = new TurboFilter() {
            @Override
            public FilterReply decide(
                    Marker marker, Logger logger, Level level, String format, Object[] values, Throwable cause) {
                if (logger.getName().equals(ReadLog.class.getName())
                        && Arrays.toString(values).contains(HANGS)) {
                    waiting.release();
                    mayWrite.join();
                }
                return FilterReply.NEUTRAL;
            }
        };
        var filters = ((LoggerContext) LoggerFactory.getILoggerFactory()).getTurboFilterList();
        filters.add(hanging);
        try {
            for (int read = 0; read < ReadLog.MOST_WAITING; read++) {
                var _ = node.client.sendAsync(node.request("analyst", HANGS).build(), BodyHandlers.discarding());
                assertThat(waiting.tryAcquire(2, TimeUnit.MINUTES)).isTrue();
            }
            assertThat(node.get("/v1/counts?" + HIT).status()).isEqualTo(503);
            assertThat(node.post("ingest", "/v1/events", IngestTest.NDJSON, IngestTest.event("1"))
                            .status())
                    .isEqualTo(200);
        } finally {
            mayWrite.complete(null);
            filters.remove(hanging);
        }
    }
}
