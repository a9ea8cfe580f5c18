package hushcount.cli.read.postgres;

import hushcount.cli.api.Deadline;
import hushcount.cli.read.ReleaseWalk;
import hushcount.formats.Minutes;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Takes a step at the end of each hour and at the newest minute. So after an outage it catches up an hour at a time. */
final class TableSink implements ReleaseWalk.Sink {
    private static final Duration BETWEEN_REFRESHES = Duration.ofSeconds(5);

    /** Hears of each minute that this exporter has committed. */
    interface Report {
        void committed(Instant minute) throws IOException;
    }

    private final Tables tables;
    private final Report report;
    private @Nullable Instant pending;
    private @Nullable Integer published;
    private Deadline refresh = Deadline.after(Duration.ZERO);
    private boolean mayHaveWork = true;

    TableSink(Tables tables, Report report) {
        this.tables = tables;
        this.report = report;
    }

    @Override
    public void write(Instant minute) throws IOException {
        published = Minutes.of(minute.toEpochMilli());
        passUnpublished(minute);
    }

    @Override
    public void passUnpublished(Instant minute) throws IOException {
        pending = minute;
        if ((Minutes.of(minute.toEpochMilli()) + 1) % Tables.HOUR == 0) {
            commit(minute);
        }
    }

    @Override
    public void caughtUp() throws IOException {
        if (pending != null) {
            commit(pending);
        } else if (refresh.passed()) {
            tables.refreshCatalogue();
            postponeRefresh();
        } else if (mayHaveWork) {
            mayHaveWork = tables.tidy();
        }
    }

    private void commit(Instant minute) throws IOException {
        boolean isOwn = tables.advance(Minutes.of(minute.toEpochMilli()), published);
        pending = null;
        published = null;
        postponeRefresh();
        if (isOwn) {
            report.committed(minute);
        }
    }

    private void postponeRefresh() {
        refresh = Deadline.after(BETWEEN_REFRESHES);
        mayHaveWork = true;
    }
}
