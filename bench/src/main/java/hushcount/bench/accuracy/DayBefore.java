package hushcount.bench.accuracy;

import hushcount.cli.plan.GeneratedPopulation;
import hushcount.cli.plan.KeyDay;
import hushcount.cli.plan.Releases;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.Trial;
import hushcount.generator.Model;
import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.KnownKeys;
import hushcount.privacy.Parameters;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * What a day hands to the next.
 *
 * @param listed the published counts of the keys that were listed when the next plan was made
 */
record DayBefore(Trial trial, Map<Long, Long> listed, OptionalDouble refused, Parameters next) {
    static DayBefore simulate(Model model, Parameters parameters, long seed) {
        GeneratedPopulation population = new GeneratedPopulation(model);
        Trial trial = new Trial(parameters, population, seed);
        return of(new Simulation(population, 1, List.of(trial)), trial, Map.of());
    }

    static DayBefore of(Simulation simulation, Trial trial, Map<Long, Double> knownKeys) {
        Map<Long, Long> listed = new ConcurrentSkipListMap<>();
        simulation.forEachKey(
                () -> new Releases(simulation, trial).knowing(knownKeys), (Releases releases, KeyDay key) -> {
                    if (releases.mayList(key) && releases.publish(key) <= Activity.MINUTE) {
                        listed.put(key.key(), releases.counts()[Activity.MINUTE]);
                    }
                });
        return new DayBefore(
                trial, listed, new Releases(simulation, trial).mostRefusedShare(Activity.MINUTE), trial.dayAfter(1));
    }

    /** The next day's known keys with their thresholds, if a catalogue says that these tracks come out. */
    Map<Long, Double> knownKeys(List<Integer> releases) {
        KnownKeys known = readFor(next);
        Map<Long, Double> thresholds = new HashMap<>();
        known.choose(releases.stream().map(String::valueOf).toList(), List.of(), (key, deviations) -> {
            List<String> values = KeyCodec.decode(key);
            thresholds.merge(
                    GeneratedPopulation.key(Integer.parseInt(values.get(0)), Integer.parseInt(values.get(1))),
                    deviations,
                    Math::min);
        });
        return thresholds;
    }

    /** The next day's threshold for a catalogue's keys. */
    double thresholdOfCatalogue() {
        return readFor(next).ladderOf(0).thresholdWithoutPast();
    }

    /** The next day if it has these parameters, which prefer known keys. */
    Calibration preferring(Parameters day, List<Integer> releases) {
        return Calibration.of(day)
                .preferring(readFor(day)
                        .preferred(releases.stream().map(String::valueOf).toList()));
    }

    private KnownKeys readFor(Parameters day) {
        KnownKeys known = new KnownKeys(day, "track");
        listed.forEach((key, count) -> known.addListed(trial.plan().calibration(), trial.nameOf(key), count));
        refused.ifPresent(share -> known.addRefusedShare(trial.plan().calibration(), share));
        return known;
    }
}
