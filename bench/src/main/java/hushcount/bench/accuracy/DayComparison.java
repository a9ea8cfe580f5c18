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
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The product and the baselines on one generated day, which for the product is a cluster's first day, and its second. */
final class DayComparison {
    /** Smaller keys are within 10% only by luck, and are left out of the share with look-ups. */
    private static final int LEAST_LOOKED_UP = 20;

    /** A catalogue's new releases, of which the day's twelve hits are a few. The rest are never played. */
    private static final int RELEASES = 10_000;

    private static final Parameters FIRST_DAY = Parameters.DEFAULT;

    private final Model model;
    private final long seed;
    private final DayBefore dayBefore;
    private final Parameters secondDay;
    private final Parameters listed;
    private final Parameters forCounts;
    private final Map<Parameters, Trial> trials;
    private final Simulation simulation;

    DayComparison(Shape shape, long seed) {
        dayBefore = DayBefore.simulate(new Model(shape, seed), FIRST_DAY, ~seed);
        model = new Model(shape, seed).onDay(1);
        this.seed = seed;
        secondDay = dayBefore.next();
        listed = new Parameters(
                secondDay.epsilon(),
                secondDay.delta(),
                Lookups.LISTED,
                secondDay.caps(),
                secondDay.keys(),
                secondDay.estimation());
        forCounts = FIRST_DAY.withCaps(new Caps((int) (7 * shape.eventsPerListener()), 6, 0, Repeats.SPACED));
        Population population = new GeneratedPopulation(model);
        trials = Stream.of(FIRST_DAY, secondDay, listed, forCounts)
                .distinct()
                .collect(Collectors.toMap(each -> each, each -> new Trial(each, population, seed)));
        simulation = new Simulation(
                population,
                1,
                Stream.<Bounding>concat(trials.values().stream(), BaselineSearch.CAPS.stream())
                        .toList());
    }

    /** The figures that name no day are the second day's. */
    Figures addTo(Figures figures) {
        Map<Long, Double> known = dayBefore.knownKeys(List.of());
        List<Integer> hits = model.hits().stream().map(hit -> hit.track()).toList();
        Map<Long, Double> withCatalogue = dayBefore.knownKeys(Stream.concat(
                        hits.stream(),
                        IntStream.range(hits.size(), RELEASES).mapToObj(other -> Integer.MAX_VALUE - other))
                .toList());
        Forecast second = Forecast.of(simulation, trial(secondDay), known);
        BaselineSearch search = new BaselineSearch(simulation, seed);
        BaselineSearch.Best tuned = search.sqlpTuned(false);
        return describe(second, figures)
                .put("tuned_baseline_useful_share", tuned.usefulShare())
                .put("times_tuned_baseline", second.usefulShare() / tuned.usefulShare())
                .put("useful_share_with_lookups", withLookups())
                .put("events", simulation.raw()[MINUTES - 1])
                .put("minutes_to_list_hits", minutesToListHits(secondDay, known))
                .put("known_keys", known.size())
                .put("without_known_keys", describe(forecast(secondDay), new Figures()))
                .put(
                        "with_catalogue",
                        describe(Forecast.of(simulation, trial(secondDay), withCatalogue), new Figures())
                                .put("minutes_to_list_hits", minutesToListHits(secondDay, withCatalogue))
                                .put(
                                        "minutes_if_only_hits_are_new",
                                        minutesToListHits(secondDay, dayBefore.knownKeys(hits))))
                .put(
                        "first_day",
                        describe(forecast(FIRST_DAY), new Figures())
                                .put("minutes_to_list_hits", minutesToListHits(FIRST_DAY, Map.of())))
                .put("lookups_listed", describe(forecast(listed), new Figures()))
                .put("caps_for_counts", describe(forecast(forCounts), new Figures()))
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

    static Figures describe(Forecast forecast, Figures figures) {
        return figures.put("useful_share", forecast.usefulShare())
                .put("right_share", forecast.rightShare())
                .put("count_useful_share", forecast.usefulShareOfCounts())
                .put("points", forecast.parameters().caps().points())
                .put("per_key", forecast.parameters().caps().perKey())
                .put("keys_listed", forecast.keysListed())
                .put("capped_share", forecast.cappedShare())
                .put(
                        "capped_percent_by_hour",
                        forecast.cappedByHour().stream()
                                .map(share -> Math.round(100 * share))
                                .toList());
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
                        () -> new Score(new Releases(simulation, trial(secondDay)), new UsefulShare()),
                        (score, key) -> {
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
    private List<Integer> minutesToListHits(Parameters parameters, Map<Long, Double> knownKeys) {
        List<Long> keys = model.hits().stream()
                .map(hit -> GeneratedPopulation.key(hit.track(), 0))
                .toList();
        int[] waits = new int[keys.size()];
        Arrays.fill(waits, -1);
        simulation.forEachKey(() -> new Releases(simulation, trial(parameters)).knowing(knownKeys), (releases, key) -> {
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
