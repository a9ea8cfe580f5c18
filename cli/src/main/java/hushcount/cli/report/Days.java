package hushcount.cli.report;

import hushcount.cli.api.Times;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;

/** The local days of a report, and the latest release, which may lie within them. */
record Days(LocalDate first, LocalDate last, ZoneId zone, Instant latest) {
    boolean areOver() {
        return !lastMinute().isAfter(latest);
    }

    /** The last release that the report reads. */
    Instant end() {
        return areOver() ? lastMinute() : latest;
    }

    private Instant lastMinute() {
        return Times.through(last.toString(), zone);
    }
}
