package hushcount.bench.faults.judge;

import static hushcount.bench.faults.judge.Findings.Promise.VERDICT_TOTALS;
import static hushcount.bench.faults.judge.Findings.Target.TOTALS_KEPT;

import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Exchange;
import hushcount.bench.faults.history.History.Span;
import hushcount.bench.faults.history.History.Status;
import hushcount.bench.faults.history.History.Totals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Holds each watched node's share of the verdict totals against the answers that it gave. */
public final class TotalsJudge {
    /** The documented two seconds, and one for the disk. */
    private static final long SAVED_AFTER_NANOS = Duration.ofSeconds(3).toNanos();

    /** A node may note an answer just after it has sent it. */
    private static final long NOTED_AFTER_NANOS = Duration.ofMillis(500).toNanos();

    /**
     * How many readings were held against an earlier one, and how many of those had a silence of their node in between.
     *
     * @param unexplained losses across a silence, when the checker does not know whether the disk outlived it
     */
    public record Comparisons(int all, int acrossSilence, List<String> unexplained) {}

    private record Request(Span span, Map<Status, Long> answers, boolean saved) {}

    private final History history;
    private final Findings findings;
    private final List<String> unexplained = new ArrayList<>();
    private int compared;
    private int acrossSilence;

    TotalsJudge(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
    }

    Comparisons judge() {
        history.totals.stream()
                .sorted(Comparator.comparingLong(totals -> totals.asked().fromNanos()))
                .collect(Collectors.groupingBy(Totals::source))
                .forEach(this::judgeNode);
        return new Comparisons(compared, acrossSilence, unexplained);
    }

    private void judgeNode(String source, List<Totals> readings) {
        List<Request> requests = history.exchanges.stream()
                .filter(exchange -> exchange.via().equals(source))
                .map(exchange -> new Request(exchange.span(), answers(exchange), isSaved(source, exchange.span())))
                .toList();
        Totals saved = null;
        for (Totals reading : readings) {
            judgeExcess(reading, requests);
            if (saved != null && saved.asked().toNanos() < reading.asked().fromNanos()) {
                judgeLoss(saved, reading, requests);
            }
            if (isSaved(source, reading.asked())) {
                saved = reading;
            }
        }
    }

    private static Map<Status, Long> answers(Exchange exchange) {
        Map<Status, Long> answers = new EnumMap<>(Status.class);
        exchange.results().forEach(result -> answers.merge(result.status(), 1L, Long::sum));
        return answers;
    }

    /** Whether the node ran on for so long that no crash may lose what it knew in this span. */
    private boolean isSaved(String source, Span span) {
        return history.ranThrough(source, new Span(span.fromNanos(), span.toNanos() + SAVED_AFTER_NANOS));
    }

    /** An answer that never arrived is recorded as a retry, and may have had any status. */
    private void judgeExcess(Totals reading, List<Request> requests) {
        Map<Status, Long> given = sum(requests.stream()
                .filter(request -> request.span().fromNanos() <= reading.asked().toNanos())
                .toList());
        long unknown = given.getOrDefault(Status.RETRY, 0L);
        long excess = reading.counts().entrySet().stream()
                .mapToLong(total -> total.getValue()
                        - (total.getKey() == Status.RETRY ? 0 : given.getOrDefault(total.getKey(), 0L)))
                .filter(more -> more > 0)
                .sum();
        if (excess > unknown) {
            findings.add(VERDICT_TOTALS, reading + " has more than its answers, which were " + given);
        }
    }

    private void judgeLoss(Totals saved, Totals reading, List<Request> requests) {
        Span between = new Span(saved.asked().fromNanos(), reading.asked().toNanos());
        if (history.diskFaults.stream().anyMatch(between::overlaps)) {
            return;
        }
        Map<Status, Long> least = sum(requests.stream()
                .filter(request -> request.saved()
                        && request.span().fromNanos() > saved.asked().toNanos()
                        && request.span().toNanos() + NOTED_AFTER_NANOS
                                < reading.asked().fromNanos())
                .toList());
        least.remove(Status.RETRY);
        saved.counts().forEach((status, count) -> least.merge(status, count, Long::sum));
        long lost = least.entrySet().stream()
                .mapToLong(total ->
                        Math.max(0, total.getValue() - reading.counts().getOrDefault(total.getKey(), 0L)))
                .sum();
        boolean silence = !history.ranThrough(reading.source(), between);
        compared++;
        acrossSilence += silence ? 1 : 0;
        if (lost > 0) {
            String how = "%s lost %d answers %s, %s: it has %s, and should have at least %s"
                    .formatted(
                            reading.source(),
                            lost,
                            silence ? "beyond the seconds before a silence" : "while it ran",
                            between,
                            reading.counts(),
                            least);
            if (silence && !history.knowsFaults) {
                unexplained.add(how);
            } else {
                findings.add(TOTALS_KEPT, how);
            }
        }
    }

    private static Map<Status, Long> sum(List<Request> requests) {
        Map<Status, Long> sum = new EnumMap<>(Status.class);
        requests.forEach(request -> request.answers().forEach((status, count) -> sum.merge(status, count, Long::sum)));
        return sum;
    }
}
