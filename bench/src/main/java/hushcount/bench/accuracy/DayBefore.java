package hushcount.bench.accuracy;

import hushcount.cli.plan.GeneratedPopulation;
import hushcount.cli.plan.KeyDay;
import hushcount.cli.plan.PlannedDay;
import hushcount.cli.plan.Releases;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.Trial;
import hushcount.generator.Model;
import hushcount.privacy.Activity;
import hushcount.privacy.Parameters;
import hushcount.privacy.Prices;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * What a day hands to the next.
 *
 * @param listed the published counts of the keys that were listed when the next plan was made
 * @param unlisted those of the others, if they have at least as many events as their noise
 */
record DayBefore(Trial trial, Map<Long, Long> listed, Map<Long, Long> unlisted, Parameters next) {
    static DayBefore simulate(Model model, Parameters parameters, long seed) {
        GeneratedPopulation population = new GeneratedPopulation(model);
        Trial trial = new Trial(parameters, population, seed);
        return of(new Simulation(population, 1, List.of(trial)), trial, Map.of());
    }

    static DayBefore of(Simulation simulation, Trial trial, Map<Long, Double> knownKeys) {
        Map<Long, Long> listed = new ConcurrentSkipListMap<>();
        Map<Long, Long> unlisted = new ConcurrentHashMap<>();
        double noise = trial.plan().calibration().stddev(0, Activity.MINUTE);
        simulation.forEachKey(
                () -> new Releases(simulation, trial).knowing(knownKeys), (Releases releases, KeyDay key) -> {
                    if ((double) key.total()
                            >= noise * Prices.noiseFactor(trial.prices().stepOf(trial.nameOf(key.key())))) {
                        boolean isListed = releases.publish(key) <= Activity.MINUTE;
                        (isListed ? listed : unlisted).put(key.key(), releases.counts()[Activity.MINUTE]);
                    }
                });
        return new DayBefore(trial, listed, unlisted, trial.dayAfter(1));
    }

    /** The next day, if a catalogue has so many tracks, and says that these come out. */
    PlannedDay plan(int tracks, List<Integer> releases) {
        return PlannedDay.after(trial, 1, listed, unlisted, next, tracks, releases);
    }

    PlannedDay planWithoutPrices() {
        return PlannedDay.after(
                trial, 1, listed, unlisted, next.withCaps(next.caps().forbiddingPrices()), 0, List.of());
    }
}
