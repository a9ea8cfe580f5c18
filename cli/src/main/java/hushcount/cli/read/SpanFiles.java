package hushcount.cli.read;

import hushcount.cli.api.StandardOutput;
import hushcount.server.settings.Durations;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a file for the last release of each span.
 *
 * @param since as {@code --since} gives it
 */
record SpanFiles(
        Download download,
        Path folder,
        int spanMinutes,
        @Nullable String since) implements ReleaseWalk.Sink {
    /** A release to write, and the start of its rows' change. */
    record Part(Instant release, @Nullable String since) {}

    @Override
    public void write(Instant release) throws IOException {
        Part part = partOf(release, spanMinutes, since, download::hasValuesAt).orElse(null);
        if (part == null) {
            System.err.println("The day was abandoned after " + release + ", too early for that span to get a file.");
        } else {
            StandardOutput.println(download.since(part.since).saveIn(folder, part.release));
        }
    }

    /**
     * On an abandoned day, an hourly rollup's last release may be earlier than the cluster's, and a daily one has none. A change
     * starts where it would if the span were whole, but within its day.
     */
    static Optional<Part> partOf(Instant last, int spanMinutes, @Nullable String since, Predicate<Instant> hasValues) {
        Instant midnight = last.truncatedTo(ChronoUnit.DAYS);
        Duration span = Duration.ofMinutes(spanMinutes);
        Instant start =
                midnight.plus(span.multipliedBy(Duration.between(midnight, last).dividedBy(span)));
        Instant end = start.plus(span);
        Optional<Instant> own = last.plusSeconds(60).equals(end)
                ? Optional.of(last)
                : Stream.of(last, last.truncatedTo(ChronoUnit.HOURS).minusSeconds(60))
                        .filter(minute -> !minute.isBefore(start) && hasValues.test(minute))
                        .findFirst();
        Duration length = since == null ? null : Durations.parse(since).orElse(null);
        if (length == null || length.toMinutes() < 1) {
            return own.map(release -> new Part(release, since));
        }
        Instant first = Collections.max(List.of(midnight, end.minus(length)));
        return own.filter(release -> !release.isBefore(first))
                .map(release ->
                        new Part(release, (Duration.between(first, release).toMinutes() + 1) + "m"));
    }
}
