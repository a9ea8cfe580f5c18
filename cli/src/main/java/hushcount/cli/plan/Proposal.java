package hushcount.cli.plan;

import hushcount.cli.api.Failure;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.KeptShare;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.RollupCaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shares and caps that answer some questions for the least of the budget. The cheapest questions are served first. One that the
 * rest cannot buy keeps its share, with the caps that come closest.
 *
 * @param current by question, as is {@code proposed}
 */
record Proposal(Parameters given, Parameters parameters, List<RollupForecast> current, List<RollupForecast> proposed) {
    /** The questions get at most this part of what they and the main key have together. */
    static final double MOST_FOR_QUESTIONS = 0.5;

    private static final double LEAST_SHARE = 0.001;
    private static final List<Double> STEPS = List.of(0.5, 1.0, 2.0);

    /**
     * Searches for the shares and caps.
     *
     * @param audience whose groups are the questions' rollups
     * @param watchShare what the watch list takes from the main key on a day with new releases
     */
    static Proposal search(
            Audience audience, Parameters given, List<Question> questions, double watchShare, KeptTables tables) {
        List<Search> searches = start(audience, given, questions);
        double budget = MOST_FOR_QUESTIONS
                * (given.keys().getFirst().share()
                        - watchShare
                        + searches.stream()
                                .mapToDouble(search -> search.current.rollup().share())
                                .sum());
        Map<Search, RollupForecast> chosen = new HashMap<>();
        searches.forEach(search -> chosen.put(search, search.cheapestWithin(budget)));
        double left = budget - LEAST_SHARE * searches.size();
        for (Search search : searches.stream()
                .sorted(Comparator.comparingDouble(
                        one -> Objects.requireNonNull(chosen.get(one)).shareNeeded()))
                .toList()) {
            left = Math.max(0, left) + LEAST_SHARE;
            RollupForecast cheapest = Objects.requireNonNull(chosen.get(search));
            RollupForecast best = cheapest.shareNeeded() <= left
                    ? cheapest.withShare(cheapest.shareNeeded())
                    : search.closestAt(Math.min(left, search.current.rollup().share()));
            left -= best.rollup().share();
            chosen.put(search, best);
        }
        return of(given, searches, searches.stream().map(chosen::get).toList(), tables);
    }

    /** The given shares and caps, with new tables of what they keep. */
    static Proposal measure(Audience audience, Parameters given, List<Question> questions, KeptTables tables) {
        List<Search> searches = start(audience, given, questions);
        return of(
                given, searches, searches.stream().map(search -> search.current).toList(), tables);
    }

    private static List<Search> start(Audience audience, Parameters given, List<Question> questions) {
        return IntStream.range(0, questions.size())
                .mapToObj(group -> new Search(audience, given, group, questions.get(group)))
                .toList();
    }

    private static Proposal of(
            Parameters given, List<Search> searches, List<RollupForecast> chosen, KeptTables tables) {
        List<KeySpec> rollups = new ArrayList<>(given.rollups());
        for (int question = 0; question < searches.size(); question++) {
            Search search = searches.get(question);
            rollups.set(search.keyIndex - 1, search.withKeptShares(chosen.get(question), tables));
        }
        return new Proposal(
                given,
                given.tryRollups(rollups)
                        .orElseThrow(() -> new Failure("the rollups leave no budget for the main key")),
                searches.stream().map(search -> search.current).toList(),
                chosen);
    }

    /** Climbs from one rollup's given caps, by doubling and halving them. */
    private static final class Search {
        private final Parameters given;
        private final Question question;
        private final int keyIndex;
        private final KeptShares shares;
        private final Map<RollupCaps, RollupForecast> tried = new LinkedHashMap<>();
        private final RollupForecast current;

        Search(Audience audience, Parameters given, int group, Question question) {
            this.given = given;
            this.question = question;
            keyIndex = question.keyIndexIn(given);
            shares = new KeptShares(audience, group, keyIndex, question);
            attempt(Stream.of(given.keys().get(keyIndex).caps()));
            current = tried.values().iterator().next();
        }

        RollupForecast cheapestWithin(double budget) {
            return climb(Comparator.comparingDouble((RollupForecast one) -> Math.min(one.shareNeeded(), 1))
                    .thenComparingDouble(one -> one.withShare(budget).error()));
        }

        RollupForecast closestAt(double share) {
            return climb(Comparator.comparingDouble(one -> one.withShare(share).error()))
                    .withShare(share);
        }

        private RollupForecast climb(Comparator<RollupForecast> order) {
            while (true) {
                RollupForecast best = tried.values().stream().min(order).orElseThrow();
                if (!attempt(around(best))) {
                    return best;
                }
            }
        }

        /** Twice the repeats cost up to four times the points. */
        private static Stream<RollupCaps> around(RollupForecast centre) {
            var repeats = Objects.requireNonNull(centre.rollup().caps().repeats());
            return STEPS.stream()
                    .flatMap(perKey -> STEPS.stream()
                            .map(points -> new RollupCaps(
                                    Math.clamp(Advice.rounded(perKey * points * centre.points()), 1, Caps.MAX_POINTS),
                                    Math.clamp(Math.round(perKey * centre.perKey()), 1, Caps.maxPerKey(repeats)),
                                    repeats)));
        }

        /** A table that the settings came with was measured under other caps, so it never stays. */
        KeySpec withKeptShares(RollupForecast chosen, KeptTables tables) {
            KeySpec rollup = chosen.rollup();
            KeptShare.Table table = chosen.estimated()
                    ? tables.of(shares, dayUnder(rollup.caps()).orElseThrow(), chosen.dailyNoise())
                    : KeptShare.Table.NONE;
            return new KeySpec(
                    rollup.fields(),
                    rollup.share(),
                    rollup.caps(),
                    rollup.rule().withKept(table));
        }

        /** Empty if the budget is too small for these caps. */
        private Optional<Calibration> dayUnder(RollupCaps caps) {
            KeySpec rollup = given.keys().get(keyIndex);
            List<KeySpec> rollups = new ArrayList<>(given.rollups());
            rollups.set(keyIndex - 1, new KeySpec(rollup.fields(), rollup.share(), caps, rollup.rule()));
            return given.tryRollups(rollups).map(Calibration::of);
        }

        /** False if all have been tried. */
        private boolean attempt(Stream<RollupCaps> candidates) {
            List<Calibration> settings = candidates
                    .distinct()
                    .filter(caps -> !tried.containsKey(caps))
                    .flatMap(caps -> dayUnder(caps).stream())
                    .toList();
            if (settings.isEmpty()) {
                return false;
            }
            List<KeyPool.Kept> measured =
                    settings.parallelStream().map(shares::under).toList();
            boolean estimated = question.isEstimatedIn(given);
            for (int setting = 0; setting < measured.size(); setting++) {
                Calibration day = settings.get(setting);
                KeySpec changed = day.parameters().keys().get(keyIndex);
                double noise =
                        day.stddev(keyIndex, Minutes.PER_DAY - 1) / Math.sqrt(question.days()) / question.events();
                KeyPool.Kept kept = measured.get(setting);
                tried.put(
                        changed.caps(),
                        new RollupForecast(question, changed, kept.share(), noise, kept.stddev(), estimated));
            }
            return true;
        }
    }
}
