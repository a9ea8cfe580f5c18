package hushcount.simulation.machine;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes over the JVM's log for one run, and dates the living processes' lines by simulated time. */
public final class Log implements AutoCloseable {
    static final ThreadLocal<SimulatedProcess> PROCESS = new ThreadLocal<>();

    /** The client logs through the JDK, which would print to the terminal. */
    private static final java.util.logging.Logger CLIENT = java.util.logging.Logger.getLogger("hushcount");

    public record Line(
            Instant time,
            String thread,
            String text,
            @Nullable Throwable cause) {
        @Override
        public String toString() {
            return time + " [" + thread + "] " + text + (cause == null ? "" : ": " + cause);
        }
    }

    private final LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();

    public Log(Scheduler scheduler, Consumer<Line> reader) {
        var appender = new UnsynchronizedAppenderBase<ILoggingEvent>() {
            @Override
            protected void append(ILoggingEvent event) {
                SimulatedProcess process = PROCESS.get();
                if (process != null && !process.isDead()) {
                    reader.accept(new Line(
                            Instant.ofEpochMilli(scheduler.nowMillis()),
                            event.getThreadName(),
                            event.getFormattedMessage(),
                            event.getThrowableProxy() instanceof ThrowableProxy proxy ? proxy.getThrowable() : null));
                }
            }
        };
        CLIENT.setUseParentHandlers(false);
        context.reset();
        appender.setContext(context);
        appender.start();
        context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.INFO);
        context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
    }

    @Override
    public void close() {
        context.getLogger(Logger.ROOT_LOGGER_NAME).detachAndStopAllAppenders();
    }
}
