package hushcount.cli.read;

import hushcount.formats.Minutes;
import java.io.IOException;
import java.time.Instant;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Passes on the last release of each span of so many minutes since midnight. On an abandoned day, that may be before its end. */
final class SpanEnds implements ReleaseWalk.Sink {
    private final int spanMinutes;
    private final Predicate<Instant> isLost;
    private final ReleaseWalk.Sink sink;
    private @Nullable Instant waiting;
    private long written;

    SpanEnds(int spanMinutes, Predicate<Instant> isLost, ReleaseWalk.Sink sink) {
        this.isLost = isLost;
        this.spanMinutes = spanMinutes;
        this.sink = sink;
    }

    @Override
    public void write(Instant minute) throws IOException {
        waiting = minute;
        if ((Minutes.of(minute.toEpochMilli()) + 1) % spanMinutes == 0) {
            flush();
        }
    }

    @Override
    public void passUnpublished(Instant minute) throws IOException {
        // It may have waited for hours, and a day is lost whole.
        if (waiting != null && isLost.test(waiting)) {
            System.err.println("The cluster has lost the release " + waiting + ", so its span gets no file.");
            waiting = null;
        }
        flush();
    }

    long written() {
        return written;
    }

    private void flush() throws IOException {
        if (waiting != null) {
            sink.write(waiting);
            written++;
            waiting = null;
        }
    }
}
