package hushcount.server.settings;

import static java.util.Objects.requireNonNullElse;

import hushcount.formats.Json;
import hushcount.privacy.Caps;
import hushcount.privacy.KeptShare;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Publishing;
import hushcount.privacy.Repeats;
import hushcount.privacy.RollupCaps;
import hushcount.privacy.RollupRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One {@code [[rollups]]} table of a settings file. */
final class RollupToml {
    private static final List<String> CATALOGUE_COLUMNS =
            List.of("title", "artist", "album", "label", "artist_id", "album_id");
    private static final List<Publishing> PUBLISHING =
            List.of(Publishing.MINUTELY, Publishing.HOURLY, Publishing.DAILY);

    private RollupToml() {}

    static KeySpec parse(TomlTable table, List<String> mainKey, @Nullable Repeats mainRepeats) {
        List<String> named = table.fieldNames("key");
        Double share = table.number("share");
        if (named == null || share == null) {
            throw new IllegalArgumentException("rollups." + (named == null ? "key" : "share")
                    + " is missing: each [[rollups]] needs a key and a share");
        }
        Map<String, List<String>> where = table.valuesByField("where");
        // The filter's fields become part of the key, so that an album's saves cannot be taken for all of its events.
        List<String> fields = Stream.concat(
                        named.stream(), where.keySet().stream().filter(field -> !named.contains(field)))
                .toList();
        Publishing publishing = requireNonNullElse(table.choice("publish", PUBLISHING), Publishing.MINUTELY);
        RollupRule rule = new RollupRule(
                table.isOn("from_catalogue") ? columnsAmong(fields, mainKey) : List.of(), where, publishing);
        RollupCaps caps = caps(table, publishing, mainRepeats);
        try {
            return new KeySpec(fields, share, caps, rule.withKept(kept(table, caps)));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("rollups: " + e.getMessage(), e);
        }
    }

    /** The table names the caps that it was measured under, so that whoever changes them cannot leave it behind. */
    private static KeptShare.Table kept(TomlTable table, RollupCaps caps) {
        List<KeptShare> kept = table.withMembers("kept", "count", "share", "stddev").tables("kept").stream()
                .map(RollupToml::keptShare)
                .toList();
        TomlTable under =
                table.withMembers("kept_under", "points", "per_key", "events").table("kept_under");
        if (kept.isEmpty()) {
            return KeptShare.Table.NONE;
        }
        if (!(Objects.equals(under.positiveInteger("points", Caps.MAX_POINTS), caps.points())
                && Objects.equals(under.positiveInteger("per_key", Caps.MAX_PER_KEY), caps.perKey()))) {
            throw new IllegalArgumentException(
                    "kept holds only for the points and per_key in kept_under, and the rollup has others."
                            + " Remove both settings, and let 'hushcount plan --ask' measure them again");
        }
        return new KeptShare.Table(Math.round(requireNonNullElse(under.number("events"), 0.0)), kept);
    }

    private static KeptShare keptShare(TomlTable row) {
        Double count = row.number("count");
        Double share = row.number("share");
        Double stddev = row.number("stddev");
        if (count == null || share == null || stddev == null) {
            throw new IllegalArgumentException("each row of kept needs a count, a share and a stddev");
        }
        return new KeptShare(Math.round(count), share, stddev);
    }

    /** A stored catalogue has no column of the name of a main key's field. */
    private static List<String> columnsAmong(List<String> fields, List<String> mainKey) {
        List<String> columns = fields.stream()
                .filter(field -> CATALOGUE_COLUMNS.contains(field) && !mainKey.contains(field))
                .toList();
        if (columns.isEmpty()) {
            throw new IllegalArgumentException(
                    "rollups.from_catalogue needs a key with one of the catalogue's columns that the main key lacks, not "
                            + TomlTable.listOf(fields) + "; the columns are " + String.join(", ", CATALOGUE_COLUMNS));
        }
        return columns;
    }

    private static RollupCaps caps(TomlTable table, Publishing publishing, @Nullable Repeats mainRepeats) {
        Integer points = table.positiveInteger("points", Caps.MAX_POINTS);
        Integer perKey = table.positiveInteger("per_key", Caps.MAX_PER_KEY);
        Repeats repeats = table.choice("repeats", Repeats.class);
        if (repeats == null && publishing != Publishing.MINUTELY) {
            boolean exact = publishing == Publishing.HOURLY && perKey != null && perKey <= Caps.MAX_PER_KEY_EXACT;
            return new RollupCaps(points, perKey, exact ? Repeats.EXACT : Repeats.SQUARED);
        }
        return RollupCaps.withDefaults(points, perKey, repeats, mainRepeats);
    }

    static List<String> format(KeySpec rollup) {
        List<String> lines = new ArrayList<>(List.of("\n[[rollups]]", "key = " + TomlTable.listOf(rollup.fields())));
        RollupRule rule = rollup.rule();
        if (!rule.fromCatalogue().isEmpty()) {
            lines.add("from_catalogue = true");
        }
        if (!rule.where().isEmpty()) {
            lines.add(rule.where().entrySet().stream()
                    .map(filter -> Json.MAPPER.writeValueAsString(filter.getKey()) + " = "
                            + TomlTable.listOf(filter.getValue()))
                    .collect(Collectors.joining(", ", "where = { ", " }")));
        }
        if (rollup.standsAlone()) {
            lines.add("publish = " + SettingsToml.quoted(rule.publishing()));
        }
        lines.add("share = " + rollup.share());
        RollupCaps own = rollup.caps();
        SettingsToml.addIfGiven(lines, "points", own.points());
        SettingsToml.addIfGiven(lines, "per_key", own.perKey());
        if (own.repeats() != null) {
            lines.add("repeats = " + SettingsToml.quoted(own.repeats()));
        }
        if (!rule.kept().rows().isEmpty()) {
            lines.add("kept_under = { points = " + own.points() + ", per_key = " + own.perKey() + ", events = "
                    + rule.kept().events() + " }");
            lines.add("kept = [");
            rule.kept()
                    .rows()
                    .forEach(row -> lines.add("  { count = " + row.count() + ", share = " + row.share() + ", stddev = "
                            + row.stddev() + " },"));
            lines.add("]");
        }
        return lines;
    }
}
