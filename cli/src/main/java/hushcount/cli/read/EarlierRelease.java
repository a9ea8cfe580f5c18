package hushcount.cli.read;

import java.net.http.HttpHeaders;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/** A read that names no time gets the newest release of its hourly or daily rollup, which its reader would take for the present. */
final class EarlierRelease {
    private EarlierRelease() {}

    static Optional<String> noteOn(HttpHeaders headers) {
        return headers.firstValue("Hushcount-Rollup")
                .flatMap(rollup ->
                        headers.firstValue("Hushcount-Latest").map(latest -> note(rollup, Instant.parse(latest))));
    }

    private static String note(String rollup, Instant latest) {
        Instant end = latest.truncatedTo(rollup.equals("daily") ? ChronoUnit.DAYS : ChronoUnit.HOURS)
                .minusSeconds(60);
        String reach =
                rollup.equals("daily") ? "the UTC day " + LocalDate.ofInstant(end, ZoneOffset.UTC) : end.toString();
        return "This answer ends with %s, the newest that the %s rollup of these fields has published. Other counts reach to %s."
                .formatted(reach, rollup, latest);
    }
}
