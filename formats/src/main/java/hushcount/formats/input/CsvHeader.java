package hushcount.formats.input;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The names of a CSV file's columns, and which of them holds each of a layout's sources. */
final class CsvHeader {
    /** The column of an optional source that the file lacks. */
    static final int ABSENT = -1;

    static final String SEPARATORS = ",;\t|";

    private static final Pattern ANY_SEPARATOR = Pattern.compile("[" + SEPARATORS + "]");
    private static final Pattern PUNCTUATION = Pattern.compile("[ _\"-]");

    private final List<String> names;
    private final int[] columnOfSource;
    private final List<String> foldedKeyColumns;
    /** Unread columns that may stand for a source; see {@link EventLayout#withOtherNames}. */
    final int[] otherNamed;

    CsvHeader(List<String> names, EventLayout layout, long line, boolean mayLackFields) throws BadInputException {
        this.names = names;
        columnOfSource = new int[layout.sources().size()];
        for (int source = 0; source < columnOfSource.length; source++) {
            String wanted = layout.sources().get(source);
            Predicate<String> fits = names.contains(wanted)
                    ? wanted::equals
                    : name -> folded(name).equals(folded(wanted));
            int[] columns = IntStream.range(0, names.size())
                    .filter(i -> fits.test(names.get(i)))
                    .toArray();
            if (columns.length == 0
                    && (layout.mayBeAbsent(source) || (mayLackFields && layout.holdsOnlyFields(source)))) {
                requireNoOtherName(source, layout, line);
                columns = new int[] {ABSENT};
            } else if (columns.length != 1) {
                String fault = columns.length == 0 ? "no column" : "more than one column";
                String advice = columns.length == 0 && namedSources(names, layout) == 0
                        ? ". The header must come first, with no title or comment above it"
                        : "";
                throw new BadInputException(
                        "line %d: the CSV header has %s \"%s\". It needs %s, and has %s%s%s"
                                .formatted(
                                        line,
                                        fault,
                                        wanted,
                                        IntStream.range(0, columnOfSource.length)
                                                .filter(other -> !layout.mayBeAbsent(other))
                                                .mapToObj(layout.sources()::get)
                                                .collect(Collectors.joining(", ")),
                                        Excerpts.ofNames(names),
                                        advice,
                                        columns.length == 0 ? layout.adviceIfMissing(source) : ""),
                        /* lacksName= */ columns.length == 0);
            }
            columnOfSource[source] = columns[0];
        }
        int overlooked = layout.sourceWithOtherNames();
        boolean lacksIt = overlooked != EventLayout.UNREAD && columnOfSource[overlooked] == ABSENT;
        otherNamed = IntStream.range(0, names.size())
                .filter(column ->
                        !isRead(column) && (lacksIt || layout.sourceMeantBy(names.get(column)) != EventLayout.UNREAD))
                .toArray();
        foldedKeyColumns = IntStream.range(0, columnOfSource.length)
                .filter(source -> !layout.mayBeEmpty(source))
                .mapToObj(source -> folded(layout.sources().get(source)))
                .toList();
    }

    private void requireNoOtherName(int source, EventLayout layout, long line) throws BadInputException {
        for (String name : names) {
            if (layout.sourceMeantBy(name) == source && !layout.sources().contains(name)) {
                throw new BadInputException("line %d: \"%s\" %s"
                        .formatted(line, layout.sources().get(source), layout.adviceIfMeant(source, name)));
            }
        }
    }

    static List<String> splitAtAnySeparator(String line) {
        return Arrays.asList(ANY_SEPARATOR.split(line, CsvRow.MOST_COLUMNS));
    }

    /** Whether a row names most of the layout's sources, as the header of a file that was appended to another does. */
    static boolean isHeader(List<String> cells, EventLayout layout) {
        long named = namedSources(cells, layout);
        return named > 1 && 2 * named > layout.sources().size();
    }

    private static long namedSources(List<String> names, EventLayout layout) {
        List<String> found = names.stream().map(CsvHeader::folded).toList();
        return layout.sources().stream()
                .filter(source -> found.contains(folded(source)))
                .count();
    }

    /** As {@link #isHeader}, but optional sources that this file lacks are not needed. */
    boolean namesMostOfItsSources(List<String> cells, EventLayout layout) {
        long named = namedSources(cells, layout);
        return named > 1
                && 2 * named
                        > Arrays.stream(columnOfSource)
                                .filter(column -> column != ABSENT)
                                .count();
    }

    static boolean namesAllButOne(List<String> cells, EventLayout layout) {
        return namedSources(cells, layout) >= Math.max(2, layout.sources().size() - 1);
    }

    /** In any spelling, and with or without a last separator. */
    static boolean endsIn(String line, String header) {
        return plain(line).endsWith(plain(header));
    }

    private static String plain(String line) {
        return ANY_SEPARATOR.splitAsStream(folded(line)).collect(Collectors.joining(","));
    }

    boolean isRead(int column) {
        return Arrays.stream(columnOfSource).anyMatch(read -> read == column);
    }

    static boolean namesSource(String cell, EventLayout layout) {
        return namedSources(List.of(cell), layout) > 0;
    }

    /** In any spelling. A header that the file could go on with must have each of these. */
    boolean isNameOfKeyColumn(String cell) {
        return foldedKeyColumns.contains(folded(cell));
    }

    /** In any order. */
    boolean hasSameNames(List<String> cells) {
        return cells.size() == names.size() && sortedFolded(cells).equals(sortedFolded(names));
    }

    private static List<String> sortedFolded(List<String> names) {
        return names.stream().map(CsvHeader::folded).sorted().toList();
    }

    boolean isSpellingOfFirstSource(String cell) {
        return columnOfSource[0] != ABSENT && names.get(columnOfSource[0]).equals(cell);
    }

    /** "Event ID" and "eventId" are {@code event_id}. */
    static String folded(String name) {
        return PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }

    List<String> names() {
        return names;
    }

    int columnOf(int source) {
        return columnOfSource[source];
    }

    /** The columns up to the last one that has a name. */
    int namedColumns() {
        return names.size();
    }

    /** Whether the file has the columns of counts or movers that hushcount wrote. */
    boolean isOfCounts() {
        return names.containsAll(List.of("count", "stddev")) || names.containsAll(List.of("movement", "movement_low"));
    }
}
