package hushcount.cli.plan;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForecastTest {
    private static final Population SMALL = new GeneratedPopulation(new Model(Shape.CASUAL.withListeners(3000), 5));

    /** Everyone plays keys 0 to 3 at 06:00, beginning with a key of their own. */
    private record Crowd(int listeners) implements Population {
        @Override
        public int groups() {
            return 1;
        }

        @Override
        public int groupOf(long key) {
            return 0;
        }

        @Override
        public Reader reader() {
            return (listener, diary) -> IntStream.range(0, 4).forEach(play -> diary.add(360, (listener + play) % 4));
        }
    }

    @Test
    void followedKeysHaveTheCountsOfAPlainTally() {
        Map<Long, Long> byNoon = new HashMap<>();
        Diary diary = new Diary();
        Population.Reader reader = SMALL.reader();
        for (int listener = 0; listener < SMALL.listeners(); listener++) {
            diary.load(reader, listener);
            for (int event = 0; event < diary.size(); event++) {
                byNoon.merge(diary.key(event), diary.minute(event) < 720 ? 1L : 0L, Long::sum);
            }
        }
        Bounding none = (day, _, counted) -> Arrays.fill(counted, 0, day.size(), true);
        Map<Long, Long> found = new HashMap<>();
        new Simulation(SMALL, 1, 1, List.of(none))
                .forEachKey(HashMap<Long, Long>::new, (map, key) -> map.put(key.key(), key.counted(0)[719]))
                .forEach(found::putAll);
        assertThat(found.equals(byNoon)).isTrue();
    }

    @Test
    void sampledKeysStandForTheRest() {
        Simulation simulation = new Simulation(SMALL, 1, 8, List.of());
        long weighted =
                simulation.forEachKey(() -> new long[1], (sum, key) -> sum[0] += key.weight() * key.total()).stream()
                        .mapToLong(sum -> sum[0])
                        .sum();
        assertThat(weighted).isCloseTo(simulation.raw()[MINUTES - 1], withinPercentage(10));
    }

    @Test
    void capsThatRefuseHalfSpoilTheCountsButNotTheEstimates() {
        Parameters exact = Parameters.DEFAULT.withEpsilon(1e7);
        List<Forecast> forecasts =
                Forecast.of(new Crowd(20_000), 3, List.of(exact, exact.withCaps(new Caps(2, 1, 0))), 1);
        assertThat(forecasts).extracting(Forecast::usefulShareOfCounts).containsExactly(1.0, 0.0);
        assertThat(forecasts).extracting(Forecast::usefulShare).containsOnly(1.0);
        assertThat(forecasts).extracting(Forecast::keysListed).containsOnly(4L);
        assertThat(forecasts)
                .extracting(forecast -> forecast.cappedByHour().get(6))
                .containsExactly(0.0, 0.5);
    }
}
