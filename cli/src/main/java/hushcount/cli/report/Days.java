package hushcount.cli.report;

import hushcount.cli.api.Times;
import hushcount.privacy.Publishing;
import java.time.Duration;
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

    /** The same days, up to the latest release of a rollup that is published so. */
    Days asPublished(Publishing publishing) {
        long sinceRelease = (latest.getEpochSecond() / 60 + 1) % publishing.minutesPerRelease();
        return new Days(first, last, zone, latest.minus(Duration.ofMinutes(sinceRelease)));
    }

    private Instant lastMinute() {
        return Times.through(last.toString(), zone);
    }
}
