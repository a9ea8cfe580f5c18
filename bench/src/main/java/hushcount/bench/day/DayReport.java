package hushcount.bench.day;

import hushcount.bench.Figures;
import hushcount.bench.day.ClusterHour.Times;
import hushcount.bench.day.DayConductor.Conducted;
import hushcount.bench.day.DayProducer.Summary;
import hushcount.bench.fleet.Books;
import hushcount.bench.fleet.Reconciliation;
import hushcount.bench.fleet.RunFiles;
import hushcount.cli.api.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "report", description = "Merges a run's files into a table by hour, and checks the counts.")
final class DayReport implements Callable<Integer> {
    /** Costs are compared between the hours that end at 03:00 and at 23:00. */
    private static final int EARLY_HOUR = 2;

    private static final int LATE_HOUR = 22;

    @Parameters(description = "A folder with all machines' files, at any depth.")
    private Path folder = Path.of("");

    @Override
    public Integer call() throws IOException {
        return print(new RunFiles(folder), new Figures());
    }

    /** Adds to the figures, and returns the exit code. */
    static int print(RunFiles files, Figures figures) throws IOException {
        Conducted conducted = files.observer(Conducted.class);
        List<Summary> summaries = files.producers(Summary.class);
        RunFiles.requireOneRun(conducted.run(), summaries.stream().map(Summary::run));
        List<ClusterHour> hours = conducted.hours().stream()
                .sorted(Comparator.comparing(hour -> hour.times().minute()))
                .toList();
        System.out.println(table(hours, summaries));
        conducted.figures().forEachEntry(figures::put);
        figures.put(
                "most_minutes_behind",
                summaries.stream().mapToLong(Summary::mostMinutesBehind).max().orElseThrow());
        for (int day = 0; day < conducted.polled().size(); day++) {
            figures.put(
                    "day_" + (day + 1),
                    day(day, hours, summaries, conducted.polled().get(day)));
        }
        List<Books> books = summaries.stream().map(Summary::books).toList();
        Reconciliation reconciliation = new Reconciliation(
                DayLoad.span(conducted.days()), expectedFiles(summaries), books, conducted.published());
        reconciliation.note(
                books.stream()
                        .mapToLong(own -> own.verdicts().getOrDefault("late", 0L))
                        .sum(),
                "events turned late while they waited");
        reconciliation.note(conducted.finished() ? 0 : 1, "conductor stopped before the end");
        return reconciliation.print(figures);
    }

    /** A run that was resumed has a set of producers for each part. */
    private static int expectedFiles(List<Summary> summaries) {
        Map<Integer, Integer> byPart = new HashMap<>();
        summaries.forEach(summary -> byPart.put(summary.firstMinute(), summary.producers()));
        return byPart.values().stream().mapToInt(Integer::intValue).sum();
    }

    private static Figures day(int day, List<ClusterHour> hours, List<Summary> summaries, Poll.Answers polled) {
        HourlyVerdicts.Hour verdicts = IntStream.range(24 * day, 24 * day + 24)
                .mapToObj(hour -> verdicts(summaries, hour))
                .reduce(HourlyVerdicts.Hour.EMPTY, HourlyVerdicts.Hour::plus);
        UsefulShare useful = UsefulShare.of(
                polled, summaries.stream().map(own -> own.raw().get(day)).toList());
        Times early = hours.get(24 * day + EARLY_HOUR).times();
        Times late = hours.get(24 * day + LATE_HOUR).times();
        return new Figures()
                .put("counted_share", verdicts.countedShare())
                .put("longest_wait_s", verdicts.longestWaitMillis() / 1e3)
                .put("useful_share", useful.share())
                .put("useful_share_error", useful.error())
                .put("lag_23_over_03", (double) late.lagP50Millis() / early.lagP50Millis())
                .put("look_up_23_over_03", late.lookUpP50Millis() / early.lookUpP50Millis());
    }

    private static HourlyVerdicts.Hour verdicts(List<Summary> summaries, int hour) {
        return summaries.stream()
                .map(own -> own.hours().get(hour))
                .reduce(HourlyVerdicts.Hour.EMPTY, HourlyVerdicts.Hour::plus);
    }

    private static Table table(List<ClusterHour> hours, List<Summary> summaries) {
        Table table = new Table(List.of(
                "clock",
                "seconds",
                "counted %",
                "max wait ms",
                "lag p50 ms",
                "max lag ms",
                "look-up ms",
                "nodes",
                "key copies",
                "listeners MB",
                "counters MB",
                "least spare MB",
                "disk free MB",
                "least disk MB"));
        for (ClusterHour hour : hours) {
            Times times = hour.times();
            HourlyVerdicts.Hour verdicts = verdicts(summaries, (int)
                    Duration.between(DayLoad.MIDNIGHT, times.minute()).toHours());
            table.add(
                    times.minute(),
                    times.seconds(),
                    Math.round(100 * verdicts.countedShare()),
                    verdicts.longestWaitMillis(),
                    times.lagP50Millis(),
                    times.maxLagMillis(),
                    Math.round(times.lookUpP50Millis()),
                    hour.nodes(),
                    hour.keyCopies(),
                    hour.listenerMb(),
                    hour.counterMb(),
                    hour.leastSpareMb(),
                    hour.diskFreeMb(),
                    hour.leastDiskFreeMb());
        }
        return table;
    }
}
