package hushcount.privacy.adaptive;

import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.WatchList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The keys that days can get under some settings. The catalogue decides whether a day has the watch list, and which of the rollups that
 * need its columns. Each choice moves the main key's share, and with it what the day costs.
 */
public record PossiblePlans(Parameters settings, WatchList watch) {
    public PossiblePlans withEpsilon(double epsilon) {
        return new PossiblePlans(settings.withEpsilon(epsilon), watch);
    }

    /** The most that so many days can add up to. */
    public Guarantee guaranteeOf(int days) {
        return all().map(plan -> Guarantee.ofDays(Collections.nCopies(days, plan)))
                .max(Comparator.comparingDouble(Guarantee::epsilon))
                .orElseThrow();
    }

    Stream<Parameters> all() {
        String track = settings.keys().getFirst().fields().getFirst();
        return rollupChoices().stream()
                .flatMap(rollups -> settings.tryRollups(rollups).stream())
                .flatMap(plan -> Stream.of(plan, watch.addTo(plan, track)))
                .distinct();
    }

    /** Rollups that need the same columns come and go together. */
    private List<List<KeySpec>> rollupChoices() {
        List<List<KeySpec>> choices = new ArrayList<>(List.of(settings.rollups()));
        List<List<String>> needs = settings.rollups().stream()
                .map(rollup -> rollup.rule().fromCatalogue())
                .filter(columns -> !columns.isEmpty())
                .distinct()
                .toList();
        for (List<String> lacked : needs) {
            choices.addAll(choices.stream()
                    .map(rollups -> rollups.stream()
                            .filter(rollup -> !rollup.rule().fromCatalogue().equals(lacked))
                            .toList())
                    .toList());
        }
        return choices;
    }
}
