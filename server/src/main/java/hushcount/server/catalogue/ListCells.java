package hushcount.server.catalogue;

import hushcount.formats.input.BadInputException;
import hushcount.formats.input.KeyRecords;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Splits the cells of one of a catalogue's columns that hold several names, and notices lists that were left whole. */
final class ListCells {
    /** Names have commas of their own, as "Tyler, The Creator" does, so a few cells prove nothing. */
    private static final int SUSPICIOUS_ONE_IN = 20;

    private static final int MOST_REMEMBERED = 10_000;

    /** Names that were taken from a page may have HTML's entities. */
    private static final String NO_ENTITY_ENDS = "(?<!&(amp|quot|apos|lt|gt|#\\d{2,5}))";

    private static final Pattern OTHER_SEPARATOR =
            Pattern.compile(", ?|" + NO_ENTITY_ENDS + "; ?| ?\\| ?| / | feat\\. | ft\\. ");
    private static final Pattern OWN_SEPARATOR =
            Pattern.compile(NO_ENTITY_ENDS + "(" + Pattern.quote(Catalogue.VALUE_SEPARATOR) + "|;$)");
    /** Titles and albums have semicolons of their own, as "Symphony No. 1; Tragic Overture" does. */
    private static final List<String> SPLIT_BY_DEFAULT = List.of("artist", "artist_id", "label", Catalogue.RELEASED);

    /** In place of a separator, it says that the cells are {@link PrintedLists} whose names may be bare. */
    private static final String BRACKETS = "[]";

    private final String column;
    private final @Nullable Pattern separator;
    /** Null if the user has said how the column is split, or if its lists would change no sum. */
    private final @Nullable Pattern suspect;

    private final Map<String, Long> cellsBySuspect = new TreeMap<>();
    /** The first artists, in the order of the file. */
    private final Set<String> artists = new LinkedHashSet<>();

    private final boolean isChosen;
    private final boolean hasChosenSeparator;
    private boolean holdsBareLists;
    /** PostgreSQL quotes only the names that need it, so bare ones may follow. */
    private boolean beganWithLists;

    private long filledCells;
    private long bracketedCells;
    private String bracketedExample = "";

    /** @param chosen the user's separator, or empty text for none */
    ListCells(String column, @Nullable String chosen) {
        this.column = column;
        isChosen = chosen != null && (chosen.isEmpty() || chosen.equals(BRACKETS));
        hasChosenSeparator = chosen != null && !isChosen;
        holdsBareLists = BRACKETS.equals(chosen);
        if (chosen != null) {
            separator = isChosen ? null : Pattern.compile(Pattern.quote(chosen));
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
     * A name may be in brackets, as {@code [unknown]} is. But a column of lists has every cell in them, so it is one if its first
     * cells all are, and differ. {@link #split} holds the other cells to that.
     */
    void learnFrom(Stream<String> firstCells) {
        List<String> filled =
                firstCells.filter(cell -> !cell.isEmpty()).distinct().toList();
        beganWithLists = separator != null
                && !filled.isEmpty()
                && filled.stream()
                        .allMatch(cell -> PrintedLists.withQuotes(cell).isPresent());
        holdsBareLists |= separator != null
                && filled.size() > 1
                && !beganWithLists
                && filled.stream().allMatch(cell -> PrintedLists.inAnyForm(cell).isPresent());
    }

    /**
     * The cell's names, or empty text alone if it has none.
     *
     * @param items the elements of a JSON array that stood in the cell's place, which are never split further
     */
    List<String> split(String cell, List<String> items, long line) throws BadInputException {
        if (!items.isEmpty() || cell.isEmpty()) {
            return cleaned(items.stream());
        }
        filledCells++;
        List<String> names = namesIn(cell, line);
        for (String name : names) {
            if (isPrintout(name)) {
                throw new BadInputException(
                        "line %1$d: \"%2$s\" (%3$.60s) is how a program prints a value. Give --split '%2$s=%5$s' if it is a name, and otherwise %4$s"
                                .formatted(
                                        line,
                                        column,
                                        name.replaceAll("\\p{Cntrl}", "?"),
                                        name.equals(cell)
                                                        && PrintedLists.inAnyForm(cell)
                                                                .isPresent()
                                                ? "--split '" + column + "=[]'"
                                                : "export the names alone, as in Ada; Bo",
                                        separator == null ? "" : Catalogue.VALUE_SEPARATOR));
            }
        }
        return names;
    }

    /** Titles and albums are freer, so there only a list of quoted names is taken for one. */
    private boolean isPrintout(String name) {
        if (hasChosenSeparator) {
            return false;
        }
        if (separator != null || holdsBareLists) {
            return PrintedLists.isPrintout(name);
        }
        return !isChosen
                && name.matches("(?s)[\\[{].+")
                && PrintedLists.withQuotes(name)
                        .filter(names -> !names.isEmpty())
                        .isPresent();
    }

    private List<String> namesIn(String cell, long line) throws BadInputException {
        Optional<List<String>> listed = PrintedLists.ofNumbers(cell)
                .filter(_ -> Catalogue.NAME_COLUMNS.containsKey(column))
                .or(() -> holdsBareLists || beganWithLists
                        ? PrintedLists.inAnyForm(cell)
                        : PrintedLists.withQuotes(cell));
        if (listed.isPresent() && (holdsBareLists || separator != null)) {
            return cleaned(listed.get().stream());
        }
        if (holdsBareLists && !isChosen) {
            throw new BadInputException(("line %1$d: \"%2$s\" is no list in brackets, unlike the cells before it. Give"
                            + " --split '%2$s=[]' if those are lists, and --split %2$s= if they are names")
                    .formatted(line, column));
        }
        if (listed.isPresent() ? !isChosen : mayBeList(cell)) {
            bracketedExample = bracketedCells++ == 0 ? cell : bracketedExample;
            return List.of(cell);
        }
        List<String> names = separator != null && separator.matcher(cell).find()
                ? cleaned(separator.splitAsStream(cell))
                : List.of(KeyRecords.withoutOuterSpaces(cell));
        if (OTHER_SEPARATOR.equals(suspect) && artists.size() < MOST_REMEMBERED) {
            artists.addAll(names);
        }
        if (suspect != null) {
            names.stream()
                    .map(suspect::matcher)
                    .filter(Matcher::find)
                    .findFirst()
                    .ifPresent(found -> cellsBySuspect.merge(found.group(), 1L, Long::sum));
        }
        return names;
    }

    /** Not "[unknown]; Ada" or "[a]; [b]", which the separator splits. */
    private boolean mayBeList(String cell) {
        return (separator != null || holdsBareLists)
                && List.of("[", "{").contains(PrintedLists.openingBracket(cell))
                && !OWN_SEPARATOR.matcher(cell).find();
    }

    private static List<String> cleaned(Stream<String> names) {
        List<String> filled = names.map(KeyRecords::withoutOuterSpaces)
                .filter(name -> !name.isEmpty())
                .toList();
        return filled.isEmpty() ? List.of("") : filled;
    }

    /** Many cells with one separator are lists if a part of one also stands alone. Sums by artist would then be too low. */
    void requireNoUnsplitLists() throws BadInputException {
        for (String between : commonSuspect().map(Map.Entry::getKey).stream().toList()) {
            Pattern parts = Pattern.compile(Pattern.quote(between));
            for (String name : artists) {
                if (name.contains(between) && parts.splitAsStream(name).anyMatch(artists::contains)) {
                    throw new BadInputException(
                            "many cells of \"%1$s\" look like lists, such as %2$.60s. Give --split '%1$s=%3$s' if they are, and otherwise --split '%1$s=; '"
                                    .formatted(column, name.replaceAll("\\p{Cntrl}", "?"), between));
                }
            }
        }
    }

    /** Warnings, if many cells that were read as one name look like lists. */
    Stream<String> notes() {
        return Stream.concat(noteOnBrackets().stream(), noteOnSeparators().stream());
    }

    private Optional<String> noteOnBrackets() {
        if (bracketedCells == 0 || bracketedCells * SUSPICIOUS_ONE_IN < filledCells) {
            return Optional.empty();
        }
        return Optional.of(String.format(
                Locale.ROOT,
                "Cells of %1$s that are in brackets, such as %2$.60s, and were each read as one name: %3$,d of %4$,d. If they are lists, store it again with --split '%1$s=[]'.",
                column,
                bracketedExample.replaceAll("\\p{Cntrl}", "?"),
                bracketedCells,
                filledCells));
    }

    private Optional<Map.Entry<String, Long>> commonSuspect() {
        return cellsBySuspect.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .filter(most -> most.getKey().equals(Catalogue.VALUE_SEPARATOR)
                        || most.getValue() * SUSPICIOUS_ONE_IN >= filledCells);
    }

    private Optional<String> noteOnSeparators() {
        return commonSuspect()
                .map(most -> String.format(
                        Locale.ROOT,
                        "Cells of %1$s that hold '%2$s', and were each read as one name: %3$,d of %4$,d. If they are lists, sums by %1$s are too low: store it again with --split '%1$s=%2$s'.",
                        column,
                        most.getKey(),
                        most.getValue(),
                        filledCells));
    }
}
