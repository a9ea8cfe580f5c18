package hushcount.server.catalogue;

import hushcount.formats.Json;
import hushcount.formats.input.KeyRecords;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Splits the cells of one of a catalogue's columns that hold several names, and notices lists that were left whole. */
final class ListCells {
    /** Names have commas of their own, as "Tyler, The Creator" does, so a few cells prove nothing. */
    private static final int SUSPICIOUS_ONE_IN = 20;

    private static final Pattern OTHER_SEPARATOR = Pattern.compile(", ?|; ?| ?\\| ?| / | feat\\. | ft\\. ");
    private static final Pattern OWN_SEPARATOR = Pattern.compile(Pattern.quote(Catalogue.VALUE_SEPARATOR) + "|;$");
    /** Titles and albums have semicolons of their own, as "Symphony No. 1; Tragic Overture" does. */
    private static final List<String> SPLIT_BY_DEFAULT = List.of("artist", "artist_id", "label", Catalogue.RELEASED);

    private final String column;
    private final @Nullable Pattern separator;
    /** Null if the user has said how the column is split, or if its lists would change no sum. */
    private final @Nullable Pattern suspect;

    private final Map<String, Long> cellsBySuspect = new TreeMap<>();
    private long filledCells;

    /** @param chosen the user's separator, or empty text for none */
    ListCells(String column, @Nullable String chosen) {
        this.column = column;
        if (chosen != null) {
            separator = chosen.isEmpty() ? null : Pattern.compile(Pattern.quote(chosen));
            suspect = null;
        } else {
            separator = SPLIT_BY_DEFAULT.contains(column) ? OWN_SEPARATOR : null;
            suspect = switch (column) {
                case "artist" -> OTHER_SEPARATOR;
                case "album" -> OWN_SEPARATOR;
                default -> null;
            };
        }
    }

    /**
     * The cell's names, or empty text alone if it has none.
     *
     * @param items the elements of a JSON array that stood in the cell's place, which are never split further
     */
    List<String> split(String cell, List<String> items) {
        List<String> listed = items.isEmpty() ? arrayIn(cell) : items;
        if (!listed.isEmpty()) {
            return cleaned(listed.stream());
        }
        List<String> names = separator != null && separator.matcher(cell).find()
                ? cleaned(separator.splitAsStream(cell))
                : List.of(KeyRecords.withoutOuterSpaces(cell));
        if (suspect != null && !cell.isEmpty()) {
            filledCells++;
            names.stream()
                    .map(suspect::matcher)
                    .filter(Matcher::find)
                    .findFirst()
                    .ifPresent(found -> cellsBySuspect.merge(found.group(), 1L, Long::sum));
        }
        return names;
    }

    /** Databases write an array into a CSV cell as JSON. */
    private List<String> arrayIn(String cell) {
        if (separator == null || !cell.startsWith("[") || !cell.endsWith("]")) {
            return List.of();
        }
        try {
            String[] names = Json.MAPPER.readValue(cell, String[].class);
            return names.length == 0
                    ? List.of("")
                    : cell.contains("\"")
                            ? Stream.of(names)
                                    .map(name -> name == null ? "" : name)
                                    .toList()
                            : List.of();
        } catch (JacksonException name) {
            // Such as "[unknown]".
            return List.of();
        }
    }

    private static List<String> cleaned(Stream<String> names) {
        List<String> filled = names.map(KeyRecords::withoutOuterSpaces)
                .filter(name -> !name.isEmpty())
                .toList();
        return filled.isEmpty() ? List.of("") : filled;
    }

    /** A warning, if many cells that were read as one name look like lists. */
    Optional<String> note() {
        return cellsBySuspect.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .filter(most -> most.getKey().equals(Catalogue.VALUE_SEPARATOR)
                        || most.getValue() * SUSPICIOUS_ONE_IN >= filledCells)
                .map(most -> String.format(
                        Locale.ROOT,
                        "Cells of %1$s that hold '%2$s', and were each read as one name: %3$,d of %4$,d. If they are lists, sums by %1$s are too low: store it again with --split '%1$s=%2$s'.",
                        column,
                        most.getKey(),
                        most.getValue(),
                        filledCells));
    }
}
