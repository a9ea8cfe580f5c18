package hushcount.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Interval;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.estimate.Estimate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The planner, the caps and the estimator together, day after day, on habits that the generator's shapes lack. */
class PlannedHabitsTest {
    private static final int DAYS = 4;
    private static final int LAST_MINUTE = 1439;
    private static final int EVENING = 20 * 60;

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            light listeners who sometimes play an album, 150000, 0.77, 12, 14, 0.1, 0.1, 2
            a tenth who mostly play albums, 40000, 4, 60, 14, 0.01, 0.9, 15
            long playlists in order, 100000, 1, 4, 50, 0.08, 0.08, 2
            a niche that nobody else plays, 40000, 2, 40, 20, 0, 1, 12
            """)
    void intervalsHoldOnEveryPlannedDay(
            String name,
            int listeners,
            double furtherSessions,
            int lists,
            int length,
            double inOrder,
            double devotion,
            double epsilon) {
        Habits habits = new Habits(listeners, furtherSessions, lists, length, inOrder, devotion, 1);
        PlannedDay plan =
                PlannedDay.first(Calibration.of(CapChooser.firstDay(Parameters.DEFAULT.withEpsilon(epsilon))));
        boolean hadPrices = false;
        for (int day = 0; day < DAYS; day++) {
            hadPrices |= !plan.prices().isEmpty();
            plan = checkDay(habits.onDay(day), plan, day);
        }
        assertThat(hadPrices).as("some day had prices").isTrue();
    }

    /** Returns the next day's plan. */
    private static PlannedDay checkDay(Habits habits, PlannedDay plan, int day) {
        Trial trial = plan.trial(habits, day);
        Simulation simulation = new Simulation(habits, 1, List.of(trial));
        Map<Long, Long> listed = new ConcurrentSkipListMap<>();
        Map<Long, Long> unlisted = new ConcurrentHashMap<>();
        Misses totals = new Misses();
        Misses evenings = new Misses();
        simulation.forEachKey(
                () -> new Releases(simulation, trial).knowing(plan.knownKeys()), (Releases releases, KeyDay key) -> {
                    if (Habits.trackOf(key.key()) < habits.popularTracks()) {
                        boolean isListed = releases.publish(key) <= Activity.MINUTE;
                        (isListed ? listed : unlisted).put(key.key(), releases.counts()[Activity.MINUTE]);
                        totals.add(releases.total(key, LAST_MINUTE), key.total());
                        Estimate evening = releases.change(key, EVENING, LAST_MINUTE);
                        // A small audience's few hours may be withheld.
                        if (!evening.saturated()) {
                            evenings.add(evening, key.total() - key.raw()[EVENING]);
                        }
                    }
                });
        // One region's keys share their tallies' noise, so a day may miss more than one in twenty.
        int keys = habits.popularTracks();
        assertThat(totals.outside.get()).as("totals missed on day %d", day).isLessThan(keys / 10);
        assertThat(totals.farAbove.get())
                .as("totals far too low on day %d", day)
                .isLessThan(keys / 100 + 1);
        assertThat(evenings.outside.get()).as("evenings missed on day %d", day).isLessThan(keys / 10);
        return PlannedDay.after(trial, 1, listed, unlisted, trial.dayAfter(1), 0, List.of());
    }

    private record Misses(AtomicInteger outside, AtomicInteger farAbove) {
        Misses() {
            this(new AtomicInteger(), new AtomicInteger());
        }

        /** Habits this ordinary must not have their totals withheld either. */
        void add(Estimate estimate, long truth) {
            if (estimate.saturated() || truth > estimate.high() || truth < estimate.low(new Interval(0, 0, 0, 0))) {
                outside.incrementAndGet();
            }
            if ((double) truth > 1.2 * (double) estimate.high()) {
                farAbove.incrementAndGet();
            }
        }
    }
}
