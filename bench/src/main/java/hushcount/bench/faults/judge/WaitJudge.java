package hushcount.bench.faults.judge;

import static hushcount.bench.faults.judge.Findings.Promise.DOCUMENTED_ANSWERS;
import static hushcount.bench.faults.judge.Findings.Target.RETRY_IN_TIME;
import static hushcount.bench.faults.judge.Findings.Target.SERVICE_IN_TIME;

import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Exchange;
import hushcount.bench.faults.history.History.Result;
import hushcount.bench.faults.history.History.Span;
import hushcount.bench.faults.history.History.Status;
import hushcount.bench.faults.history.History.Strike;
import hushcount.bench.faults.load.Senders;
import java.time.Duration;

/** Judges how long clients waited. Outside a mild fault, a wait counts only if probes show that whoever owed the answer ran all through it. */
public final class WaitJudge {
    private static final Duration RETRY_AFTER = Duration.ofSeconds(8);

    /** For the Java client, whose deadline is a least time too. A node has none. */
    private static final Duration SLACK = Duration.ofSeconds(2);

    /** The requests over HTTP that a running node held for nearly its limit or more, and the longest that any was held. */
    public record Waits(int nearTheLimit, double longestSeconds) {}

    private WaitJudge() {}

    static Waits judge(History history, Findings findings) {
        for (Strike fault : history.mildFaults) {
            Impact impact = Impact.of(history, fault.span());
            if (!impact.isAsPromised()) {
                findings.add(SERVICE_IN_TIME, "%s %s: %s".formatted(fault.name(), fault.span(), impact));
            }
        }
        int nearTheLimit = 0;
        Duration longest = Duration.ZERO;
        for (Exchange exchange : history.exchanges) {
            Span span = exchange.span();
            Duration wait = Duration.ofNanos(span.toNanos() - span.fromNanos());
            boolean byClient = exchange.via().equals(History.JAVA_CLIENT);
            Duration limit = byClient ? Senders.PATIENCE : RETRY_AFTER;
            if (byClient && wait.compareTo(limit.minus(SLACK)) < 0 && hasRetry(exchange)) {
                findings.add(DOCUMENTED_ANSWERS, "RETRY before the deadline: " + describe(exchange, wait));
            }
            if (history.ranThrough(exchange.via(), span)) {
                if (wait.compareTo(byClient ? limit.plus(SLACK) : limit) > 0) {
                    findings.add(RETRY_IN_TIME, "no verdict and no retry: " + describe(exchange, wait));
                }
                if (!byClient) {
                    nearTheLimit += wait.compareTo(limit.minus(SLACK)) > 0 ? 1 : 0;
                    longest = wait.compareTo(longest) > 0 ? wait : longest;
                }
            }
        }
        return new Waits(nearTheLimit, longest.toMillis() / 1e3);
    }

    private static boolean hasRetry(Exchange exchange) {
        return exchange.results().stream().map(Result::status).anyMatch(Status.RETRY::equals);
    }

    private static String describe(Exchange exchange, Duration wait) {
        return "%s held %d events for %d ms, %s"
                .formatted(exchange.via(), exchange.plays().size(), wait.toMillis(), exchange.span());
    }
}
