package hushcount.cli.read.postgres;

import hushcount.formats.Json;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.read.row.RowLayout;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * The tables for one key. It fills in the names in double braces in their SQL.
 *
 * @param item the field that the catalogue describes, as a rule the track. A rollup may lack it.
 * @param scope that of the exporter's token
 */
record Layout(List<String> fields, String item, Map<String, List<String>> scope) {
    /** It rises only with a change that {@link Installer} cannot make in place. */
    private static final int VERSION = 2;

    private static final Pattern BLANK = Pattern.compile("\\{\\{(\\w+)}}");

    /** A field with one of these names gets {@code key_} in front, as in the HTTP interface. */
    private static final Set<String> OWN_COLUMNS = Set.of(
            "whole",
            "minute",
            "hour",
            "day",
            "first_minute",
            "last_minute",
            "figure",
            "low",
            "high",
            "quality",
            "parts",
            "missing_minutes",
            "delayed",
            "delayed_as_of",
            "listeners",
            "unmeasured",
            "count",
            "stddev",
            "incomplete",
            "embargoed",
            "read_via",
            "period_start",
            "ctid",
            "xmin",
            "xmax",
            "cmin",
            "cmax",
            "tableoid");

    /** Incidents come and go after a row is copied, so the views apply them. OFFSET makes PostgreSQL search them once a row. */
    private static final String MARKS = """
            LATERAL (SELECT EXISTS (SELECT FROM incidents i
                WHERE i.first_minute <= r.last_minute AND r.first_minute <= i.last_minute AND {{touches}}) AS incomplete OFFSET 0) m""";

    private static final String ANSWER = """
            figure,
            CASE WHEN incomplete AND delayed THEN NULL WHEN incomplete AND low < 0 THEN 0 ELSE low END AS low,
            CASE WHEN NOT incomplete THEN high END AS high,
            CASE WHEN figure IS NULL THEN 'unknown' WHEN incomplete AND delayed THEN 'delayed and incomplete'
                WHEN incomplete THEN 'incomplete' ELSE quality END AS quality""";

    private static final String PARTS = """
            ROW(ARRAY[{{key}}], first_minute, last_minute, %s, incomplete, delayed, listeners, unmeasured, count, stddev,
                part_roundings, part_estimate, part_variance, part_bias_down, part_upper_variance, part_upper_bias, part_early,
                part_early_variance, part_late, part_untimed, part_weight, part_refused_weight, part_unbounded, part_guess,
                part_withholds_guess, %s, {{event_fields}}, ARRAY[{{bare_others}}]::text[], NULL)::hushcount_parts AS parts""";

    private static final String SHOWS_RECORD = """
            ({{is_own}} OR (SELECT hushcount_unbound($1, true)) OR NOT c.embargoed AND (SELECT hushcount_unbound($1, false)))""";

    /**
     * A period's rows for a role. Who may see a row with names depends on the catalogues that its day was counted with, which only the
     * cluster has. Such rows are kept from all whom a scope or an embargo binds.
     */
    private static final String FUNCTION_OF_FIGURES = """
            CREATE OR REPLACE FUNCTION hushcount_%1$s(name, timestamptz) RETURNS SETOF %1$s_rows {{as_owner}} AS {{quote}}
                SELECT * FROM %1$s_rows r WHERE %2$s AND hushcount_unbound($1, {{needs_see_ahead}}) AND {{in_export_scope}}
                UNION ALL
                SELECT * FROM %1$s_rows r WHERE %2$s AND NOT hushcount_unbound($1, {{needs_see_ahead}}) AND {{owns_row}} {{quote}}""";

    /** The table itself for a reader who may see all of it, and else the function. views.sql says why. */
    private static final String SHOWN_FIGURES = """
            (SELECT 'table' AS read_via, first_minute AS period_start, * FROM %1$s_rows
                UNION ALL SELECT 'function', p.start, r.*
                FROM hushcount_starts(current_user, '%1$s') p (start), hushcount_%1$s(current_user, p.start) r) r, {{marks}}
            WHERE (read_via = 'table') = (NOT {{hides_tracks_from_all}} AND hushcount_planned_unbound({{needs_see_ahead}})
                AND (SELECT hushcount_unbound(current_user, {{needs_see_ahead}})))""";

    /** The second runs as its caller, so that the incidents are the caller's. */
    private static final String FUNCTIONS_OF_TRACK = """
            CREATE OR REPLACE FUNCTION hushcount_%1$s_of(name, text) RETURNS SETOF %1$s_rows {{as_owner}} AS {{quote}}
                SELECT * FROM %1$s_rows WHERE {{item}} = $2 AND (SELECT hushcount_shows($1, $2)) {{quote}};
            CREATE OR REPLACE FUNCTION %1$s_of(text) RETURNS SETOF %1$s LANGUAGE sql STABLE SET search_path FROM CURRENT AS {{quote}}
                SELECT {{columns_of_%1$s}}
                FROM (SELECT first_minute AS period_start, * FROM hushcount_%1$s_of(current_user, $1)) r, {{marks}} {{quote}}""";

    boolean hasItem() {
        return fields.contains(item);
    }

    /** Whether the key's own fields are names, such as an artist's, which a scope or an embargo may hide. */
    boolean hasNames() {
        return fields.stream().anyMatch(Catalogue.DETAILS::contains);
    }

    /** Whether the present catalogue alone tells whose a row is. */
    boolean goesByCatalogue() {
        return hasItem() && !hasNames();
    }

    boolean isScopedByCatalogue() {
        return scope.keySet().stream().anyMatch(Catalogue.DETAILS::contains);
    }

    /** Whether the catalogue can change which keys the cluster shows to the exporter's token. */
    boolean mayHideKeys() {
        return isScopedByCatalogue() || hasNames();
    }

    /**
     * Whether the token reads the rows of tracks that an incident may not name to it, since it has no record of them. An empty track
     * stands for any of those.
     */
    boolean hasUnrecordedItems() {
        return goesByCatalogue() && !scope.isEmpty() && !isScopedByCatalogue();
    }

    /** What a schema stores, to tell whether it is this export's. */
    String identity() {
        Map<String, SortedSet<String>> sorted = new TreeMap<>();
        scope.forEach((name, values) -> sorted.put(name, new TreeSet<>(values)));
        return Json.MAPPER.writeValueAsString(
                new TreeMap<>(Map.of("version", VERSION, "key", fields, "item", item, "scope", sorted)));
    }

    /** Of one of the cluster's rows. */
    List<String> keyIn(JsonNode row) {
        return fields.stream()
                .map(field -> row.required(RowLayout.fieldColumn(field).name()).asString())
                .toList();
    }

    /** Of a row that starts with the key's columns. */
    List<String> keyIn(ResultSet row) throws SQLException {
        List<String> key = new ArrayList<>();
        for (int field = 1; field <= fields.size(); field++) {
            key.add(Text.original(row.getString(field)));
        }
        return key;
    }

    String sql(String template) {
        return BLANK.matcher(template).replaceAll(blank -> Matcher.quoteReplacement(filling(blank.group(1))));
    }

    private String filling(String blank) {
        List<String> others = fields.stream().filter(name -> !name.equals(item)).toList();
        boolean scopedByCatalogue = isScopedByCatalogue();
        return switch (blank) {
            case "item" -> Text.identifier(Catalogue.DETAILS.contains(item) ? "key_" + item : nameOf(item));
            case "key" -> list(fields, "", column -> column);
            case "key_columns" -> list(fields, "", column -> column + " text COLLATE \"C\" NOT NULL");
            // The rest of the key may be nothing, so these lists start with their comma.
            case "others" -> list(others, ", ", column -> column);
            case "other_columns" -> list(others, ", ", column -> column + " text COLLATE \"C\" NOT NULL");
            case "others_of_row" -> list(others, ", ", column -> "r." + column);
            case "no_others" -> list(others, ", ", _ -> "NULL");
            case "has_others" -> Boolean.toString(!others.isEmpty());
            // An index of the whole key could be too wide for PostgreSQL.
            case "leading" -> Text.identifier(nameOf(hasItem() ? item : fields.getFirst()));
            case "marks" -> sql(MARKS);
            case "answer" -> ANSWER;
            case "parts_of_latest" -> sql(PARTS.formatted(false, "NULL"));
            case "parts_of_label" -> sql(PARTS.formatted(true, "missing_minutes"));
            case "bare_others" -> list(others, "", column -> column);
            case "event_fields" -> eventFields();
            case "rows_may_follow_catalogue" -> Boolean.toString(mayHideKeys());
            case "label_views" -> goesByCatalogue() ? ", label_daily" : "";
            case "touches" -> fields.stream().map(this::touches).collect(Collectors.joining(" AND "));
            case "conditions" -> list(fields, "", column -> column + " text COLLATE \"C\"");
            // A caller could have the inner plans printed, and compiling one for each call would cost more than running
            // it.
            case "as_owner" ->
                "LANGUAGE sql STABLE SECURITY DEFINER SET search_path FROM CURRENT SET debug_print_plan = off SET jit = off";
            // It ends a function's body, so it is too long for any field's name to hold.
            case "quote" -> "$" + "q".repeat(String.join(item, fields).length() + item.length()) + "$";
            case "is_own" -> "c.label = ANY (ARRAY(SELECT label FROM hushcount_rights($1)))";
            case "is_record" -> "released IS DISTINCT FROM '" + CatalogueCopy.NEVER + "'";
            case "shows_record" -> sql(SHOWS_RECORD);
            case "needs_see_ahead" -> Boolean.toString(hasNames());
            case "hides_tracks_from_all" -> Boolean.toString(goesByCatalogue() && scopedByCatalogue);
            case "owns_row" -> goesByCatalogue() ? inCatalogue("{{is_own}}") : "false";
            case "in_export_scope" -> goesByCatalogue() && scopedByCatalogue ? inCatalogue("{{shows_record}}") : "true";
            case "shows_incident" ->
                sql("(SELECT hushcount_unbound($1, {{needs_see_ahead}})) OR {{owns_row}}"
                        + (goesByCatalogue()
                                ? " OR {{item}} IS NULL AND EXISTS (SELECT FROM hushcount_rights($1))"
                                : ""));
            case "function_of_latest" -> sql(FUNCTION_OF_FIGURES.formatted("latest", "true"));
            case "function_of_hourly" -> sql(FUNCTION_OF_FIGURES.formatted("hourly", "first_minute = $2"));
            case "function_of_daily" -> sql(FUNCTION_OF_FIGURES.formatted("daily", "first_minute = $2"));
            case "columns_of_hourly" -> columnsOf(Period.Kind.HOURLY, "period_start AS hour");
            case "columns_of_daily" -> columnsOf(Period.Kind.DAILY, "(period_start AT TIME ZONE 'UTC')::date AS day");
            case "track_of_hourly" -> sql(FUNCTIONS_OF_TRACK.formatted("hourly"));
            case "track_of_daily" -> sql(FUNCTIONS_OF_TRACK.formatted("daily"));
            case "shown_of_latest" -> sql(SHOWN_FIGURES.formatted("latest"));
            case "shown_of_hourly" -> sql(SHOWN_FIGURES.formatted("hourly"));
            case "shown_of_daily" -> sql(SHOWN_FIGURES.formatted("daily"));
            default -> throw new IllegalArgumentException(blank);
        };
    }

    private String touches(String field) {
        String orUnrecorded = field.equals(item) && hasUnrecordedItems()
                ? " OR i.%1$s = '' AND NOT EXISTS (SELECT FROM catalogue c WHERE c.%1$s = r.%1$s)"
                : "";
        return ("coalesce(i.%1$s = r.%1$s" + orUnrecorded + ", true)").formatted(Text.identifier(nameOf(field)));
    }

    private String columnsOf(Period.Kind kind, String time) {
        // The cluster counts those before a period's last minute, and an abandoned day also lacks those after it.
        String missing = "missing_minutes + %d - (extract(epoch FROM last_minute - first_minute) / 60)::integer"
                .formatted(kind.minutes - 1);
        return sql("{{key}}, %s, {{answer}}, %s AS missing_minutes, delayed_as_of, %s"
                .formatted(time, missing, PARTS.formatted(false, missing)));
    }

    /** The part of a row's key that the events themselves carried. The rest came from the catalogue. */
    private String eventFields() {
        List<String> plain = fields.stream()
                .filter(field -> field.equals(item) || !Catalogue.DETAILS.contains(field))
                .toList();
        return hasNames()
                ? sql("CASE WHEN (SELECT names_from_events FROM hushcount_export) THEN ARRAY[{{key}}] ELSE ARRAY[")
                        + list(plain, "", column -> column) + "]::text[] END"
                : sql("ARRAY[{{key}}]");
    }

    private String inCatalogue(String condition) {
        return sql("EXISTS (SELECT FROM catalogue_rows c WHERE c.{{item}} = r.{{item}} AND {{is_record}} AND "
                + condition + ")");
    }

    private static String list(List<String> names, String start, UnaryOperator<String> form) {
        return names.isEmpty()
                ? ""
                : names.stream()
                        .map(name -> form.apply(Text.identifier(nameOf(name))))
                        .collect(Collectors.joining(", ", start, ""));
    }

    private static String nameOf(String field) {
        String bare = field.replaceFirst("^(key_)+", "");
        return OWN_COLUMNS.contains(bare) || bare.startsWith("part_") ? "key_" + field : field;
    }
}
