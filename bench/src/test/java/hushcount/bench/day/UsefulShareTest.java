package hushcount.bench.day;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.bench.fleet.Sample;
import hushcount.generator.Event;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Quirks;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UsefulShareTest {
    private static final long START = DayLoad.MIDNIGHT.toEpochMilli();
    private static final int LISTED_FROM = 20;
    private static final int RIGHT_FROM = 40;

    /** The stand-in for the cluster lists keys from one size on, and shows those below a second size a fifth too high. */
    @Test
    void aSecondDaysPollAgreesWithCountingEveryKey() {
        Model model = new Model(Shape.TIDEWELL.scaled(0.0002).withEventsPerListener(40), 1);
        Traffic traffic = new Traffic(model, Pace.natural(model, START, Duration.ofDays(2)), Quirks.USUAL, START);
        List<Poll> polls = Poll.ofDays(traffic, 2);
        List<RawCounter> producers = List.of(new RawCounter(polls), new RawCounter(polls));
        Map<Long, List<Integer>> minutesByKey = new HashMap<>();
        Event event = new Event();
        for (int index = 0; index < traffic.pace().events(); index++) {
            traffic.read(index, event);
            producers.get(index % 2).count(event);
            int minute = (int) Math.floorDiv(event.timeMillis() - START, 60_000) - DayLoad.DAY_MINUTES;
            if (minute >= 0 && !event.resent()) {
                minutesByKey
                        .computeIfAbsent(Sample.keyOf(event), _ -> new ArrayList<>())
                        .add(minute);
            }
        }
        Sample polled = polls.getLast().keys();
        List<long[]> figures = new ArrayList<>();
        double share = 0;
        for (int moment = 0; moment < Poll.MOMENTS; moment++) {
            int release = 30 + 61 * moment;
            long[] shown = new long[polled.keys().size()];
            Arrays.fill(shown, Poll.NO_VALUE);
            double all = 0;
            double useful = 0;
            for (var key : minutesByKey.entrySet()) {
                long raw = key.getValue().stream()
                        .filter(minute -> minute <= release)
                        .count();
                all += raw;
                useful += raw >= RIGHT_FROM ? raw : 0;
                if (raw >= LISTED_FROM && polled.numberOf(key.getKey()) != Sample.NONE) {
                    shown[polled.numberOf(key.getKey())] = raw >= RIGHT_FROM ? raw : raw * 6 / 5;
                }
            }
            figures.add(shown);
            share += useful / all / Poll.MOMENTS;
        }

        UsefulShare estimate = UsefulShare.of(
                polls.getLast().answered(figures),
                producers.stream().map(own -> own.days().getLast()).toList());

        assertThat(share).isBetween(0.2, 0.8);
        assertThat(estimate.error()).isBetween(0.004, 0.015);
        assertThat(estimate.share()).isCloseTo(share, within(3 * estimate.error()));
    }
}
