package hushcount.bench.faults.judge;

import static hushcount.bench.faults.history.History.Status.COUNTED;
import static hushcount.bench.faults.history.History.Status.RETRY;
import static hushcount.bench.faults.judge.Findings.Promise.DOCUMENTED_ANSWERS;
import static hushcount.bench.faults.judge.Findings.Promise.VERDICT_TOTALS;
import static hushcount.bench.faults.judge.Findings.Target.RETRY_IN_TIME;
import static hushcount.bench.faults.judge.Findings.Target.SERVICE_IN_TIME;
import static hushcount.bench.faults.judge.Findings.Target.TOTALS_KEPT;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Exchange;
import hushcount.bench.faults.history.History.Moment;
import hushcount.bench.faults.history.History.Play;
import hushcount.bench.faults.history.History.Result;
import hushcount.bench.faults.history.History.Span;
import hushcount.bench.faults.history.History.Status;
import hushcount.bench.faults.history.History.Strike;
import hushcount.bench.faults.history.History.Totals;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Judges the waits and verdict totals of a node that runs for 30 seconds, is silent for 10, and runs again. */
class WatchedNodeTest {
    private static final String NODE = "n1";
    private static final long SECOND = 1_000_000_000;

    private final History history = new History();
    private final Findings findings = new Findings();

    WatchedNodeTest() {
        history.sawRunning(NODE, seconds(0, 30));
        history.sawRunning(NODE, seconds(40, 100));
        history.sawRunning(History.JAVA_CLIENT, seconds(0, 100));
    }

    @ParameterizedTest
    @CsvSource({"5, 13, false", "5, 14, true", "5, 17, true", "25, 37, false", "35, 47, false"})
    void aRunningNodeMustSayRetryInTime(int from, int to, boolean missed) {
        send(NODE, seconds(from, to), RETRY);

        WaitJudge.judge(history, findings);

        assertThat(findings.misses().containsKey(RETRY_IN_TIME)).isEqualTo(missed);
        assertThat(findings.passes(false)).isEqualTo(!missed);
    }

    @ParameterizedTest
    @CsvSource({"3, true, false", "12, false, false", "15, false, true"})
    void theClientSaysRetryAtItsDeadline(int wait, boolean tooSoon, boolean missed) {
        send(History.JAVA_CLIENT, seconds(0, wait), RETRY);

        WaitJudge.judge(history, findings);

        assertThat(findings.counts().containsKey(DOCUMENTED_ANSWERS)).isEqualTo(tooSoon);
        assertThat(findings.misses().containsKey(RETRY_IN_TIME)).isEqualTo(missed);
        assertThat(findings.passes(false)).isEqualTo(!missed && !tooSoon);
    }

    /** The batch was sent a second before the kill, and the minute ended a second after it. */
    @ParameterizedTest
    @CsvSource({"33, 36, 50, false", "34, 36, 50, true", "33, 37, 50, true", "33, 36, 35, true"})
    void oneLostNodeCostsOnlySeconds(int acknowledged, int released, int failedRead, boolean missed) {
        history.mildFaults.add(new Strike("KILL", seconds(30, 40)));
        send(History.JAVA_CLIENT, seconds(29, acknowledged), COUNTED);
        history.releaseWaits.put(0, seconds(31, released));
        history.unmendedReads.add(seconds(failedRead, failedRead));

        WaitJudge.judge(history, findings);

        assertThat(findings.misses().containsKey(SERVICE_IN_TIME)).isEqualTo(missed);
        assertThat(findings.passes(false)).isEqualTo(!missed);
        assertThat(findings.passes(true)).isTrue();
    }

    @Test
    void aMildFaultIsNotBlamedForAnothersWaits() {
        history.mildFaults.add(new Strike("KILL", seconds(30, 40)));
        send(History.JAVA_CLIENT, seconds(41, 50), COUNTED);
        history.releaseWaits.put(0, seconds(41, 50));

        WaitJudge.judge(history, findings);

        assertThat(findings.passes(false)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"30, false", "27, false", "26, true", "0, true"})
    void aCrashLosesOnlyItsLastSeconds(int kept, boolean missed) {
        history.knowsFaults = true;

        judgeAfterSilence(kept);

        assertThat(findings.misses().containsKey(TOTALS_KEPT)).isEqualTo(missed);
        assertThat(findings.passes(false)).isEqualTo(!missed);
        assertThat(findings.counts()).isEmpty();
    }

    @Test
    void aLostDiskLosesItsShare() {
        history.knowsFaults = true;
        history.diskFaults.add(seconds(30, 35));

        assertThat(judgeAfterSilence(0).unexplained()).isEmpty();
        assertThat(findings.examples()).isEmpty();
    }

    @Test
    void withFaultsFromOutsideALossAfterASilenceIsOnlyListed() {
        assertThat(judgeAfterSilence(0).unexplained()).hasSize(1);
        assertThat(findings.examples()).isEmpty();
    }

    @Test
    void aNodeThatRunsLosesNothing() {
        countEverySecond(20);
        read(10, 10);
        read(21, 19);

        new TotalsJudge(history, findings).judge();

        assertThat(findings.misses()).containsOnlyKeys(TOTALS_KEPT);
    }

    @ParameterizedTest
    @CsvSource({"6, false", "7, true"})
    void totalsHoldAtMostTheAnswersGivenAndThoseLost(int total, boolean broken) {
        countEverySecond(5);
        send(NODE, seconds(6, 6), RETRY);
        read(10, total);

        new TotalsJudge(history, findings).judge();

        assertThat(findings.counts().containsKey(VERDICT_TOTALS)).isEqualTo(broken);
    }

    private TotalsJudge.Comparisons judgeAfterSilence(int kept) {
        countEverySecond(30);
        read(10, 10);
        read(29, 29);
        read(45, kept);
        return new TotalsJudge(history, findings).judge();
    }

    private void countEverySecond(int last) {
        for (int second = 1; second <= last; second++) {
            send(NODE, seconds(second, second), COUNTED);
        }
    }

    private void send(String via, Span span, Status status) {
        history.exchanges.add(new Exchange(
                via,
                new Moment(span.fromNanos(), 0, 0, 0),
                new Moment(span.toNanos(), 0, 0, 0),
                List.of(new Play(0, 0, 0, 0, true)),
                List.of(new Result(status, 0))));
    }

    private void read(int second, long counted) {
        history.totals.add(new Totals(NODE, seconds(second, second), Map.of(COUNTED, counted)));
    }

    private static Span seconds(int from, int to) {
        return new Span(from * SECOND, to * SECOND);
    }
}
