package hushcount.cli.plan;

import hushcount.privacy.Parameters;
import hushcount.privacy.RollupRule;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What some settings give on one rollup's keys. Its refused events include those that the main key refused.
 *
 * @param bySetting empty if the audience's events lack one of the rollup's fields, or if it is not a plain one
 */
record RollupOutlooks(int keyIndex, List<String> fields, Map<Parameters, Outlook> bySetting) {
    /** For each rollup of settings that differ only in their caps, given by their outlooks on the main key. */
    static List<RollupOutlooks> of(Audience audience, Collection<Outlook> onMainKey) {
        List<Parameters> settings =
                onMainKey.stream().map(Outlook::parameters).distinct().toList();
        Parameters any = settings.getFirst();
        return IntStream.range(1, any.keys().size())
                .mapToObj(keyIndex -> new RollupOutlooks(
                        keyIndex,
                        any.keys().get(keyIndex).fields(),
                        Stream.of(any.keys().get(keyIndex))
                                .filter(rollup -> rollup.rule().equals(RollupRule.PLAIN))
                                .flatMap(_ -> audience.byRollup(any, keyIndex).stream())
                                .flatMap(byRollup -> Projection.of(byRollup, settings).stream())
                                .collect(Collectors.toMap(Outlook::parameters, outlook -> outlook))))
                .toList();
    }

    String name() {
        return String.join(",", fields);
    }

    boolean wasSimulated() {
        return !bySetting.isEmpty();
    }

    Outlook beside(Outlook onMainKey) {
        return Objects.requireNonNull(bySetting.get(onMainKey.parameters()));
    }
}
