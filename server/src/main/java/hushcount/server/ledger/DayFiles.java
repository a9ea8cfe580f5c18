package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.formats.Minutes;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.view.Day;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.stream.IntStream;

/** Whether this node has the catalogues and prices that events are judged with now. Without them, a leader can only say {@code retry}. */
final class DayFiles {
    /** Leaves the time to hand a shard over before a day's first events come. */
    private static final Duration AHEAD = Duration.ofMinutes(1);

    /** The files of a plan that was made late reach all nodes about this soon, and no lead should move for that. */
    private static final Duration USUAL_COPY = Duration.ofSeconds(1);

    private final Clock clock;
    private long hadNanos;
    private volatile boolean areHere;
    private volatile boolean areOverdue;

    DayFiles(Clock clock) {
        this.clock = clock;
        hadNanos = clock.nanoTime();
    }

    /** One thread must call this often. It may wait for the disk. */
    void look(View view, long nowMillis, LocalFiles files) {
        int today = Minutes.day(Minutes.of(nowMillis));
        areHere = IntStream.of(today, today + 1)
                .boxed()
                .flatMap(number -> view.schedule().day(number).stream())
                .filter(day -> takesEventsAt(day, nowMillis + AHEAD.toMillis()))
                .allMatch(day -> hasFilesOf(day, files));
        hadNanos = areHere ? clock.nanoTime() : hadNanos;
        areOverdue = !areHere && clock.nanoTime() - hadNanos > USUAL_COPY.toNanos();
    }

    /** Otherwise the node declines a lead. */
    boolean areHere() {
        return areHere;
    }

    /** Whether the node should give away the leads that it has. */
    boolean areOverdue() {
        return areOverdue;
    }

    private static boolean takesEventsAt(Day day, long millis) {
        return !day.closed()
                && millis + day.earliness().toMillis() >= Minutes.startMillis(Minutes.firstOf(day.number()));
    }

    private static boolean hasFilesOf(Day day, LocalFiles files) {
        String catalogue = day.plan().catalogue();
        return (catalogue == null || files.content(catalogue).isPresent())
                && files.pricesOf(day.plan().calibration()).isPresent();
    }
}
