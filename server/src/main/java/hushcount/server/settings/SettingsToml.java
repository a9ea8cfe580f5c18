package hushcount.server.settings;

import static java.util.Objects.requireNonNullElse;

import hushcount.formats.Json;
import hushcount.privacy.Caps;
import hushcount.privacy.Estimation;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.SelfSetting;
import hushcount.privacy.WatchList;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** Settings as operators write them. Every fault is an {@link IllegalArgumentException} that names the setting. */
public final class SettingsToml {
    public static final List<String> NAMES = List.of(
            "key",
            "privacy.epsilon",
            "privacy.delta",
            "privacy.lookups",
            "caps.points",
            "caps.per_key",
            "caps.per_hour",
            "caps.repeats",
            "caps.expected_events",
            "caps.expected_listeners",
            "caps.prices",
            "estimate.share",
            "estimate.by",
            "time.lateness",
            "time.earliness",
            "rollups.key",
            "rollups.share",
            "rollups.points",
            "rollups.per_key",
            "rollups.repeats",
            "rollups.from_catalogue",
            "rollups.where",
            "rollups.publish",
            "rollups.kept",
            "rollups.kept_under",
            "watch.share",
            "watch.points",
            "retention.days",
            "store.url",
            "store.local_days",
            "cluster.cell_size");

    private SettingsToml() {}

    public static Settings parse(String toml) {
        TomlTable root = new TomlTable("", tree(toml), NAMES);
        TomlTable time = root.table("time");
        Parameters parameters = parameters(root);
        return new Settings(
                parameters,
                requireNonNullElse(time.lateness("lateness"), Settings.DEFAULT.lateness()),
                requireNonNullElse(time.duration("earliness"), Settings.DEFAULT.earliness()),
                requireNonNullElse(
                        root.table("retention").positiveInteger("days", Integer.MAX_VALUE),
                        Settings.DEFAULT.retentionDays()),
                root.table("cluster").positiveInteger("cell_size", Integer.MAX_VALUE),
                watch(root.table("watch"), parameters),
                store(root.table("store")));
    }

    private static @Nullable StoreSettings store(TomlTable table) {
        String url = table.text("url");
        Integer localDays = table.positiveInteger("local_days", Integer.MAX_VALUE);
        if (url == null && localDays != null) {
            throw new IllegalArgumentException("store.local_days needs store.url, where the older days go");
        }
        return url == null ? null : new StoreSettings(StoreAddress.parse(url), localDays);
    }

    /** The default gives way where it does not fit, but a watch list that was asked for must. */
    private static WatchList watch(TomlTable table, Parameters parameters) {
        Double share = table.number("share");
        Integer points = table.positiveInteger("points", Caps.MOST_EXACT_POINTS);
        WatchList watch = new WatchList(
                requireNonNullElse(share, WatchList.DEFAULT.share()),
                requireNonNullElse(points, WatchList.DEFAULT.points()));
        if ((share != null || points != null) && watch.share() > 0 && !watch.fitsBeside(parameters)) {
            throw new IllegalArgumentException(
                    "watch.share must be under what the rollups leave for the key, and cannot go with seven rollups");
        }
        return watch;
    }

    /**
     * The settings that are to replace the current ones. What a file leaves out returns to its default, so one that is
     * empty or cut short could weaken the guarantee unnoticed. It must say so.
     */
    public static Settings parseReplacement(String toml, Settings current) {
        Settings next = parse(toml);
        JsonNode given = tree(toml);
        if (given.valueStream().allMatch(value -> value.isObject() && value.isEmpty())) {
            throw new IllegalArgumentException(
                    "it has no settings, as a failed `admin config show` leaves it. To return"
                            + " to the defaults, give at least privacy.epsilon");
        }
        Parameters before = current.privacy();
        Parameters after = next.privacy();
        requireStated(given, "epsilon", after.epsilon() > before.epsilon(), before.epsilon(), after.epsilon());
        requireStated(given, "delta", after.delta() > before.delta(), before.delta(), after.delta());
        return next;
    }

    private static void requireStated(JsonNode given, String name, boolean rises, double before, double after) {
        if (rises && !given.path("privacy").has(name)) {
            throw new IllegalArgumentException("it leaves out privacy." + name + ", which would rise from " + before
                    + " to its default of " + after + ". Give the value that you want");
        }
    }

    /** Text that {@link #parse} reads back as the same settings. */
    public static String format(Settings settings) {
        Parameters privacy = settings.privacy();
        Caps caps = privacy.caps();
        List<String> lines = new ArrayList<>();
        lines.add(fieldsLine("key", privacy.keys().getFirst().fields()));
        lines.add("\n[privacy]");
        lines.add("epsilon = " + privacy.epsilon());
        lines.add("delta = " + privacy.delta());
        lines.add("lookups = " + quoted(privacy.lookups()));
        lines.add("\n[caps]");
        SelfSetting selfSetting = caps.selfSetting();
        if (selfSetting == null) {
            lines.add("points = " + caps.points());
            lines.add("per_key = " + caps.perKey());
            addIfGiven(lines, "per_hour", caps.perHour() == 0 ? null : caps.perHour());
        } else {
            lines.add("# Without points, each day's caps follow from the day before.");
            addIfGiven(lines, "per_key", selfSetting.perKey());
            addIfGiven(lines, "expected_events", selfSetting.expectedEvents());
            addIfGiven(lines, "expected_listeners", selfSetting.expectedListeners());
            if (!selfSetting.allowsPrices()) {
                lines.add("prices = false");
            }
        }
        lines.add("repeats = " + quoted(caps.repeats()));
        lines.add("\n[estimate]");
        lines.add("share = " + privacy.estimation().share());
        if (privacy.estimation().enabled()) {
            lines.add(fieldsLine("by", privacy.estimation().by()));
        }
        lines.add("\n[time]");
        lines.add("lateness = \"" + settings.lateness().spelt() + "\"");
        lines.add("earliness = \"" + Durations.format(settings.earliness()) + "\"");
        privacy.rollups().forEach(rollup -> lines.addAll(RollupToml.format(rollup)));
        if (!settings.watch().equals(WatchList.DEFAULT)) {
            lines.addAll(List.of(
                    "\n[watch]",
                    "share = " + settings.watch().share(),
                    "points = " + settings.watch().points()));
        }
        if (settings.retentionDays() > 0) {
            lines.addAll(List.of("\n[retention]", "days = " + settings.retentionDays()));
        }
        StoreSettings store = settings.store();
        if (store != null) {
            lines.addAll(List.of("\n[store]", "url = " + Json.MAPPER.writeValueAsString(store.address())));
            addIfGiven(lines, "local_days", store.localDays());
        }
        if (settings.cellSize() != null) {
            lines.addAll(List.of("\n[cluster]", "cell_size = " + settings.cellSize()));
        }
        return String.join("\n", lines) + "\n";
    }

    static void addIfGiven(List<String> lines, String name, @Nullable Integer value) {
        if (value != null) {
            lines.add(name + " = " + value);
        }
    }

    private static JsonNode tree(String toml) {
        try {
            // Some editors start a file with a byte-order mark.
            return new TomlMapper().readTree(toml.replaceFirst("^\\x{FEFF}", ""));
        } catch (JacksonException e) {
            TokenStreamLocation at = e.getLocation();
            List<String> lines = toml.lines().toList();
            int line = at == null ? 0 : Math.min(at.getLineNr(), lines.size());
            String where = line < 1
                    ? ""
                    : " at line " + line + " (" + lines.get(line - 1).strip() + ")";
            throw new IllegalArgumentException("not valid TOML" + where + ": " + e.getOriginalMessage(), e);
        }
    }

    private static Parameters parameters(TomlTable root) {
        Parameters defaults = Settings.DEFAULT.privacy();
        TomlTable privacy = root.table("privacy");
        TomlTable caps = root.table("caps");
        TomlTable estimate = root.table("estimate");
        List<String> key = requireNonNullElse(
                root.fieldNames("key"), defaults.keys().getFirst().fields());
        return Parameters.of(
                        requireNonNullElse(privacy.number("epsilon"), defaults.epsilon()),
                        requireNonNullElse(privacy.number("delta"), defaults.delta()),
                        requireNonNullElse(privacy.choice("lookups", Lookups.class), defaults.lookups()),
                        caps(caps),
                        key,
                        root.tables("rollups").stream()
                                .map(rollup -> RollupToml.parse(rollup, key, caps.choice("repeats", Repeats.class)))
                                .toList())
                .withEstimation(Estimation.withDefaults(estimate.number("share"), estimate.fieldNames("by"), key));
    }

    private static Caps caps(TomlTable table) {
        Caps caps = Caps.withDefaults(
                        table.positiveInteger("points", Caps.MAX_POINTS),
                        table.positiveInteger("per_key", Caps.MAX_PER_KEY),
                        table.positiveInteger("per_hour", Caps.MAX_PER_HOUR),
                        table.choice("repeats", Repeats.class))
                .expecting(
                        table.positiveInteger("expected_events", Caps.MAX_POINTS),
                        table.positiveInteger("expected_listeners", Integer.MAX_VALUE));
        return table.isOff("prices") ? caps.forbiddingPrices() : caps;
    }

    private static String fieldsLine(String name, List<String> fields) {
        return name + " = " + TomlTable.listOf(fields);
    }

    static String quoted(Enum<?> choice) {
        return "\"" + choice.name().toLowerCase(Locale.ROOT) + "\"";
    }
}
