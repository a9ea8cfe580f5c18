package hushcount.bench.fleet;

import hushcount.bench.Figures;
import hushcount.bench.fleet.DayConductor.Conducted;
import hushcount.bench.fleet.DayConductor.Hour;
import hushcount.bench.fleet.DayProducer.Summary;
import hushcount.cli.api.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "report", description = "Merges a day's files into a table by hour, and checks the counts.")
final class DayReport implements Callable<Integer> {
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
        System.out.println(table(conducted.hours()));
        conducted.figures().forEachEntry(figures::put);
        figures.put(
                "most_minutes_behind",
                summaries.stream().mapToLong(Summary::mostMinutesBehind).max().orElseThrow());
        List<Books> books = summaries.stream().map(Summary::books).toList();
        Reconciliation reconciliation =
                new Reconciliation(DayLoad.SPAN, summaries.getFirst().producers(), books, conducted.published());
        reconciliation.note(conducted.finished() ? 0 : 1, "conductor stopped before the end");
        return reconciliation.print(figures);
    }

    private static Table table(List<Hour> hours) {
        Table table = new Table(List.of(
                "clock",
                "seconds",
                "lag p50 ms",
                "max lag ms",
                "nodes",
                "key copies",
                "listeners MB",
                "counters MB",
                "disk free MB"));
        for (Hour hour : hours) {
            table.add(
                    hour.minute(),
                    hour.seconds(),
                    hour.lagP50Millis(),
                    hour.maxLagMillis(),
                    hour.nodes(),
                    hour.keyCopies(),
                    hour.listenerMb(),
                    hour.counterMb(),
                    hour.diskFreeMb());
        }
        return table;
    }
}
