package hushcount.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import hushcount.privacy.Rise;
import hushcount.privacy.adaptive.CapChooser;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a first day's caps do, without any hint, on simulated days. */
class FirstDayTest {
    private static final Parameters FIRST = CapChooser.firstDay(Parameters.DEFAULT);

    @Test
    void anOrdinaryServicesCapsStayAndAHeavyOnesRiseWithinMinutes() {
        assertThat(risesOf(Shape.FANS)).isEmpty();
        assertThat(risesOf(Shape.ALBUMS.withListeners(20_000))).isEmpty();
        Rise last = risesOf(Shape.TIDEWELL).getLast();
        assertThat(last.minute()).isLessThanOrEqualTo(10);
        assertThat(last.factor()).isBetween(40, 125);
    }

    private static List<Rise> risesOf(Shape shape) {
        return Forecast.firstDay(new Model(shape, 3), 2_000_000, Parameters.DEFAULT)
                .rises();
    }

    @Test
    void trafficThatBeginsInTheAfternoonIsWatchedFromThen() {
        assertThat(risesOf(diary -> play(diary, 900, 60, 12, 0)))
                .extracting(Rise::minute)
                .containsExactly(902, 908);
    }

    @Test
    void aBacklogRaisesNothingAndABurstLittle() {
        assertThat(risesOf(diary -> play(diary, 600, 3, 12, 30))).isEmpty();
        assertThat(risesOf(diary -> play(diary, 600, 1, 100, 0))).containsExactly(new Rise(602, 8));
    }

    private static void play(Diary diary, int first, int minutes, int eventsAMinute, int delayMinutes) {
        for (int event = 0; event < minutes * eventsAMinute; event++) {
            diary.add(first + event / eventsAMinute, event);
            diary.delayLast(delayMinutes);
        }
    }

    /** Of a million listeners who all do the same. */
    private static List<Rise> risesOf(Consumer<Diary> day) {
        record Alike(int listeners, int groups, Population.Reader reader) implements Population {
            @Override
            public int groupOf(long key) {
                return 0;
            }
        }
        return Trial.withRises(FIRST, new Alike(100, 1, (_, diary) -> day.accept(diary)), 10_000, 1)
                .rises();
    }

    @Test
    void risesBringAHeavyFirstDayCloseToOneWhoseCapsFitAndChangeNoEarlierEstimate() {
        Population population = new GeneratedPopulation(
                new Model(new Shape(2000, 3000, 0.5, 1, 4000, 1000, 2.5, 0, 0, Shape.Turns.NATURAL), 1));
        Parameters first = CapChooser.firstDay(Parameters.DEFAULT.withEpsilon(200));
        Calibration day = Trial.withRises(first, population, 1, 1);
        Trial risen = new Trial(day, population, 1);
        Trial stayed = new Trial(day.withRises(List.of()), population, 1);
        Trial fitted = new Trial(first.risen(day.rises().getLast().factor()), population, 1);
        Simulation simulation = new Simulation(population, 1, List.of(risen, stayed, fitted));

        Forecast forecast = Forecast.of(simulation, risen);
        assertThat(forecast.usefulShare())
                .isGreaterThan(0.2)
                .isGreaterThan(0.85 * Forecast.of(simulation, fitted).usefulShare());
        assertThat(forecast.cappedShare()).isLessThan(0.2);

        int before = day.rises().getFirst().minute() - 1;
        simulation.forEachKey(
                () -> List.of(new Releases(simulation, risen), new Releases(simulation, stayed)), (both, key) -> {
                    both.forEach(releases -> releases.publish(key));
                    assertThat(both.getFirst().total(key, before))
                            .isEqualTo(both.getLast().total(key, before));
                });
    }
}
