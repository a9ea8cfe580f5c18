package hushcount.cli.setup;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;

/**
 * Writes a node's log on a thread of its own, so that a hung disk or log collector stops no release. Lines are dropped while the queue is
 * full. The log of reads is an audit trail, so reads still wait for theirs.
 */
final class NodeLog implements AutoCloseable {
    static final String DESTINATION = "stderr";
    static final int QUEUED_LINES = 8192;

    private final AsyncAppender queue = new AsyncAppender();

    NodeLog(LoggerContext logging) {
        Logger root = logging.getLogger(Logger.ROOT_LOGGER_NAME);
        Appender<ILoggingEvent> destination = root.getAppender(DESTINATION);
        Logger reads = logging.getLogger("hushcount.server.http.ReadLog");
        reads.setAdditive(false);
        reads.addAppender(destination);

        queue.setContext(logging);
        queue.setQueueSize(QUEUED_LINES);
        queue.setNeverBlock(true);
        queue.addAppender(destination);
        queue.start();
        root.addAppender(queue);
        root.detachAppender(destination);
    }

    /** Waits up to a second for the queued lines. */
    @Override
    public void close() {
        queue.stop();
    }
}
