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

    /** The same days, up to the latest release of a rollup that is published so, unless they end between its releases. */
    Days asPublished(Publishing publishing) {
        return sinceRelease(lastMinute(), publishing).isZero()
                ? new Days(first, last, zone, latest.minus(sinceRelease(latest, publishing)))
                : this;
    }

    private static Duration sinceRelease(Instant minute, Publishing publishing) {
        return Duration.ofMinutes((minute.getEpochSecond() / 60 + 1) % publishing.minutesPerRelease());
    }

    private Instant lastMinute() {
        return Times.through(last.toString(), zone);
    }
}
