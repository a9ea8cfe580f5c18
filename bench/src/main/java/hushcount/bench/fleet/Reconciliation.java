package hushcount.bench.fleet;

import hushcount.bench.Figures;
import hushcount.bench.speed.CountCheck;
import hushcount.bench.speed.CountCheck.Reading;
import hushcount.cli.api.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Adds up the producers' books, and holds them against what was published. */
public final class Reconciliation {
    private final Span span;
    private final List<Books> books;
    private final Published published;
    private final List<String> problems = new ArrayList<>();
    private int values;
    private long countedWithoutVerdict;
    private double resolution = 1;

    public Reconciliation(Span span, int producers, List<Books> books, Published published) {
        this.span = span;
        this.books = books;
        this.published = published;
        note(producers - books.size(), "producers left no file, so no count can be checked");
        note(sum(Books::unanswered), "events got no verdict, and may have been counted");
        note(span.minutes() - published.headSums().length, "releases were not read");
        note(published.changed(), "published values changed");
        if (books.size() == producers) {
            checkCounts();
        }
    }

    /** A problem, unless the count is 0. */
    public void note(long count, String what) {
        if (count != 0) {
            problems.add(count + " " + what);
        }
    }

    private void checkCounts() {
        try {
            for (int minute = 0; minute < published.headSums().length; minute++) {
                judge(List.of(head(minute)));
            }
            for (int checkpoint = 0; checkpoint < published.checkpoints().size(); checkpoint++) {
                judge(keys(checkpoint));
            }
        } catch (Failure wrong) {
            problems.add(String.valueOf(wrong.getMessage()));
        }
    }

    private void judge(List<Reading> readings) {
        resolution = Math.min(resolution, CountCheck.judge(readings));
        values += readings.size();
        countedWithoutVerdict = Math.max(
                countedWithoutVerdict,
                readings.stream()
                        .filter(reading -> reading.doubtful() > 0)
                        .mapToLong(reading -> reading.published() - reading.acknowledged())
                        .sum());
    }

    private Reading head(int minute) {
        int from = span.firstIncludedIn(minute);
        return new Reading(
                "the sum of the sample's largest keys at " + span.minute(minute),
                sum(own -> Arrays.stream(own.acknowledged().headByMinute(), from, minute + 1)
                        .sum()),
                sum(own -> Arrays.stream(own.doubtful().headByMinute(), from, minute + 1)
                        .sum()),
                published.headSums()[minute],
                published.headStddevs()[minute]);
    }

    private List<Reading> keys(int checkpoint) {
        int minute = span.checkpoints().get(checkpoint);
        long[] read = published.checkpoints().get(checkpoint);
        return IntStream.range(0, read.length)
                .mapToObj(key -> new Reading(
                        "sampled key " + key + " at " + span.minute(minute),
                        sum(own -> own.acknowledged().checkpoints().get(checkpoint)[key]),
                        sum(own -> own.doubtful().checkpoints().get(checkpoint)[key]),
                        read[key],
                        published.checkpointStddevs().get(checkpoint)[key]))
                .toList();
    }

    private long sum(ToLongFunction<Books> figure) {
        return books.stream().mapToLong(figure).sum();
    }

    private long distinct(Function<Books, byte[]> sketch) {
        Distinct all = new Distinct();
        books.stream().map(sketch).forEach(all::merge);
        return all.estimate();
    }

    /** Prints the run's figures with these added, and returns the exit code. */
    public int print(Figures figures) {
        addTo(figures);
        figures.print();
        return problems.isEmpty() ? 0 : 1;
    }

    List<String> problems() {
        return problems;
    }

    void addTo(Figures figures) {
        Map<String, Long> verdicts = new TreeMap<>();
        books.forEach(own -> own.verdicts().forEach((verdict, count) -> verdicts.merge(verdict, count, Long::sum)));
        figures.put("producers", books.size())
                .put("verdicts", verdicts)
                .put("counted", sum(Books::counted))
                .put("listeners", distinct(Books::listeners))
                .put("distinct_keys", distinct(Books::keys))
                .put("releases", published.headSums().length)
                .put("values_checked", values)
                .put("least_share_detected", resolution)
                .put("values_reread", published.reread())
                .put("sampled_without_verdict_yet_counted", countedWithoutVerdict)
                .put("problems", problems);
    }
}
