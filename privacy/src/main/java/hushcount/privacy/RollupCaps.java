package hushcount.privacy;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;

/** The caps that a rollup was given. Those that are null follow the main key's. */
public record RollupCaps(
        @Nullable Integer points,
        @Nullable Integer perKey,
        @Nullable Repeats repeats) {
    public static final RollupCaps NONE = new RollupCaps(null, null, null);

    public RollupCaps {
        if (points != null) {
            Require.range("rollups.points", points, 1, Caps.MAX_POINTS);
        }
        if (perKey != null) {
            Require.range("rollups.per_key", perKey, 1, Caps.maxPerKey(requireNonNullElse(repeats, Repeats.SQUARED)));
        }
    }

    /**
     * The caps of a configuration file, with null for what it leaves out. As for the main key, a file that gives both
     * {@code points} and {@code per_key} states the whole n² rule, unless it names another.
     */
    public static RollupCaps withDefaults(
            @Nullable Integer points,
            @Nullable Integer perKey,
            @Nullable Repeats repeats,
            @Nullable Repeats mainRepeats) {
        if (repeats != null || points == null || perKey == null) {
            return new RollupCaps(points, perKey, repeats);
        }
        boolean followsMain = mainRepeats != null && perKey <= Caps.maxPerKey(mainRepeats);
        return new RollupCaps(points, perKey, followsMain ? mainRepeats : Repeats.SQUARED);
    }

    /** A rollup needs no cap by the hour: the main key's has been applied to its events. */
    Caps beside(Caps ofMainKey) {
        Caps main = ofMainKey.unpriced();
        int mostOnKey = requireNonNullElse(perKey, inheritedPerKey(main));
        Repeats rule = requireNonNullElse(
                repeats, mostOnKey > Caps.maxPerKey(main.repeats()) ? Repeats.SQUARED : main.repeats());
        Require.that(
                rule != Repeats.SPACED || mostOnKey <= Caps.MAX_PER_KEY_SPACED,
                "a rollup with spaced repeats needs a rollups.per_key of at most " + Caps.MAX_PER_KEY_SPACED);
        return new Caps(
                requireNonNullElse(points, main.points()),
                mostOnKey,
                0,
                rule,
                points == null ? main.selfSetting() : null);
    }

    /** A limit that the cluster chooses can outgrow this rollup's rule long after the settings were accepted. */
    private int inheritedPerKey(Caps main) {
        SelfSetting setting = main.selfSetting();
        return repeats != null && setting != null && setting.perKey() == null
                ? Math.min(main.perKey(), Caps.maxPerKey(repeats))
                : main.perKey();
    }
}
