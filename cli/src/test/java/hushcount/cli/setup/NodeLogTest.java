package hushcount.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.AppenderBase;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeLogTest {
    @Test
    void aDestinationThatHangsHoldsUpNoThreadThatLogs() {
        var firstLine = new CompletableFuture<String>();
        var mayWrite = new CompletableFuture<Void>();
        var logging = new LoggerContext();
        logging.setMDCAdapter(new LogbackMDCAdapter());
        var hung = new AppenderBase<ILoggingEvent>() {
            @Override
            protected void append(ILoggingEvent line) {
                firstLine.complete(line.getFormattedMessage());
                mayWrite.join();
            }
        };
        hung.setName(NodeLog.DESTINATION);
        hung.start();
        Logger log = logging.getLogger(Logger.ROOT_LOGGER_NAME);
        log.addAppender(hung);

        try (NodeLog _ = new NodeLog(logging)) {
            assertThat(CompletableFuture.runAsync(() ->
                            IntStream.range(0, 2 * NodeLog.QUEUED_LINES).forEach(line -> log.warn("line {}", line))))
                    .succeedsWithin(Duration.ofMinutes(2));
            assertThat(firstLine).succeedsWithin(Duration.ofMinutes(2)).isEqualTo("line 0");
        } finally {
            mayWrite.complete(null);
        }
    }
}
