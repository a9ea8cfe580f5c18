package hushcount.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class NodeCommandTest {
    @Test
    void tooLittleMemoryIsRefusedByItsSize() {
        assertThatThrownBy(() -> NodeCommand.requireMemory(512L << 20)).hasMessageContainingAll("512 MiB", "4 GiB");
        assertThatCode(() -> NodeCommand.requireMemory(1L << 30)).doesNotThrowAnyException();
    }

    @Test
    void whatIsLoggedThroughTheJdkReachesTheNodesLog() {
        String name = NodeCommandTest.class.getName();
        ListAppender<ILoggingEvent> lines = new ListAppender<>();
        lines.start();
        Logger log = (Logger) LoggerFactory.getLogger(name);
        log.setAdditive(false);
        log.addAppender(lines);

        NodeCommand.adoptJdkLogs();
        System.getLogger(name).log(System.Logger.Level.WARNING, "held up");

        assertThat(lines.list).map(ILoggingEvent::getFormattedMessage).containsExactly("held up");
    }
}
