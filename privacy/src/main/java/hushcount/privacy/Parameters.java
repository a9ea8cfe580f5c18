package hushcount.privacy;

import hushcount.privacy.admission.CapRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The settings that decide a day's guarantee and accuracy.
 *
 * @param keys the main key, then the rollups; their shares add up to 1
 * @param versions stored format 1 names none, and has the first
 */
public record Parameters(
        double epsilon,
        double delta,
        Lookups lookups,
        Caps caps,
        List<KeySpec> keys,
        Estimation estimation,
        RuleVersions versions) {
    public static final int MAX_KEYS = 8;

    /** Only a test cluster may go above this epsilon. */
    public static final double MAX_PRODUCTION_EPSILON = 20;

    /** From this epsilon on there is no guarantee to keep, and the noise rounds to zero whatever the caps. */
    public static final double EXACT_EPSILON = 1e7;

    private static final List<String> DEFAULT_KEY = List.of("track", "region");

    public static final Parameters DEFAULT = of(2, 1e-9, Lookups.ANY, Caps.DEFAULT, DEFAULT_KEY, List.of())
            .withEstimation(Estimation.withDefaults(null, null, DEFAULT_KEY));

    public Parameters {
        Require.range("privacy.epsilon", epsilon, 0.01, 1e12);
        Require.range("privacy.delta", delta, 1e-13, 0.1);
        Objects.requireNonNull(lookups, "privacy.lookups");
        keys = List.copyOf(keys);
        versions = Objects.requireNonNullElse(versions, RuleVersions.FIRST);
        Require.range("the number of rollups", keys.size() - 1, 0, MAX_KEYS - 1);
        Require.that(
                keys.stream().mapToInt(KeySpec::shareUnits).sum() == KeySpec.UNITS,
                "the shares of the key and its rollups must add up to 1");
        Require.that(
                keys.stream().map(key -> Set.copyOf(key.fields())).distinct().count() == keys.size(),
                "rollups must differ in their fields from the key and from each other");
        Require.that(
                keys.getFirst().fields().containsAll(estimation.by())
                        && Set.copyOf(estimation.by()).size() == estimation.by().size(),
                "estimate.by may only name fields of the key, each once");
        Require.that(
                keys.stream()
                        .limit(versions.rollupsHaveOwnCaps() ? 1 : MAX_KEYS)
                        .allMatch(key -> key.caps().equals(RollupCaps.NONE)),
                "only a rollup can have caps of its own, and not under the first cap rule");
        Require.that(
                keys.stream()
                        .limit(versions.rollupsHaveOwnCaps() ? 1 : MAX_KEYS)
                        .allMatch(key -> key.rule().equals(RollupRule.PLAIN)),
                "only a rollup can have a filter, a timetable or the catalogue's fields, and not under the first cap rule");
        Require.that(
                !caps.selfSet() || versions.capsCanSetThemselves(),
                "caps cannot set themselves under the first cap rule");

        var _ = Budget.of(epsilon, delta, caps, keys, estimation, versions); // Refuses what cannot be calibrated.
    }

    public Parameters(
            double epsilon, double delta, Lookups lookups, Caps caps, List<KeySpec> keys, Estimation estimation) {
        this(epsilon, delta, lookups, caps, keys, estimation, RuleVersions.NEWEST);
    }

    /** Parameters whose main key gets the share that the rollups leave, without estimates. */
    public static Parameters of(
            double epsilon, double delta, Lookups lookups, Caps caps, List<String> key, List<KeySpec> rollups) {
        return new Parameters(epsilon, delta, lookups, caps, keysOf(key, rollups), Estimation.NONE);
    }

    private static List<KeySpec> keysOf(List<String> key, List<KeySpec> rollups) {
        int left =
                KeySpec.UNITS - rollups.stream().mapToInt(KeySpec::shareUnits).sum();
        Require.that(left > 0, "each rollups.share must leave some budget for the key: together they must be under 1");
        List<KeySpec> keys = new ArrayList<>(rollups);
        keys.addFirst(new KeySpec(key, (double) left / KeySpec.UNITS));
        return keys;
    }

    public List<KeySpec> rollups() {
        return keys.subList(1, keys.size());
    }

    /** With other rollups, and what they leave for the main key. Empty if the budget is too small for them. */
    public Optional<Parameters> tryRollups(List<KeySpec> rollups) {
        List<KeySpec> all = keysOf(keys.getFirst().fields(), rollups);
        return Budget.canBeKept(epsilon, delta, caps, all, estimation, versions)
                ? Optional.of(new Parameters(epsilon, delta, lookups, caps, all, estimation, versions))
                : Optional.empty();
    }

    /** Whether ledgers need the day's catalogue to make its keys. */
    public boolean needCatalogue() {
        return keys.stream().anyMatch(key -> !key.rule().fromCatalogue().isEmpty());
    }

    /** Whether a budget of that epsilon is large enough for these caps. */
    public boolean canHaveEpsilon(double other) {
        return Budget.canBeKept(other, delta, caps, keys, estimation, versions);
    }

    public Parameters withEpsilon(double newEpsilon) {
        return new Parameters(newEpsilon, delta, lookups, caps, keys, estimation, versions);
    }

    public Parameters withCaps(Caps newCaps) {
        return new Parameters(epsilon, delta, lookups, newCaps, keys, estimation, versions);
    }

    public Parameters withEstimation(Estimation newEstimation) {
        return new Parameters(epsilon, delta, lookups, caps, keys, newEstimation, versions);
    }

    /** Under rules that have no self-set caps, the caps become fixed. */
    public Parameters withVersions(RuleVersions newVersions) {
        Caps kept = newVersions.capsCanSetThemselves() ? caps : caps.fixed();
        return new Parameters(epsilon, delta, lookups, kept, keys, estimation, newVersions);
    }

    /** With the caps that hold after a {@link Rise} by this factor. */
    public Parameters risen(int factor) {
        return factor == 1 ? this : withCaps(caps.risen(factor));
    }

    /** With the points that pay for {@link Prices} of this mean. */
    public Parameters priced(double meanPrice) {
        return withCaps(caps.priced(meanPrice));
    }

    /** Empty if the budget is too small for these caps. */
    public Optional<Parameters> tryCaps(Caps newCaps) {
        return Budget.canBeKept(epsilon, delta, newCaps, keys, estimation, versions)
                ? Optional.of(withCaps(newCaps))
                : Optional.empty();
    }

    /** Stored settings under those rules, unless their budget is too small for those rules' further tallies. */
    public Parameters upgradedTo(RuleVersions rules) {
        return Budget.canBeKept(epsilon, delta, caps, keys, estimation, rules) ? withVersions(rules) : this;
    }

    /** The caps of the main key or of a rollup. */
    public Caps capsOf(int keyIndex) {
        return keyIndex == 0 ? caps : keys.get(keyIndex).caps().beside(caps);
    }

    /** The most keys of all kinds that one listener can add to in a day, since each costs at least a point. */
    public int mostKeysTouched() {
        return IntStream.range(0, keys.size()).map(key -> capsOf(key).points()).sum();
    }

    /** How many keys, from the main key on, have a {@link CapRule} and {@link Tallies} of their own. */
    public int capRules() {
        return versions.rollupsHaveOwnCaps() ? keys.size() : 1;
    }

    public boolean keepsIdsAllDay() {
        return !(versions.hasOlderTables() && hasLargeCaps(0));
    }

    /** Whether ledgers bound their memory of a listener for this key, so that a filter may overstate its plays. */
    public boolean hasLargeCaps(int keyIndex) {
        return versions.boundsState() && capsOf(keyIndex).points() > Caps.MOST_EXACT_POINTS;
    }

    /** Every field that some key needs of an event, once, in the order of first use. */
    public List<String> fields() {
        return keys.stream()
                .flatMap(key -> key.fields().stream()
                        .filter(field -> !key.rule().fromCatalogue().contains(field)))
                .distinct()
                .toList();
    }

    /** A rollup that stands alone has no tallies to make estimates from. */
    public boolean hasTallies(int keyIndex) {
        return estimation.enabled() && !keys.get(keyIndex).standsAlone();
    }

    /** The index of the key that has exactly these fields, or -1. */
    public int indexOfKey(Set<String> fields) {
        for (int index = 0; index < keys.size(); index++) {
            if (Set.copyOf(keys.get(index).fields()).equals(fields)) {
                return index;
            }
        }
        return -1;
    }
}
