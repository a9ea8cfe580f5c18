package hushcount.server.config;

import static java.util.Objects.requireNonNullElse;

import hushcount.privacy.Caps;
import hushcount.privacy.Estimation;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JacksonException;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** Settings as operators write them. Every fault is an {@link IllegalArgumentException} that names the setting. */
public final class SettingsToml {
    private static final List<String> NAMES = List.of(
            "key",
            "privacy.epsilon",
            "privacy.delta",
            "privacy.lookups",
            "caps.points",
            "caps.per_key",
            "caps.per_hour",
            "caps.repeats",
            "estimate.share",
            "estimate.by",
            "time.lateness",
            "time.earliness",
            "rollups.key",
            "rollups.share",
            "retention.days");

    private SettingsToml() {}

    public static Settings parse(String toml) {
        TomlTable root = new TomlTable("", tree(toml), NAMES);
        TomlTable time = root.table("time");
        return new Settings(
                parameters(root),
                requireNonNullElse(time.duration("lateness"), Settings.DEFAULT.lateness()),
                requireNonNullElse(time.duration("earliness"), Settings.DEFAULT.earliness()),
                requireNonNullElse(root.table("retention").positiveInteger("days"), Settings.DEFAULT.retentionDays()));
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
        lines.add("points = " + caps.points());
        lines.add("per_key = " + caps.perKey());
        if (caps.perHour() > 0) {
            lines.add("per_hour = " + caps.perHour());
        }
        lines.add("repeats = " + quoted(caps.repeats()));
        lines.add("\n[estimate]");
        lines.add("share = " + privacy.estimation().share());
        if (privacy.estimation().enabled()) {
            lines.add(fieldsLine("by", privacy.estimation().by()));
        }
        lines.add("\n[time]");
        lines.add("lateness = \"" + Durations.format(settings.lateness()) + "\"");
        lines.add("earliness = \"" + Durations.format(settings.earliness()) + "\"");
        for (KeySpec rollup : privacy.keys().subList(1, privacy.keys().size())) {
            lines.addAll(List.of("\n[[rollups]]", fieldsLine("key", rollup.fields()), "share = " + rollup.share()));
        }
        if (settings.retentionDays() > 0) {
            lines.addAll(List.of("\n[retention]", "days = " + settings.retentionDays()));
        }
        return String.join("\n", lines) + "\n";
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
                root.strings("key"), defaults.keys().getFirst().fields());
        return Parameters.of(
                        requireNonNullElse(privacy.number("epsilon"), defaults.epsilon()),
                        requireNonNullElse(privacy.number("delta"), defaults.delta()),
                        requireNonNullElse(privacy.choice("lookups", Lookups.class), defaults.lookups()),
                        Caps.withDefaults(
                                caps.positiveInteger("points"),
                                caps.positiveInteger("per_key"),
                                caps.positiveInteger("per_hour"),
                                caps.choice("repeats", Repeats.class)),
                        key,
                        root.tables("rollups").stream()
                                .map(SettingsToml::rollup)
                                .toList())
                .withEstimation(Estimation.withDefaults(estimate.number("share"), estimate.strings("by"), key));
    }

    private static KeySpec rollup(TomlTable table) {
        List<String> fields = table.strings("key");
        Double share = table.number("share");
        if (fields == null || share == null) {
            throw new IllegalArgumentException("rollups." + (fields == null ? "key" : "share")
                    + " is missing: each [[rollups]] needs a key and a share");
        }
        try {
            return new KeySpec(fields, share);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("rollups: " + e.getMessage(), e);
        }
    }

    private static String fieldsLine(String name, List<String> fields) {
        return name + " = " + Json.MAPPER.writeValueAsString(fields).replace("\",\"", "\", \"");
    }

    private static String quoted(Enum<?> choice) {
        return "\"" + choice.name().toLowerCase(Locale.ROOT) + "\"";
    }
}
