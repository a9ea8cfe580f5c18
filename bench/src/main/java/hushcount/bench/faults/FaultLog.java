package hushcount.bench.faults;

import hushcount.bench.faults.history.History.Span;
import hushcount.bench.faults.history.History.Strike;
import hushcount.cli.api.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;

/** The faults that came from outside: lines of a time and a name, in order. Each is blamed for all until the next. */
final class FaultLog {

    private FaultLog() {}

    static List<Strike> read(Path file) throws IOException {
        List<Strike> entries = new ArrayList<>();
        long until = System.nanoTime();
        for (String line : Files.readAllLines(file).reversed()) {
            String[] timeAndName = line.strip().split("\\s+", 2);
            if (timeAndName.length == 2) {
                long from = System.nanoTime()
                        - Duration.between(parse(timeAndName[0], file), Instant.now())
                                .toNanos();
                entries.addFirst(new Strike(timeAndName[1], new Span(from, until)));
                until = from;
            }
        }
        return entries;
    }

    private static Instant parse(String time, Path file) {
        try {
            return Instant.parse(time);
        } catch (DateTimeParseException e) {
            throw new Failure(file + ": '" + time + "' is not a time such as 2026-03-05T14:00:58.5Z");
        }
    }
}
