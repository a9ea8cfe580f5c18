package hushcount.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListenerDayTest {
    private static final int LISTENERS = 20_000;
    private static final Model MODEL = new Model(Shape.REALISTIC.withListeners(LISTENERS), 7);
    private static final Census DAY = Census.ofListenerDays(MODEL);

    @Test
    void everyShapeHasItsStatedVolume() {
        for (Shape shape : List.of(Shape.REALISTIC, Shape.CASUAL, Shape.FULL_RATE, Shape.ALBUMS, Shape.PLAYLISTS)) {
            int listeners = (int) (2e6 / shape.eventsPerListener());
            ListenerDay day = new ListenerDay(new Model(shape.withListeners(listeners), 1));
            double mean = IntStream.range(0, listeners).map(day::load).average().orElseThrow();
            assertThat(mean).isCloseTo(shape.eventsPerListener(), withinPercentage(3));
        }
    }

    @Test
    void activityIsVeryUneven() {
        int[] sizes = DAY.eventsByListener.clone();
        Arrays.sort(sizes);
        assertThat(sizes[0]).isPositive();
        assertThat(sizes[LISTENERS / 2]).isBetween(28, 38);
        assertThat(sizes[LISTENERS * 99 / 100]).isBetween(200, 320);
        assertThat(DAY.share(Arrays.stream(sizes, LISTENERS * 9 / 10, LISTENERS).sum()))
                .isBetween(0.32, 0.42);
    }

    @Test
    void tracksAndRegionsAreHeavyTailed() {
        assertThat(DAY.shareOfTopTracks(1)).isBetween(0.001, 0.01);
        assertThat(DAY.shareOfTopTracks(200)).isBetween(0.06, 0.14);
        assertThat(DAY.eventsByTrack.values().stream().filter(n -> n == 1).count())
                .isGreaterThan(DAY.eventsByTrack.size() / 2);
        assertThat(DAY.share(Arrays.stream(DAY.eventsByRegionAndHour[0]).sum())).isBetween(0.17, 0.25);
    }

    @Test
    void listenersSkipSaveAndRepeat() {
        assertThat(DAY.share(DAY.eventsByType.get(EventType.SKIP))).isCloseTo(0.34, within(0.01));
        assertThat(DAY.share(DAY.eventsByType.get(EventType.SAVE))).isCloseTo(0.02, within(0.002));
        assertThat(DAY.repeatShare()).isBetween(0.14, 0.25);
    }

    @Test
    void eachRegionPeaksInItsOwnAfternoon() {
        int[] unitedStates = DAY.eventsByRegionAndHour[0];
        int[] india = DAY.eventsByRegionAndHour[3];
        assertThat(unitedStates[23]).isGreaterThan(4 * unitedStates[10]);
        assertThat(india[12]).isGreaterThan(3 * india[23]);
    }

    @Test
    void botsPlayAFewTracksAllDay() {
        ListenerDay day = new ListenerDay(MODEL);
        int events = day.load(LISTENERS - 1);
        Set<Integer> tracks = new HashSet<>();
        IntStream.range(0, events).forEach(event -> tracks.add(day.track(event)));
        assertThat(events).isGreaterThan(1200);
        assertThat(tracks).hasSizeLessThanOrEqualTo(30);
    }

    @Test
    void hitsAreUnheardBeforeTheyStartAndThenTakeTheirShare() {
        for (Hit hit : MODEL.hits()) {
            assertThat(DAY.firstMinuteByTrack.getOrDefault(hit.track(), 1440)).isGreaterThan(hit.startMinute());
        }
        Hit largest = MODEL.hits().getFirst();
        double dayLeft = 1 - (largest.startMinute() + largest.rampMinutes() / 2.0) / 1440;
        double newChoices = 1 - Shape.REALISTIC.favouriteShare();
        assertThat(DAY.share(DAY.eventsByTrack.get(largest.track())))
                .isCloseTo(largest.share() * dayLeft * newChoices, withinPercentage(35));
    }

    @Test
    void eventsAreInOrderOfTime() {
        ListenerDay day = new ListenerDay(MODEL);
        for (int listener = 0; listener < LISTENERS; listener += 97) {
            int[] times =
                    IntStream.range(0, day.load(listener)).map(day::millisOfDay).toArray();
            assertThat(times).isSorted();
            assertThat(times[times.length - 1]).isBetween(0, 86_399_999);
        }
    }
}
