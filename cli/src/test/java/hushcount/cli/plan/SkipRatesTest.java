package hushcount.cli.plan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.generator.EventType;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Caps;
import hushcount.privacy.Estimation;
import hushcount.privacy.Interval;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.Ratio;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Generated days go through the caps, the noise and the estimates. {@link Ratio} has no number that could be fitted to them. */
class SkipRatesTest {
    private static final int LAST = 1439;
    private static final int TYPES = EventType.values().length;

    private record Figure(long raw, Ratio.Term term) {}

    /** A large epsilon stands for a large audience, whose noise hides nothing of what the caps do. */
    @ParameterizedTest
    @CsvSource({"fans, 20", "albums, 2000", "casual, 2000"})
    @SuppressWarnings("EnumOrdinal") // As GeneratedPopulation numbers its keys.
    void theIntervalsOfSkipRatesHold(String shape, double epsilon) {
        Parameters day = firstDay(epsilon);
        Model model = new Model(Shape.NAMED.get(shape).scaled(0.001), 11);
        Population generated = new GeneratedPopulation(model).byRollup(day, 1).orElseThrow();
        Map<Integer, Figure> figures = figuresOf(generated, day);
        int shown = 0;
        int held = 0;
        for (var entry : figures.entrySet()) {
            Figure skips = entry.getValue();
            Figure plays = figures.get(entry.getKey() - EventType.SKIP.ordinal() + EventType.PLAY.ordinal());
            if (entry.getKey() % TYPES == EventType.SKIP.ordinal() && plays != null) {
                double truth = (double) skips.raw / (double) plays.raw;
                for (Ratio rate : Ratio.of(skips.term, plays.term).stream().toList()) {
                    shown++;
                    held += rate.low() <= truth && truth <= rate.high() ? 1 : 0;
                }
            }
        }

        assertThat(shown).isGreaterThan(50);
        assertThat(held).isGreaterThanOrEqualTo(shown * 95 / 100);
    }

    /** On a day without refused listeners, so that only the ratio's corners can hold the rate. */
    @Test
    void soTheyDoWhereTheCapOnOneKeyRefusesOnlySkips() {
        int held = 0;
        for (int listeners = 1000; listeners < 3000; listeners += 100) {
            Map<Integer, Figure> figures = figuresOf(
                    new Looping(listeners), firstDay(Parameters.EXACT_EPSILON).withVersions(new RuleVersions(3, 6)));
            Ratio rate = Ratio.of(requireNonNull(figures.get(1)).term, requireNonNull(figures.get(0)).term)
                    .orElseThrow();
            assertThat(rate.value()).as("the caps keep 2 skips for 4 plays").isCloseTo(0.5, within(0.01));
            held += rate.low() <= 0.75 && 0.75 <= rate.high() ? 1 : 0;
        }
        assertThat(held).isGreaterThanOrEqualTo(19);
    }

    @Test
    void refusedListenersShowThatItIsTheSkipsWhichAreRefused() {
        assertThat(figuresOf(new Looping(3000), firstDay(Parameters.EXACT_EPSILON)))
                .as("the figures that have an upper end")
                .containsOnlyKeys(0);
    }

    /** Each plays one track 4 times, as the key 0, and skips it 3 times, as the key 1. */
    private record Looping(int listeners) implements Population {
        @Override
        public int keyIndex() {
            return 1;
        }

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
            return (_, diary) ->
                    List.of(0, 1, 0, 0, 1, 0, 1).forEach(type -> diary.add(LAST, GeneratedPopulation.key(type, 0), 0));
        }
    }

    private static Parameters firstDay(double epsilon) {
        List<String> key = List.of("track", "region");
        List<KeySpec> byType = List.of(new KeySpec(List.of("track", "type"), 0.3));
        return CapChooser.firstDay(Parameters.of(epsilon, 1e-9, Lookups.ANY, Caps.DEFAULT, key, byType)
                .withEstimation(Estimation.withDefaults(null, null, key)));
    }

    /** By track and type, those with some hundreds of events. */
    private static Map<Integer, Figure> figuresOf(Population population, Parameters day) {
        Trial trial = new Trial(day, population, 11);
        Simulation simulation = new Simulation(population, 1, List.of(trial));
        Map<Integer, Figure> figures = new ConcurrentHashMap<>();
        simulation.forEachKey(() -> new Releases(simulation, trial), (releases, key) -> {
            if (key.total() >= 200) {
                var _ = releases.publish(key);
                Estimate estimate = releases.total(key, LAST);
                long count = releases.counts()[LAST];
                if (!estimate.saturated()) {
                    var term =
                            new Ratio.Term(estimate.value(), estimate.low(Interval.ofRow(count, 0)), estimate.high());
                    figures.put(GeneratedPopulation.trackOf(key.key()), new Figure(key.total(), term));
                }
            }
        });
        return figures;
    }
}
