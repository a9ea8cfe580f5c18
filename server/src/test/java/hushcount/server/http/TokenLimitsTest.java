package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import hushcount.server.identity.Grant;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.read.release.Exposure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On a clock of its own. */
class TokenLimitsTest {
    private static final Token ANALYST = Token.of("ada", Role.ANALYST, "a");
    private static final long SECOND = Duration.ofSeconds(1).toNanos();
    private static final long DAY = Duration.ofDays(1).toNanos();
    /** What the privacy audit measured: a played key's extra work, and the standard deviation of a loaded node's answers. */
    private static final double PLAYED_NANOS = 450;

    private static final double JITTER_NANOS = 1_680_000;

    private final AtomicLong now = new AtomicLong();
    private int nodes = 3;
    private int points = 100;
    private List<Integer> days = List.of(0);
    private final AskedByDay asked = new AskedByDay();
    private TokenLimits limits = startWith(asked);

    private TokenLimits startWith(AskedByDay sums) {
        return new TokenLimits(now::get, () -> nodes, new SplittableRandom(1), sums);
    }

    /**
     * The analyst asks every node for the same keys all day, as fast as she is let. Each answer's signal is the keys' extra work,
     * and its noise the jitter or the random wait. Her best guess is right with the probability Φ(z / 2), so z = 0.7 is 64%, and 95%
     * needs 3.3. Without limits, 100 keys reach that in 15,000 requests.
     */
    @ParameterizedTest
    @CsvSource({"100, 3", "10, 3", "100, 48", "1, 48"})
    void aWholeDayOfLookUpsDoesNotTellWhetherKeysWerePlayed(int keys, int nodes) {
        assertThat(separationAfterADay(keys, nodes)).isLessThan(0.7);
    }

    @ParameterizedTest
    @CsvSource({"400, 3", "1000, 3", "1000, 48", "16000, 3", "16000, 48"})
    void norDoesItForAsManyKeysAsTheCapsAllow(int keys, int nodes) {
        points = keys;

        assertThat(separationAfterADay(keys, nodes)).isLessThan(0.7);
    }

    @Test
    void underLargeCapsALabelsReportEveryMinuteIsNeverRefusedAndWaitsUnderASecond() {
        points = 16_000;
        Duration waited = Duration.ZERO;
        for (int minute = 0; minute < 1440; minute++, now.addAndGet(60 * SECOND)) {
            waited = waited.plus(lookUp(ANALYST, 2000));
            assertThat(lookUp(ANALYST, 1)).isZero();
        }
        assertThat(waited.dividedBy(1440)).isBetween(Duration.ofMillis(800), Duration.ofSeconds(1));
    }

    /** Without the sums by day, z would be 2.9 after 40 days. It tends to 0.75. */
    @ParameterizedTest
    @CsvSource({"100, 3, 40", "100, 48, 400", "16000, 3, 400"})
    void norDoesAskingAboutOneDayForAsLongAsItIsKept(int keys, int nodes, int retainedDays) {
        points = keys;

        assertThat(separationAfter(retainedDays, keys, nodes)).isLessThan(0.8);
    }

    @Test
    void aDayThatWasAskedAboutTooOftenSlowsOnlyTheLookUpsThatReadIt() {
        var _ = separationAfter(30, 100, 48);
        now.addAndGet(5 * DAY);

        days = List.of(1);
        assertThat(lookUp(ANALYST, 100)).isZero();
        days = List.of(1, 0);
        assertThat(lookUp(ANALYST, 100)).isGreaterThan(Duration.ofSeconds(1));
    }

    private Duration lookUp(Token token, int keys) {
        return limits.admitLookUp(token, new Exposure(Math.min(keys, points), days));
    }

    private double separationAfterADay(int keys, int nodes) {
        return separationAfter(1, keys, nodes);
    }

    private double separationAfter(int daysOfAsking, int keys, int nodes) {
        this.nodes = nodes;
        double information = 0;
        for (int day = 1; day <= daysOfAsking; day++) {
            information += informationUntil(day * DAY, keys);
        }
        return keys * PLAYED_NANOS * Math.sqrt(nodes * information);
    }

    private double informationUntil(long endNanos, int keys) {
        long prompt = 0;
        DoubleSummaryStatistics waits = new DoubleSummaryStatistics();
        double squares = 0;
        while (now.get() < endNanos) {
            try {
                double wait = lookUp(ANALYST, keys).toNanos();
                if (wait == 0) {
                    prompt++;
                } else {
                    waits.accept(wait);
                    squares += wait * wait;
                }
            } catch (TokenLimits.Exceeded limit) {
                now.addAndGet(600 * SECOND);
            }
        }

        double variance = squares / waits.getCount() - waits.getAverage() * waits.getAverage();
        // A shift of a gamma distribution of shape 4 has the Fisher information 2 / variance.
        return prompt / (JITTER_NANOS * JITTER_NANOS) + waits.getCount() * 2 / variance;
    }

    @Test
    void aDayOfOrdinaryUseIsNeverRefusedAndItsSingleLookUpsNeverWait() {
        for (int minute = 0; minute < 1440; minute++, now.addAndGet(60 * SECOND)) {
            // Two dashboards, with their rankings and charts.
            for (int keys : new int[] {12, 1, 1, 1, 1, 12, 1, 1, 1, 1}) {
                assertThat(lookUp(ANALYST, keys)).isZero();
            }
        }
        Token reports = Token.of("reports", Role.ANALYST, "b");
        Duration waited = Duration.ZERO;
        for (int second = 0; second < 86_400; second++, now.addAndGet(SECOND)) {
            limits.admitRead(reports);
            waited = waited.plus(lookUp(reports, 250_000));
        }
        assertThat(waited.dividedBy(86_400)).isBetween(Duration.ofMillis(190), Duration.ofMillis(210));
        assertThat(lookUp(reports, 1)).isZero();
    }

    @Test
    void aLookUpOfSevenDaysWaitsFarLongerThanThatOfOne() {
        Duration ofOneDay = waitsOfHourlyLookUps();
        days = List.of(1, 2, 3, 4, 5, 6, 7);
        assertThat(waitsOfHourlyLookUps())
                .as("the waits that hide a week's habit")
                .isGreaterThan(ofOneDay.multipliedBy(2));
    }

    /** Asking for each of the days alone would give √7 times one day's. */
    @ParameterizedTest
    @CsvSource({"1, 48", "100, 3", "16000, 3"})
    void readingAWeekAtOnceTellsNoMoreOfAHabitThanReadingItsDaysApart(int keys, int nodes) {
        points = keys;
        days = List.of(1, 2, 3, 4, 5, 6, 7);

        assertThat(days.size() * separationAfterADay(keys, nodes)).isLessThan(0.7 * Math.sqrt(days.size()));
    }

    @Test
    void aRestartGivesADayNoNewAllowance(@TempDir Path folder) {
        var _ = separationAfter(30, 100, 48);
        asked.saveTo(folder.resolve("look-ups"));

        limits = startWith(AskedByDay.readFrom(folder.resolve("look-ups")));

        assertThat(lookUp(ANALYST, 100)).isGreaterThan(Duration.ofSeconds(1));
        days = List.of(1);
        assertThat(lookUp(ANALYST, 100)).isZero();
    }

    private Duration waitsOfHourlyLookUps() {
        Duration waited = Duration.ZERO;
        for (int hour = 0; hour < 500; hour++, now.addAndGet(3600 * SECOND)) {
            waited = waited.plus(lookUp(ANALYST, 100));
        }
        return waited;
    }

    @Test
    void aRefusalSaysHowLongToWaitAndSparesOtherTokensAndOperators() {
        nodes = 1000;
        TokenLimits.Exceeded refusal = catchThrowableOfType(TokenLimits.Exceeded.class, () -> {
            for (int request = 0; request < 1000; request++) {
                lookUp(ANALYST, 100);
                assertThat(lookUp(Token.of("root", Role.OPERATOR, "c"), 100)).isZero();
            }
        });

        assertThat(lookUp(Token.of("bo", Role.ANALYST, "b"), 100)).isZero();
        now.addAndGet((refusal.retryAfterSeconds() - 1) * SECOND);
        assertThatThrownBy(() -> lookUp(ANALYST, 100)).isInstanceOf(TokenLimits.Exceeded.class);
        now.addAndGet(SECOND);
        assertThat(lookUp(ANALYST, 100)).isPositive();
    }

    @Test
    void aTokensOwnRateAllowsFiveSecondsOfReadsAtOnce() {
        Token slow = ANALYST.granted(Grant.USUAL.atRate(20));
        for (int reads : new int[] {100, 20, 20}) {
            for (int read = 0; read < reads; read++) {
                limits.admitRead(slow);
            }
            assertThatThrownBy(() -> limits.admitRead(slow)).hasMessageContaining("20 reads a second");
            now.addAndGet(SECOND);
        }
    }
}
