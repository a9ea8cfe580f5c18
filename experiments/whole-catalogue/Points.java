package hushcount.bench.accuracy;

import hushcount.bench.Figures;
import hushcount.cli.plan.*;
import hushcount.generator.*;
import hushcount.privacy.*;
import hushcount.privacy.adaptive.CapChooser;
import java.util.*;

/** Points SHAPE SEED POINTS...: plans a second day under each of these points, before prices, and scores it. */
public class Points {
    public static void main(String[] args) {
        long seed = Long.parseLong(args[1]);
        Model model = new Model(Shape.NAMED.get(args[0]).withListeners(10_000_000), seed);
        DayBefore before = DayBefore.simulate(model, CapChooser.firstDay(Parameters.DEFAULT), 2 * seed);
        Caps chosen = before.next().caps();
        System.out.println("chosen " + chosen);
        List<PlannedDay> plans = Arrays.stream(args, 2, args.length).parallel().map(Integer::parseInt).map(points -> {
            int perKey = chosen.selfSetting().perKeyFor(points, chosen.repeats());
            Parameters day = before.next().withCaps(new Caps(points, perKey, 0, chosen.repeats(), chosen.selfSetting()));
            return new DayBefore(before.trial(), before.listed(), before.unlisted(), day).plan(model.shape().tracks(), List.of());
        }).toList();
        Population population = new GeneratedPopulation(model.onDay(1));
        List<Trial> trials = plans.stream().map(plan -> plan.trial(population, 2 * seed + 1)).toList();
        Simulation simulation = new Simulation(population, 1, trials);
        for (int i = 0; i < plans.size(); i++) {
            Map<Long, Double> known = plans.get(i).knownKeys();
            DayComparison.describe(Forecast.of(simulation, trials.get(i), known, UsefulShare.QUICK_STEP), new Figures())
                    .put("threshold", Collections.max(known.values()))
                    .put("minutes_to_list_hits", DayComparison.minutesToListHits(model.onDay(1), simulation, trials.get(i), known))
                    .print();
        }
    }
}
