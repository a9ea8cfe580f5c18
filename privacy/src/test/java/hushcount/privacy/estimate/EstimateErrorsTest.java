package hushcount.privacy.estimate;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Interval;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.estimate.SimulatedDay.Hours;
import hushcount.privacy.estimate.SimulatedDay.Reading;
import hushcount.privacy.estimate.SimulatedDay.Track;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An estimate that is far off should be flagged. The days and their noise are seeded. */
class EstimateErrorsTest {
    private static final Calibration CALIBRATION = Calibration.of(Parameters.DEFAULT);
    private static final String UNFLAGGED = "an estimate that is not flagged";
    private static final int LAST = MINUTES - 1;

    /** These draws are not held out. journal/span-estimator.md has the figures of fresh ones. */
    private static final int FIRST_DRAW = 100;

    private static final int DRAWS = 12;
    private static final int SAMPLE = 1000;

    /** A key with ten times this share of the events may have reached the cap on one key with most listeners. */
    private static final double BELOW_KEY_CAP = 0.005;

    @Test
    void aSmallHeavyAudiencesEstimateIsCloseOrFlagged() {
        assertCloseOrFlagged(new SimulatedDay(CALIBRATION, 2016, 1000, 1000).playedOnly(0, 24, 0.05, LAST));
    }

    @Test
    void aSmallAudiencesIntervalHoldsHoweverMuchItPlays() {
        Reading key = new SimulatedDay(CALIBRATION, 8000, 1000, 1000).playedOnly(0, 24, 0.05, LAST);
        if (!key.estimate().saturated()) {
            assertThat(key.estimate().high()).as(UNFLAGGED).isGreaterThanOrEqualTo(key.raw());
        }
    }

    @Test
    void aNightKeysEstimateIsCloseOrFlaggedAtTheDaysEnd() {
        assertCloseOrFlagged(new SimulatedDay(CALIBRATION, 3240, 1e7).playedOnly(0, 3, 0.01, LAST));
    }

    @Test
    void anEstimateStandsStillWhileItsKeyIsNotPlayed() {
        Track key = new SimulatedDay(CALIBRATION, 92, 2e6).playedOnly(0, 12, 0.01);
        long[] afternoon = IntStream.range(720, MINUTES)
                .mapToLong(minute -> key.at(minute).estimate().value())
                .toArray();
        long largest = IntStream.range(1, afternoon.length)
                .mapToLong(minute -> Math.abs(afternoon[minute] - afternoon[minute - 1]))
                .max()
                .orElseThrow();
        double noise = IntStream.range(720, 900)
                .mapToDouble(minute -> CALIBRATION.stddev(0, minute))
                .max()
                .orElseThrow();
        assertThat((double) largest).as("a minute's step").isLessThan(10 * noise);
    }

    @ParameterizedTest
    @CsvSource({
        "2016, 1000, false",
        "2016, 4000, false",
        "400, 15000, false",
        "92, 15000, true",
        "400, 90000, true",
        "2016, 90000, true",
        "2016, 2e6, true"
    })
    void whatIsShownIsCloseAndWithinItsInterval(int events, double listeners, boolean mostlyShown) {
        List<SimulatedDay> days = days(draw -> new SimulatedDay(CALIBRATION, events, listeners, SAMPLE, draw, 0, 0));
        for (double share : new double[] {BELOW_KEY_CAP, 0.05}) {
            assertHold("a steady key", read(days, day -> totals(day.playedOnly(0, 24, share))));
            assertHold("its hours", read(days, day -> hours(day.playedOnly(0, 24, share))));
            assertHold("a night key", read(days, day -> totals(day.playedOnly(0, 3, share))));
            assertHold("its change since 00:20", read(days, day -> changes(day.playedOnly(0, 3, share), 20)));
            assertHold("a key that stops at noon", read(days, day -> totals(day.playedOnly(0, 12, share))));
            assertHold("an evening key", read(days, day -> totals(day.playedOnly(18, 24, share))));
        }
        if (mostlyShown) {
            assertMostlyShown(read(days, day -> totals(day.playedOnly(0, 24, BELOW_KEY_CAP))));
        }
    }

    @Test
    void aKeyWithATwentiethOfTheEventsIsMostlyShown() {
        List<SimulatedDay> days = days(draw -> new SimulatedDay(CALIBRATION, 92, 2e6, SAMPLE, draw, 0, 0));
        assertMostlyShown(read(days, day -> totals(day.playedOnly(0, 24, 0.05))));
    }

    @Test
    void manyBotsDoNotInflateTheOtherKeys() {
        assertCloseOrFlagged(botDay(40, 30_000).playedOnly(0, 24, 0.01, LAST));
    }

    @ParameterizedTest
    @CsvSource({"100, 300, true", "100, 1000, true", "40, 1000, true", "200, 2000, false", "100, 5000, false"})
    void someBotsLeaveTheOtherKeysInTheirIntervals(int botsIn4000, int loops, boolean mostlyShown) {
        List<SimulatedDay> days = days(draw -> new SimulatedDay(CALIBRATION, 92, 2e6, 4000, draw, botsIn4000, loops));
        List<Reading> totals = read(days, day -> totals(day.playedOnly(0, 24, 0.01)));
        assertHold("another key", totals);
        assertHold("its hours", read(days, day -> hours(day.playedOnly(0, 24, 0.01))));
        if (mostlyShown) {
            assertMostlyShown(totals);
        }
    }

    @Test
    void someBotsLeaveTheOtherKeysEstimatesWithinAQuarter() {
        Reading key = botDay(200, 1000).playedOnly(0, 24, 0.01, LAST);
        if (!key.estimate().withheld()) {
            assertThat(key.estimate().value()).as(UNFLAGGED).isCloseTo(key.raw(), withinPercentage(25));
        }
    }

    /** Fixed caps count no activity, nor is it counted by region, so nothing tells bots there from heavy listeners. */
    @ParameterizedTest
    @CsvSource({"100, 300", "100, 1000", "40, 1000"})
    void someBotsLeaveTheOtherKeysInTheirIntervalsWhereActivityDoesNotShowThem(int botsIn4000, int loops) {
        Calibration fixed = Calibration.of(Parameters.DEFAULT.withCaps(Caps.DEFAULT.fixed()));
        List<Reading> underFixedCaps = read(
                days(draw -> new SimulatedDay(fixed, 92, 2e6, 4000, draw, botsIn4000, loops)),
                day -> totals(day.playedOnly(0, 24, 0.01)));
        assertHold("another key", underFixedCaps);
        assertMostlyShown(underFixedCaps);
        List<Reading> inTheirRegion = read(
                days(draw -> new SimulatedDay(CALIBRATION, 92, 1e5, 4000, draw, botsIn4000, loops)
                        .asRegionBeside(new SimulatedDay(CALIBRATION, 92, 2e6, SAMPLE, draw, 0, 0))),
                day -> totals(day.playedOnly(0, 24, BELOW_KEY_CAP)));
        assertHold("another key of their region", inTheirRegion);
        assertMostlyShown(inTheirRegion);
    }

    @ParameterizedTest
    @CsvSource({"100, 8000", "40, 30000"})
    void aLoopedKeyIsFlaggedAllDayWhereBotsMakeMostOfTheEvents(int botsIn4000, int loops) {
        totals(botDay(botsIn4000, loops).looped()).forEach(EstimateErrorsTest::assertCloseOrFlagged);
    }

    @Test
    void aKeyThatManyBotsLoopIsFlagged() {
        assertCloseOrFlagged(botDay(40, 30_000).looped().at(LAST));
    }

    /** The sample's one bot stands for 500. */
    @Test
    void aKeyThatAFewBotsLoopIsFlagged() {
        assertCloseOrFlagged(botDay(1, 5000).looped().at(LAST));
    }

    @Test
    void unplayedKeysDoNotBringBackAGuess() {
        for (int draw = FIRST_DRAW; draw < FIRST_DRAW + DRAWS; draw++) {
            SimulatedDay day = new SimulatedDay(CALIBRATION, 2016, 90_000, SAMPLE, draw, 0, 0);
            Track night = day.playedOnly(0, 1, 0.002);
            List<Track> unplayed = day.unplayed(100);
            minutes().filter(minute -> night.at(minute).estimate().withheld()).forEach(minute -> {
                Reading alone = night.at(minute);
                Estimate sum = withUnplayed(alone, unplayed, minute).estimate();
                if (!sum.withheld()) {
                    assertThat(sum.value() - 3 * Math.sqrt(sum.variance()))
                            .as("%s: %d for %d at %d", UNFLAGGED, sum.value(), alone.raw(), minute)
                            .isLessThanOrEqualTo(2.0 * (double) alone.raw());
                }
            });
        }
    }

    @Test
    void unplayedKeysDoNotSpoilASoundEstimate() {
        List<SimulatedDay> days = days(draw -> new SimulatedDay(CALIBRATION, 2016, 90_000, SAMPLE, draw, 0, 0));
        List<Reading> sums = read(days, day -> {
            Track steady = day.playedOnly(0, 24, 0.002);
            List<Track> unplayed = day.unplayed(500);
            return minutes()
                    .filter(minute ->
                            minute % 5 == 0 && !steady.at(minute).estimate().withheld())
                    .mapToObj(minute -> withUnplayed(steady.at(minute), unplayed, minute));
        });
        assertHold("a sum", sums);
        assertThat(sums).filteredOn(sum -> sum.estimate().withheld()).hasSizeLessThan(sums.size() / 10);
    }

    @Test
    void aSumOfKeysThatAreNoGuessesIsNoneEvenIfTheyCancel() {
        SimulatedDay day = new SimulatedDay(CALIBRATION, 92, 2e6);
        List<Estimate> unplayed =
                day.unplayed(100).stream().map(key -> key.at(LAST).estimate()).toList();
        assertThat(unplayed).noneMatch(Estimate::withheld);
        assertThat(unplayed.stream().flatMap(one -> unplayed.stream().map(one::plus)))
                .noneMatch(Estimate::withheld);
    }

    @ParameterizedTest
    @CsvSource({
        "50, 30000, 0.09, true, false",
        "50, 30000, 0.3, true, false",
        "50, 2e6, 0.02, true, true",
        "50, 2e6, 0.09, true, true",
        "200, 2e6, 0.02, true, true",
        "200, 2e6, 0.09, true, false",
        "50, 2e6, 0.09, false, true",
        "200, 2e6, 0.09, false, false"
    })
    void aHitThatOrdinaryListenersRepeatStaysInItsInterval(
            int events, double listeners, double share, boolean selfSet, boolean mostlyShown) {
        Calibration calibration =
                selfSet ? CALIBRATION : Calibration.of(Parameters.DEFAULT.withCaps(Caps.DEFAULT.fixed()));
        List<SimulatedDay> days =
                days(draw -> new SimulatedDay(calibration, events, listeners, SAMPLE, draw, 0, 0, share));
        List<Reading> totals = read(days, day -> totals(day.looped()));
        assertHold("the hit", totals);
        assertHold(
                "the hit at the day's end",
                read(days, day -> Stream.of(day.looped().at(LAST))));
        assertHold("its hours", read(days, day -> hours(day.looped())));
        assertHold("its change since 00:20", read(days, day -> changes(day.looped(), 20)));
        if (mostlyShown) {
            assertMostlyShown(totals);
        }
    }

    @ParameterizedTest
    @CsvSource({"92, 0", "92, 6", "92, 12", "92, 22", "400, 3", "400, 6", "400, 12", "2016, 12"})
    void aKeyOfOneHourStaysInItsInterval(int events, int hour) {
        List<SimulatedDay> days = days(draw -> new SimulatedDay(CALIBRATION, events, 2e6, SAMPLE, draw, 0, 0));
        List<Reading> totals =
                read(days, day -> totals(day.playedOnly(hour, hour + 1, 0.003)).filter(key -> key.raw() > 0));
        assertHold("its total", totals);
        assertMostlyShown(totals);
        assertHold("its change since 00:20", read(days, day -> changes(day.playedOnly(hour, hour + 1, 0.003), 20)));
    }

    @ParameterizedTest
    @CsvSource({"2016, 3", "2016, 4", "3240, 6"})
    void aKeyOfOneHourStaysInItsIntervalWhereNearlyAllIsRefused(int events, int hour) {
        List<SimulatedDay> days = days(draw -> new SimulatedDay(CALIBRATION, events, 2e6, SAMPLE, draw, 0, 0));
        assertHold("its total", read(days, day -> totals(day.playedOnly(hour, hour + 1, 0.003))));
    }

    @ParameterizedTest
    @CsvSource({"220, 1e5", "600, 1e6"})
    void timedKeysStayInTheirIntervalsOnADayThatBeganLate(int events, double listeners) {
        List<SimulatedDay> days = days(draw -> SimulatedDay.beginningAt(780, CALIBRATION, events, listeners, draw));
        List<Reading> evening = read(days, day -> totals(day.playedOnly(21, 24, 0.003), 780));
        assertHold("an evening key", evening);
        assertMostlyShown(evening.stream().filter(key -> key.raw() > 0).toList());
        assertHold("a key of the first hour", read(days, day -> totals(day.playedOnly(13, 14, 0.003), 780)));
        assertMostlyShown(read(days, day -> totals(day.playedOnly(0, 24, 0.003), 780)));
    }

    @ParameterizedTest
    @CsvSource({"220, 1e5, true", "600, 1e6, false"})
    void timedKeysStayInTheirIntervalsWhereTheFirstListenersComeHoursIntoTheDay(
            int events, double listeners, boolean mostlyShown) {
        List<SimulatedDay> days = days(draw -> SimulatedDay.beginningAt(780, CALIBRATION, events, listeners, draw));
        assertHold("an evening key", read(days, day -> totals(day.playedOnly(21, 24, 0.003))));
        assertHold("a key of the first hour", read(days, day -> totals(day.playedOnly(13, 14, 0.003))));
        assertHold(
                "an afternoon key's change since 13:20",
                read(days, day -> changes(day.playedOnly(15, 16, 0.003), 800)));
        if (mostlyShown) {
            assertMostlyShown(read(days, day -> totals(day.playedOnly(0, 24, 0.003), 780)));
        }
    }

    @Test
    void theChangeOfAKeyOfTheFirstListenersStaysInItsInterval() {
        List<SimulatedDay> days = days(draw -> SimulatedDay.beginningAt(1150, CALIBRATION, 600, 1e6, draw));
        List<Reading> changes = read(days, day -> changes(day.playedOnly(19, 20, 0.003), 1170));
        assertHold("its change since 19:30", changes);
        assertMostlyShown(changes);
    }

    /** The ratio rises steeply in their first hours. */
    @ParameterizedTest
    @CsvSource({"11, 11", "7, 9"})
    void aKeyOfOneHourStaysInItsIntervalSoonAfterHeavyListenersCame(int firstHour, int hour) {
        List<SimulatedDay> days = days(draw -> SimulatedDay.beginningAt(60 * firstHour, CALIBRATION, 2016, 1e6, draw));
        assertInside("its total", read(days, day -> totals(day.playedOnly(hour, hour + 1, 0.003))));
    }

    @Test
    void aTimedKeyOfHeavyListenersWhoCameLateIsCloseOrFlagged() {
        List<SimulatedDay> days = days(draw -> SimulatedDay.beginningAt(1150, CALIBRATION, 2016, 1e6, draw));
        assertHold("its total", read(days, day -> totals(day.playedOnly(21, 22, 0.003))));
    }

    @ParameterizedTest
    @CsvSource({"220, 4, true", "600, 4, true", "600, 8, false"})
    void timedKeysStayInTheirIntervalsWhereTheListenersStopEarly(int events, int hours, boolean mostlyShown) {
        List<SimulatedDay> days = days(draw -> SimulatedDay.endingAt(60 * hours, CALIBRATION, events, 1e6, draw));
        for (int hour : List.of(0, hours - 1)) {
            assertHold("a key of hour " + hour, read(days, day -> totals(day.playedOnly(hour, hour + 1, 0.003))));
            assertHold("its change since 00:20", read(days, day -> changes(day.playedOnly(hour, hour + 1, 0.003), 20)));
        }
        if (mostlyShown) {
            assertMostlyShown(read(days, day -> totals(day.playedOnly(0, 24, 0.003))));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "220, 13, 21, true",
        "600, 13, 21, false",
        "220, 13, 18, true",
        "220, 15, 20, true",
        "220, 15, 17, true",
        "220, 0, 2, true"
    })
    void soTheyDoWhereListenersPlayOnlyForSomeHours(int events, int from, int until, boolean mostlyShown) {
        List<SimulatedDay> days =
                days(draw -> SimulatedDay.playedBetween(60 * from, 60 * until, CALIBRATION, events, 1e6, draw));
        for (int hour : List.of(from, until - 1)) {
            assertHold("a key of hour " + hour, read(days, day -> totals(day.playedOnly(hour, hour + 1, 0.003))));
        }
        if (mostlyShown) {
            List<Reading> steady = read(days, day -> totals(day.playedOnly(0, 24, 0.003)));
            int sinceTheyCame = steady.size() * (24 - from) / 24;
            assertThat(shown(steady)).hasSizeGreaterThan(sinceTheyCame * 4 / 5);
        }
    }

    /** Next to nothing is refused, so whatever ratio is in use comes from the tallies' noise. */
    @ParameterizedTest
    @CsvSource({"10, 1e6, 19", "92, 5e4, 13"})
    void aLargeKeysIntervalReachesDownToWhatTheTalliesProve(int events, double listeners, int firstHour) {
        List<SimulatedDay> days =
                days(draw -> SimulatedDay.beginningAt(60 * firstHour, CALIBRATION, events, listeners, draw));
        assertHold("its total", read(days, day -> totals(day.playedOnly(firstHour, firstHour + 1, 0.05))));
    }

    @Test
    void aKeyOfTheLastHourStaysInItsIntervalWhereRefusalsHaveJustBegun() {
        List<SimulatedDay> days = days(draw -> SimulatedDay.beginningAt(780, CALIBRATION, 92, 1e6, draw));
        List<Reading> totals = read(days, day -> totals(day.playedOnly(23, 24, 0.05), 1380));
        assertHold("its total", totals);
        assertMostlyShown(totals);
    }

    @Test
    void aKeyIsNotWithheldForMoreLossesThanItsWholeGroupCanHave() {
        List<SimulatedDay> days = days(draw -> SimulatedDay.beginningAt(780, CALIBRATION, 600, 1e6, draw));
        List<Reading> totals = read(days, day -> totals(day.playedOnly(13, 14, 1), 780));
        assertHold("its total", totals);
        assertThat(shown(totals)).hasSizeGreaterThan(totals.size() * 2 / 3);
    }

    @Test
    void theOnlyKeyOfALightRegionThatCameLateStaysInItsIntervalBesideAHeavyOne() {
        List<SimulatedDay> days = days(draw -> SimulatedDay.playedBetween(1000, MINUTES, CALIBRATION, 7, 3e5, draw)
                .asRegionBeside(new SimulatedDay(CALIBRATION, 150, 35_000, SAMPLE, draw, 0, 0)));
        assertHold("its total", read(days, day -> totals(day.playedOnly(0, 24, 1), 1000)));
    }

    @Test
    void timedKeysStayInTheirIntervalsAtTheEndOfADayWithOneAfternoonShift() {
        List<SimulatedDay> days = days(draw -> SimulatedDay.playedBetween(900, 1200, CALIBRATION, 600, 1e7, draw));
        for (int hour : List.of(15, 19)) {
            assertHold("a key of hour " + hour, read(days, day -> totals(day.playedOnly(hour, hour + 1, 0.003), 1410)));
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 2, 22, 24", "7, 9, 17, 19"})
    void soTheyDoWhereListenersPlayInTwoShifts(int from, int pause, int again, int until) {
        Hours hours = new Hours(60 * from, 60 * pause, 60 * again, 60 * until);
        List<SimulatedDay> days = days(draw -> SimulatedDay.playedIn(hours, CALIBRATION, 780, 1e7, draw, 0));
        for (int hour : List.of(from, pause - 1, again, until - 1)) {
            assertHold(
                    "a key of hour " + hour,
                    read(days, day -> totals(day.playedOnly(hour, hour + 1, 0.003), 60 * again)));
        }
        assertMostlyShown(read(days, day -> totals(day.playedOnly(0, 24, 0.003), 60 * again)));
    }

    @Test
    void soTheyDoWhereAllPlayedWithinTwoHours() {
        List<SimulatedDay> days = days(draw -> SimulatedDay.playedBetween(720, 840, CALIBRATION, 1200, 1e7, draw));
        assertHold("a key of the second", read(days, day -> totals(day.playedOnly(13, 14, 0.003), 1410)));
    }

    /** A span runs from minute 704 up to 736. */
    @ParameterizedTest
    @CsvSource({"704, 736, 60", "704, 736, 400", "712, 728, 200", "720, 752, 200", "704, 800, 200"})
    void andWhereAllRanOutOfPointsWithinASpan(int from, int until, int eventsEach) {
        int dailyPace = eventsEach * MINUTES / (until - from);
        List<SimulatedDay> days =
                days(draw -> SimulatedDay.playedBetween(from, until, CALIBRATION, dailyPace, 1e6, draw));

        assertInside(
                "a key of the first minutes",
                read(days, day -> totals(day.playedInMinutes(from, from + 4, 0.003), until)));
        assertInside("one of the last", read(days, day -> totals(day.playedInMinutes(until - 4, until, 0.003), until)));
        assertMostlyShown(read(days, day -> totals(day.playedOnly(0, 24, 0.003), until)));
    }

    @Test
    void soDoesAKeyOfASpansLastMinutesWhereAllRanOutTogether() {
        Calibration fixed = Calibration.of(Parameters.DEFAULT.withCaps(Caps.DEFAULT.fixed()));
        int paceThatLasts20Minutes = Caps.DEFAULT.points() * MINUTES / 20;
        List<SimulatedDay> days = days(draw ->
                SimulatedDay.ofAlikeListeners(Hours.between(704, 736), fixed, paceThatLasts20Minutes, 1e6, draw));

        assertInside("its total", read(days, day -> totals(day.playedInMinutes(732, 736, 0.003), 736)));
    }

    /** In the later draws, the activity explains half as many refusals again as there were before the fans came. */
    @ParameterizedTest
    @CsvSource({"0", "2900"})
    void theChangeOfAnotherKeyStaysInItsIntervalWhileFansRepeatARelease(int later) {
        List<SimulatedDay> days = days(draw -> new SimulatedDay(CALIBRATION, 60, 3e6, SAMPLE, later + draw, 0, 0)
                .joinedBy(SimulatedDay.playedIn(Hours.between(1200, 1320), CALIBRATION, 96, 2e6, later + draw, 1)));
        List<Reading> changes = read(days, day -> {
            Track key = day.playedOnly(0, 24, BELOW_KEY_CAP);
            return minutes().filter(minute -> minute > 1260).mapToObj(minute -> key.between(minute - 180, minute));
        });
        assertHold("its last three hours", changes);
        assertMostlyShown(changes);
    }

    @Test
    void withoutAReleaseTheQuarterHoursOfAHeavyDayAreShown() {
        List<SimulatedDay> days = days(draw -> new SimulatedDay(CALIBRATION, 260, 2e6, SAMPLE, draw, 0, 0));
        List<Reading> changes = read(days, day -> {
            Track key = day.playedOnly(0, 24, 0.001);
            return minutes().mapToObj(minute -> key.between(minute - 15, minute));
        });
        assertThat(shown(changes).size()).isGreaterThan(changes.size() * 97 / 100);
    }

    @Test
    void aSumOfSmallNightKeysIsCloseOrFlagged() {
        days(draw -> new SimulatedDay(CALIBRATION, 400, 90_000, SAMPLE, draw, 0, 0))
                .forEach(day -> assertCloseOrFlagged(sum(day.manyPlayedOnly(100, 0, 3, 7e-5), LAST)));
    }

    @ParameterizedTest
    @CsvSource({
        "92, 90000, 0, 14e-5",
        "92, 2e6, 0, 6e-6",
        "92, 2e6, 21, 6e-6",
        "400, 90000, 0, 7e-5",
        "2016, 2e6, 0, 6e-7"
    })
    void aSumOfSmallKeysOfThreeHoursStaysInItsInterval(int events, double listeners, int hour, double share) {
        List<SimulatedDay> days = days(draw -> new SimulatedDay(CALIBRATION, events, listeners, SAMPLE, draw, 0, 0));
        List<Reading> sums = read(days, day -> {
            List<Track> keys = day.manyPlayedOnly(100, hour, hour + 3, share);
            return minutes().mapToObj(minute -> sum(keys, minute));
        });
        assertHold("the sum", sums);
        if (events < 100) {
            assertMostlyShown(sums.stream().filter(sum -> sum.raw() > 0).toList());
        }
    }

    @ParameterizedTest
    @CsvSource({"200, 6000, 20", "200, 30000, 20", "200, 6000, 200", "1000, 3000, 92"})
    void theKeysOfASmallRegionStayInTheirIntervalsHoweverMuchItPlays(int events, int listeners, int eventsElsewhere) {
        List<SimulatedDay> days = smallRegion(events, listeners, eventsElsewhere);
        assertHold("the hit", read(days, day -> totals(day.looped())));
        List<Reading> other = read(days, day -> totals(day.playedOnly(0, 24, BELOW_KEY_CAP)));
        assertHold("another key", other);
        if (events <= 200) {
            assertMostlyShown(other);
        }
    }

    /** Its tallies are lost in their noise, so its hit looks like one that many listeners play once. */
    @ParameterizedTest
    @CsvSource({"200, 1000, 20", "200, 2000, 20", "400, 1000, 92"})
    void aHitOfATinyRegionOfHeavierListenersIsNullOrInItsInterval(int events, int listeners, int eventsElsewhere) {
        assertHold("the hit", read(smallRegion(events, listeners, eventsElsewhere), day -> totals(day.looped())));
    }

    @Test
    void soIsAKeyOfAFewHundredVeryHeavyListeners() {
        List<SimulatedDay> days = days(draw -> new SimulatedDay(CALIBRATION, 3000, 300, 300, draw, 0, 0)
                .asRegionBeside(new SimulatedDay(CALIBRATION, 92, 2e6, SAMPLE, draw, 0, 0)));

        assertInside("its total", read(days, day -> totals(day.playedOnly(0, 24, 0.02))));
    }

    @Test
    void aRegionOfSomeThousandsIsShownAndATinyOneDoesNotSpoilASum() {
        for (SimulatedDay day : days(draw -> new SimulatedDay(CALIBRATION, 92, 2e6, SAMPLE, draw, 0, 0))) {
            Reading large = new SimulatedDay(CALIBRATION, 92, 10_000, SAMPLE)
                    .asRegionBeside(day)
                    .playedOnly(0, 24, BELOW_KEY_CAP, LAST);
            Reading tiny = new SimulatedDay(CALIBRATION, 92, 300, 300)
                    .asRegionBeside(day)
                    .playedOnly(0, 24, BELOW_KEY_CAP, LAST);
            Estimate sum = large.estimate().plus(tiny.estimate());

            assertThat(tiny.estimate().withheld()).isTrue();
            assertThat(large.estimate().withheld()).isFalse();
            assertThat(sum.withheld()).isFalse();
            assertThat(sum.high()).isBetween(large.raw() + tiny.raw(), 2 * large.raw());
        }
    }

    @Test
    void theChangeOfAHitOfASmallRegionOfHeavierListenersStaysInItsInterval() {
        assertHold("its change since 06:40", read(smallRegion(200, 3000, 20), day -> changes(day.looped(), 400)));
    }

    @Test
    void largeKeysAreShownWhereEveryoneRepeatsAFavourite() {
        Reading key = new SimulatedDay(CALIBRATION, 12, 2e6, SAMPLE, FIRST_DRAW, 0, 0, 1)
                .loopedBy(0.01)
                .at(LAST);
        assertThat(key.estimate().value()).isCloseTo(key.raw(), withinPercentage(10));
        assertThat(key.estimate().withheld()).as("a large key is null").isFalse();
    }

    /** As many are refused as where everyone repeats a favourite, but by one listener in 27, and none of the other keys' events. */
    @Test
    void theyAreNotWhereAFewLoopAsMuchWithinTheFirstTier() {
        assertCloseOrFlagged(
                new SimulatedDay(CALIBRATION, 12, 2e6, 4000, FIRST_DRAW, 200, 370).playedOnly(0, 24, 0.01, LAST));
    }

    @ParameterizedTest
    @CsvSource({"92, 210, 1e7", "400, 1000, 1e7", "2016, 4000, 2e6"})
    void whereTheCapsFitALargeKeyOfOneHourEndsWithinATenth(int events, int points, double listeners) {
        Calibration fitted = Calibration.of(
                Parameters.DEFAULT.withCaps(new Caps(points, 5, 0, Repeats.SPACED, Caps.DEFAULT.selfSetting())));
        List<Reading> keys = read(
                days(draw -> new SimulatedDay(fitted, events, listeners, SAMPLE, draw, 0, 0)),
                day -> IntStream.range(0, 24).mapToObj(hour -> day.playedOnly(hour, hour + 1, 0.003, LAST)));
        assertThat(keys)
                .filteredOn(key -> !key.estimate().withheld()
                        && 10 * Math.abs(key.estimate().value() - key.raw()) <= key.raw())
                .hasSizeGreaterThanOrEqualTo(keys.size() * 95 / 100);
    }

    private static List<SimulatedDay> smallRegion(int events, int listeners, int eventsElsewhere) {
        return days(draw -> new SimulatedDay(CALIBRATION, events, listeners, SAMPLE, draw, 0, 0, 0.04)
                .asRegionBeside(new SimulatedDay(CALIBRATION, eventsElsewhere, 114_000, SAMPLE, draw, 0, 0)));
    }

    private static Reading sum(List<Track> keys, int minute) {
        return keys.stream()
                .map(key -> key.at(minute))
                .reduce((one, other) ->
                        new Reading(one.raw() + other.raw(), one.estimate().plus(other.estimate())))
                .orElseThrow();
    }

    private static List<SimulatedDay> days(IntFunction<SimulatedDay> ofDraw) {
        return IntStream.range(FIRST_DRAW, FIRST_DRAW + DRAWS).mapToObj(ofDraw).toList();
    }

    private static List<Reading> read(List<SimulatedDay> days, Function<SimulatedDay, Stream<Reading>> readings) {
        return days.stream().flatMap(readings).toList();
    }

    private static Reading withUnplayed(Reading played, List<Track> unplayed, int minute) {
        return new Reading(
                played.raw(),
                unplayed.stream().map(key -> key.at(minute).estimate()).reduce(played.estimate(), Estimate::plus));
    }

    private static void assertMostlyShown(List<Reading> readings) {
        assertThat(readings).filteredOn(key -> key.estimate().withheld()).hasSizeLessThan(readings.size() / 2);
    }

    private static SimulatedDay botDay(int botsIn4000, int loops) {
        return new SimulatedDay(CALIBRATION, 92, 2e6, 4000, FIRST_DRAW, botsIn4000, loops);
    }

    private static IntStream minutes() {
        return IntStream.iterate(LAST, minute -> minute >= 60, minute -> minute - 7);
    }

    private static Stream<Reading> totals(Track key) {
        return totals(key, 0);
    }

    private static Stream<Reading> totals(Track key, int firstMinute) {
        return minutes().filter(minute -> minute >= firstMinute).mapToObj(key::at);
    }

    private static Stream<Reading> changes(Track key, int since) {
        return minutes().filter(minute -> minute > since).mapToObj(minute -> key.between(since, minute));
    }

    private static Stream<Reading> hours(Track key) {
        return IntStream.range(1, 24).mapToObj(hour -> key.between(60 * hour - 1, 60 * hour + 59));
    }

    private static List<Reading> shown(List<Reading> readings) {
        return readings.stream()
                .filter(key -> key.raw() > 0 && !key.estimate().withheld())
                .toList();
    }

    /** A day's readings share their noise, so a 95% interval is asked to hold nine in ten of those that are shown. */
    private static void assertInside(String what, List<Reading> readings) {
        List<Reading> shown = shown(readings);
        assertThat(shown.stream()
                        .filter(EstimateErrorsTest::isOutsideItsInterval)
                        .count())
                .as("outside the interval: " + what)
                .isLessThanOrEqualTo(shown.size() / 10);
    }

    private static void assertHold(String what, List<Reading> readings) {
        assertInside(what, readings);
        List<Reading> shown = shown(readings);
        assertThat(shown.stream().filter(EstimateErrorsTest::isFarOff).count())
                .as("far off: " + what)
                .isLessThanOrEqualTo(shown.size() / 40);
    }

    private static boolean isOutsideItsInterval(Reading key) {
        return key.raw() < key.estimate().low(Interval.ofRow(0, 0))
                || key.raw() > key.estimate().high();
    }

    /** By a factor of two, beyond the count's own noise. */
    private static boolean isFarOff(Reading key) {
        double noise = 3 * Math.sqrt(key.estimate().variance());
        double value = (double) key.estimate().value();
        return value - noise > 2.0 * (double) key.raw() || 2 * (value + noise) < (double) key.raw();
    }

    private static void assertCloseOrFlagged(Reading key) {
        if (!key.estimate().withheld()) {
            assertThat(key.estimate().value()).as(UNFLAGGED).isBetween(key.raw() / 2, 2 * key.raw());
        }
    }
}
