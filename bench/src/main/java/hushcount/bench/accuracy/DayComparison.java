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
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Caps;
import hushcount.privacy.Estimation;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The useful share of the product and of the baselines on one generated day. */
final class DayComparison {
    /** Smaller keys are within 10% only by luck, and are left out of the share with look-ups. */
    private static final int LEAST_LOOKED_UP = 20;

    private static final Parameters USUAL = Parameters.DEFAULT;
    private static final Parameters FOR_ESTIMATES = USUAL.withCaps(new Caps(32, 2, 0, Repeats.SPACED));
    private static final Parameters FOR_COUNTS =
            USUAL.withCaps(new Caps(192, 5, 0, Repeats.SPACED)).withEstimation(Estimation.NONE);
    private static final Parameters PLAIN = FOR_COUNTS.withCaps(new Caps(224, 4, 0));
    private static final Parameters LISTED = new Parameters(
            USUAL.epsilon(), USUAL.delta(), Lookups.LISTED, USUAL.caps(), USUAL.keys(), USUAL.estimation());

    private final Model model;
    private final long seed;
    private final Map<Parameters, Trial> trials;
    private final Simulation simulation;

    DayComparison(Shape shape, long seed) {
        model = new Model(shape, seed);
        this.seed = seed;
        Population population = new GeneratedPopulation(model);
        trials = Stream.of(USUAL, FOR_ESTIMATES, FOR_COUNTS, PLAIN, LISTED)
                .collect(Collectors.toMap(each -> each, each -> new Trial(each, population, seed)));
        simulation = new Simulation(
                population,
                1,
                Stream.<Bounding>concat(trials.values().stream(), BaselineSearch.CAPS.stream())
                        .toList());
    }

    Figures addTo(Figures figures) {
        Forecast usual = forecast(USUAL);
        BaselineSearch search = new BaselineSearch(simulation, seed);
        BaselineSearch.Best tuned = search.sqlpTuned(false);
        return figures.put("useful_share", usual.usefulShare())
                .put("tuned_baseline_useful_share", tuned.usefulShare())
                .put("times_tuned_baseline", usual.usefulShare() / tuned.usefulShare())
                .put("useful_share_of_counts", usual.usefulShareOfCounts())
                .put("useful_share_with_lookups", withLookups())
                .put("events", simulation.raw()[MINUTES - 1])
                .put("keys_listed", usual.keysListed())
                .put("capped_share", usual.cappedShare())
                .put(
                        "capped_percent_by_hour",
                        usual.cappedByHour().stream()
                                .map(share -> Math.round(100 * share))
                                .toList())
                .put("minutes_to_list_hits", minutesToListHits())
                .put(
                        "other_settings",
                        new Figures()
                                .put("lookups_listed", forecast(LISTED).usefulShare())
                                .put(
                                        "caps_for_estimates",
                                        forecast(FOR_ESTIMATES).usefulShare())
                                .put(
                                        "caps_for_counts_without_estimates",
                                        forecast(FOR_COUNTS).usefulShare())
                                .put(
                                        "squared_repeats_without_estimates",
                                        forecast(PLAIN).usefulShare()))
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
                                        "sqlp_tuned_and_rescaled",
                                        search.sqlpTuned(true).figures()));
    }

    private Trial trial(Parameters parameters) {
        return Objects.requireNonNull(trials.get(parameters));
    }

    private Forecast forecast(Parameters parameters) {
        return Forecast.of(simulation, trial(parameters));
    }

    /** The useful share if every key counts as readable, listed or not. */
    private double withLookups() {
        record Score(Releases releases, UsefulShare share) {}
        return simulation
                .forEachKey(
                        () -> new Score(new Releases(simulation, trial(USUAL)), new UsefulShare()), (score, key) -> {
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

    /** For each hit, largest first: from its first play in the largest region to its listing there, or -1 for never. */
    private List<Integer> minutesToListHits() {
        List<Long> keys = model.hits().stream()
                .map(hit -> GeneratedPopulation.key(hit.track(), 0))
                .toList();
        int[] waits = new int[keys.size()];
        Arrays.fill(waits, -1);
        simulation.forEachKey(() -> new Releases(simulation, trial(USUAL)), (releases, key) -> {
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
