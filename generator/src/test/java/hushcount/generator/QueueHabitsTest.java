package hushcount.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class QueueHabitsTest {
    private static final int LISTENERS = 10_000;
    private static final Model MODEL = new Model(Shape.ALBUMS.withListeners(LISTENERS), 7);

    @Test
    void playsAreAsManyAsUnevenAndAsRepeatedAsInRealHistories() {
        ListenerDay day = new ListenerDay(MODEL);
        int[] plays = new int[LISTENERS * 999 / 1000];
        int repeats = 0;
        for (int listener = 0; listener < plays.length; listener++) {
            Set<Integer> heard = new HashSet<>();
            for (int event = 0, events = day.load(listener); event < events; event++) {
                if (day.type(event) == EventType.PLAY) {
                    plays[listener]++;
                    repeats += heard.add(day.track(event)) ? 0 : 1;
                }
            }
        }
        Arrays.sort(plays);
        assertThat(Arrays.stream(plays).average().orElseThrow()).isCloseTo(68, withinPercentage(5));
        assertThat(plays[plays.length / 2]).isCloseTo(49, withinPercentage(8));
        assertThat(plays[plays.length * 99 / 100]).isCloseTo(336, withinPercentage(10));
        assertThat((double) repeats / Arrays.stream(plays).sum()).isCloseTo(0.24, within(0.04));
    }

    @Test
    void aSkipFollowsItsPlayAndAlbumsArePlayedInOrder() {
        int albums = Shape.ALBUMS.tracks() / 10;
        int skips = 0;
        int nextOnAlbum = 0;
        for (int number = 0; number < 2000; number++) {
            long session = Dice.roll(1, number);
            int before = MODEL.track(5, 0, session, 0, 600);
            int track = MODEL.track(5, 0, session, 1, 600);
            if (MODEL.type(5, session, 1) == EventType.SKIP) {
                assertThat(track).isEqualTo(before);
                skips++;
            }
            nextOnAlbum += track == before + albums ? 1 : 0;
        }
        assertThat(skips).isBetween(550, 800);
        assertThat(nextOnAlbum).isBetween(220, 360);
    }

    @Test
    void largeTracksDifferInHowHeavyTheirListenersAre() {
        assertThat(rangeOfHeavyListenersShare(Shape.ALBUMS))
                .isGreaterThan(2 * rangeOfHeavyListenersShare(Shape.REALISTIC));
    }

    private static double rangeOfHeavyListenersShare(Shape shape) {
        Model model = new Model(shape.withListeners(40_000).withRegions(1), 7);
        ListenerDay day = new ListenerDay(model);
        Map<Integer, int[]> byHalf = new HashMap<>();
        for (int listener = 0; listener < 39_900; listener++) {
            for (int event = 0, events = day.load(listener); event < events; event++) {
                byHalf.computeIfAbsent(day.track(event), _ -> new int[2])[listener < 30_000 ? 0 : 1]++;
            }
        }
        var heavyShares = byHalf.values().stream()
                .filter(events -> events[0] + events[1] > 1200)
                .mapToDouble(events -> (double) events[1] / (events[0] + events[1]))
                .summaryStatistics();
        assertThat(heavyShares.getCount()).isGreaterThan(20);
        return heavyShares.getMax() - heavyShares.getMin();
    }

    @Test
    void eachDayHasItsOwnHitsInBothViewsAndYesterdaysAreStillPlayed() {
        Instant midnight = Instant.parse("2026-03-06T00:00:00Z");
        int today = (int) (midnight.getEpochSecond() / 86_400);
        Pace pace = Pace.natural(MODEL, midnight.toEpochMilli(), Duration.ofDays(1));
        Census streamed = Census.ofTraffic(new Traffic(MODEL, pace, Quirks.NONE, midnight.toEpochMilli()));
        for (Census census : new Census[] {streamed, Census.ofListenerDays(MODEL.onDay(today))}) {
            Hit largest = MODEL.onDay(today).hits().getFirst();
            assertThat(census.firstMinuteByTrack.get(largest.track())).isGreaterThan(largest.startMinute());
            assertThat(census.eventsByTrack)
                    .containsKey(MODEL.onDay(today - 1).hits().getFirst().track());
            assertThat(census.eventsByTrack)
                    .doesNotContainKey(MODEL.onDay(today + 1).hits().getFirst().track());
        }
    }

    @Test
    void tidewellsDayHasItsVolumeItsPeakAndOneSpike() {
        Pace day = Pace.natural(new Model(Shape.TIDEWELL, 1), 0, Duration.ofDays(1));
        long[] perSecond = new long[1440];
        Arrays.setAll(
                perSecond,
                minute ->
                        (day.dueBefore((minute + 1) * 60_000_000_000L) - day.dueBefore(minute * 60_000_000_000L)) / 60);
        Arrays.sort(perSecond);
        assertThat(day.events()).isGreaterThan(60_000_000_000L);
        assertThat(perSecond[1429]).isCloseTo(1_500_000, withinPercentage(1));
        assertThat(perSecond[1430]).isCloseTo(4_500_000, withinPercentage(1));
    }
}
