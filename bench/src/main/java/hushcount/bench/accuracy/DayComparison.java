package hushcount.bench.accuracy;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.bench.Figures;
import hushcount.cli.plan.Bounding;
import hushcount.cli.plan.Forecast;
import hushcount.cli.plan.GeneratedPopulation;
import hushcount.cli.plan.Population;
import hushcount.cli.plan.Releases;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.Trial;
import hushcount.cli.plan.UsefulShare;
import hushcount.generator.Hit;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.CapChooser;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The product and the baselines on one generated day, which for the product is a cluster's first day, and its second. */
final class DayComparison {
    /** Smaller keys are within 10% only by luck, and are left out of the share with look-ups. */
    private static final int LEAST_LOOKED_UP = 20;

    /** A catalogue's new releases, of which the day's twelve hits are a few. The rest are never played. */
    private static final int RELEASES = 10_000;

    private static final int EVENTS_FOR_CAPS = 30_000_000;

    private final Model model;
    private final long seed;
    private final DayBefore dayBefore;
    private final List<Integer> newTracks;
    private final Trial firstDay;
    private final Trial secondDay;
    private final Trial listed;
    private final Trial withoutPrices;
    private final Simulation simulation;

    DayComparison(Shape shape, long seed) {
        Parameters defaults = CapChooser.firstDay(Parameters.DEFAULT);
        this.seed = seed;
        model = new Model(shape, seed).onDay(1);
        dayBefore = DayBefore.simulate(model.onDay(0), defaults, ~seed);
        newTracks = Stream.concat(
                        model.hits().stream().map(Hit::track), Stream.iterate(Integer.MAX_VALUE, other -> other - 1))
                .limit(RELEASES)
                .toList();
        Population population = new GeneratedPopulation(model);
        Parameters next = dayBefore.next();
        firstDay = new Trial(Forecast.firstDay(model, EVENTS_FOR_CAPS, Parameters.DEFAULT), population, seed);
        secondDay = dayBefore.plan(0, List.of()).trial(population, seed);
        listed = new Trial(
                new Parameters(
                        next.epsilon(), next.delta(), Lookups.LISTED, next.caps(), next.keys(), next.estimation()),
                population,
                seed);
        withoutPrices = dayBefore.planWithoutPrices().trial(population, seed);
        simulation = new Simulation(
                population,
                1,
                Stream.<Bounding>concat(
                                Stream.of(firstDay, secondDay, listed, withoutPrices), BaselineSearch.CAPS.stream())
                        .toList());
    }

    /** The figures that name no day are the second day's. */
    Figures addTo(Figures figures) {
        Map<Long, Double> known = dayBefore.plan(0, List.of()).knownKeys();
        Map<Long, Double> withCatalogue = dayBefore.plan(0, newTracks).knownKeys();
        Map<Long, Double> onlyHitsAreNew =
                dayBefore.plan(0, newTracks.subList(0, model.hits().size())).knownKeys();
        Forecast second = Forecast.of(simulation, secondDay, known);
        BaselineSearch search = new BaselineSearch(simulation, seed, 1);
        BaselineSearch.Best tuned = search.sqlpTuned();
        return describe(second, figures)
                .put("tuned_baseline_useful_share", tuned.usefulShare())
                .put("times_tuned_baseline", second.usefulShare() / tuned.usefulShare())
                .put("useful_share_with_lookups", withLookups())
                .put("events", simulation.raw()[MINUTES - 1])
                .put("minutes_to_list_hits", minutesToListHits(secondDay, known))
                .put("known_keys", known.size())
                .put("first_day", describe(firstDay, Map.of()))
                .put("without_known_keys", describe(secondDay, Map.of()))
                .put(
                        "with_catalogue",
                        describe(secondDay, withCatalogue)
                                .put("minutes_if_only_hits_are_new", minutesToListHits(secondDay, onlyHitsAreNew)))
                .put(
                        "without_prices",
                        describe(withoutPrices, dayBefore.planWithoutPrices().knownKeys()))
                .put("lookups_listed", describe(listed, Map.of()))
                .put(
                        "baselines",
                        new Figures()
                                .put(
                                        "fresh_noise",
                                        search.single(BaselineNoise.FRESH).figures())
                                .put(
                                        "plain_tree",
                                        search.single(BaselineNoise.PLAIN_TREE).figures())
                                .put(
                                        "sqlp_as_published",
                                        search.sqlpAsPublished().figures())
                                .put("sqlp_tuned", tuned.figures())
                                .put(
                                        "one_honaker_tree",
                                        search.single(BaselineNoise.HONAKER).figures())
                                .put(
                                        "sqlp_with_estimates",
                                        search.sqlpWithEstimates(Map.of()).figures())
                                .put(
                                        "sqlp_with_estimates_and_known_keys",
                                        search.sqlpWithEstimates(known).figures()));
    }

    private Figures describe(Trial trial, Map<Long, Double> known) {
        return describe(Forecast.of(simulation, trial, known), new Figures())
                .put("minutes_to_list_hits", minutesToListHits(trial, known));
    }

    static Figures describe(Forecast forecast, Figures figures) {
        return figures.put("useful_share", forecast.usefulShare())
                .put("right_share", forecast.rightShare())
                .put("count_useful_share", forecast.usefulShareOfCounts())
                .put("points", forecast.parameters().caps().points())
                .put("mean_price", forecast.parameters().caps().meanPrice())
                .put("per_key", forecast.parameters().caps().perKey())
                .put("keys_listed", forecast.keysListed())
                .put("capped_share", forecast.cappedShare())
                .put(
                        "capped_percent_by_hour",
                        forecast.cappedByHour().stream()
                                .map(share -> Math.round(100 * share))
                                .toList());
    }

    /** The useful share if every key counts as readable, listed or not. */
    private double withLookups() {
        record Score(Releases releases, UsefulShare share) {}
        return simulation
                .forEachKey(() -> new Score(new Releases(simulation, secondDay), new UsefulShare()), (score, key) -> {
                    if (key.total() >= LEAST_LOOKED_UP) {
                        score.releases.publish(key);
                        score.share.add(key, 0, score.releases.estimates(key, 0));
                    }
                })
                .stream()
                .map(Score::share)
                .reduce(UsefulShare::merge)
                .orElseThrow()
                .of(simulation);
    }

    private List<Integer> minutesToListHits(Trial trial, Map<Long, Double> knownKeys) {
        return minutesToListHits(model, simulation, trial, knownKeys);
    }

    /** For each hit, largest first: from its first play in the largest region to its listing there, or -1 for never. */
    static List<Integer> minutesToListHits(
            Model model, Simulation simulation, Trial trial, Map<Long, Double> knownKeys) {
        List<Long> keys = model.hits().stream()
                .map(hit -> GeneratedPopulation.key(hit.track(), 0))
                .toList();
        int[] waits = new int[keys.size()];
        Arrays.fill(waits, -1);
        simulation.forEachKey(() -> new Releases(simulation, trial).knowing(knownKeys), (releases, key) -> {
            int hit = keys.indexOf(key.key());
            int listed = hit < 0 ? MINUTES : releases.publish(key);
            if (listed < MINUTES) {
                waits[hit] = listed
                        - (int) Arrays.stream(key.raw())
                                .filter(count -> count == 0)
                                .count();
            }
        });
        return Arrays.stream(waits).boxed().toList();
    }
}
