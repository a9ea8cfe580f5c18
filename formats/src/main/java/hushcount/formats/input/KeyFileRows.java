package hushcount.formats.input;

import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the records of a CSV file of keys from the header of a file that was appended to it. Records have no time to tell
 * them by, and a label's export has cells such as "Track" and "Album".
 */
final class KeyFileRows {
    record Place(long line, String text) {
        private BadInputException isAmbiguous() {
            return new BadInputException(("line %d (%s) has the names of columns, so it may be a record or another"
                            + " file's header. Put a cell that holds the separator in quotes, give joined files the same"
                            + " columns, or use NDJSON")
                    .formatted(line, Excerpts.of(text)));
        }
    }

    private record Cell(int column, String text) {}

    private static final Pattern WORDS = Pattern.compile("[^0-9:]*(: .*)?");
    private static final Pattern NUMBERED_WORDS = Pattern.compile("[^0-9:]+[0-9]{1,2}");

    private final EventLayout layout;
    /** Records' cells that spell a column's name. */
    private final Set<Cell> namesAsValues = new HashSet<>();

    private boolean hasRecords;
    /** A row that was taken for a header by its width. A ragged record has another width too, so a sound one must follow. */
    private @Nullable Place unconfirmedHeader;

    /** By the cell that spells a column's name, rows that were read as records and may have been headers. */
    private final Map<Cell, Place> doubtful = new LinkedHashMap<>();
    /** Such cells that a row has which is surely a record. */
    private final Set<Cell> surelyValues = new HashSet<>();

    private List<String> lastRecord = List.of();

    KeyFileRows(EventLayout layout) {
        this.layout = layout;
    }

    /**
     * @param fitsHeader whether the row has as many cells as a record must
     * @throws BadInputException if it, or the header before it, may be either
     */
    boolean isHeader(CsvHeader header, List<String> cells, boolean fitsHeader, Supplier<Place> place)
            throws BadInputException {
        boolean likeHeader = header.namesMostOfItsSources(cells, layout) || namesTheOnlySource(header, cells);
        if (header.hasSameNames(cells)
                || (likeHeader && !fitsHeader && header.names().containsAll(cells))) {
            return beginsFile();
        }
        if (likeHeader || !fitsHeader) {
            requireConfirmedHeader();
        }
        unconfirmedHeader = null;
        if (likeHeader && !fitsHeader) {
            if (!hasRecords || !namesAsValues.isEmpty()) {
                throw place.get().isAmbiguous();
            }
            unconfirmedHeader = place.get();
            return beginsFile();
        }
        boolean likeEarlierRecords = noteNames(header, cells);
        if (likeHeader && hasRecords && !likeEarlierRecords) {
            throw place.get().isAmbiguous();
        }
        noteDoubts(header, cells, likeHeader, place);
        hasRecords = true;
        lastRecord = cells;
        return false;
    }

    /**
     * A row such as {@code Name,Track} names too few columns to pass for a header, yet may be one. It is a record if it is a file's
     * first, if its key is no word, or if the row before it has the same cell. That clears all rows with that cell, before and after.
     *
     * @param isCleared whether the row names most columns, and has been found to be a record all the same
     */
    private void noteDoubts(CsvHeader header, List<String> cells, boolean isCleared, Supplier<Place> place) {
        for (int column = 0; column < cells.size(); column++) {
            String text = cells.get(column);
            if (!header.isNameOfKeyColumn(text)) {
                continue;
            }
            Cell cell = new Cell(column, text);
            boolean repeated =
                    column < lastRecord.size() && lastRecord.get(column).equals(text);
            if (!hasRecords || isCleared || repeated || hasKeyThatIsNoName(header, cells)) {
                surelyValues.add(cell);
                doubtful.remove(cell);
            } else if (!surelyValues.contains(cell)) {
                doubtful.computeIfAbsent(cell, _ -> place.get());
            }
        }
    }

    /** A name such as col1 may end in a digit, so that shows a key only if the key before it has one too. */
    private boolean hasKeyThatIsNoName(CsvHeader header, List<String> cells) {
        return IntStream.range(0, Math.min(cells.size(), lastRecord.size()))
                .filter(header::isRead)
                .anyMatch(column -> !WORDS.matcher(cells.get(column)).matches()
                        && (!NUMBERED_WORDS.matcher(cells.get(column)).matches()
                                || NUMBERED_WORDS
                                        .matcher(lastRecord.get(column))
                                        .matches()));
    }

    /** For a file's end. */
    void requireNoDoubt() throws BadInputException {
        requireConfirmedHeader();
        if (!doubtful.isEmpty()) {
            throw doubtful.values().iterator().next().isAmbiguous();
        }
    }

    /** A file of one column shows no separator, so the header of a file that was joined to it can be a single cell. */
    static void requireNoOtherSeparator(CsvHeader header, String onlyCell, Supplier<Place> place)
            throws BadInputException {
        String[] parts = onlyCell.split("[;\t]", -1);
        if (parts.length > 1 && Arrays.stream(parts).anyMatch(header::isSpellingOfFirstSource)) {
            throw place.get().isAmbiguous();
        }
    }

    private void requireConfirmedHeader() throws BadInputException {
        if (unconfirmedHeader != null) {
            throw unconfirmedHeader.isAmbiguous();
        }
    }

    private boolean beginsFile() throws BadInputException {
        if (!doubtful.isEmpty()) {
            requireNoDoubt();
        }
        surelyValues.clear();
        namesAsValues.clear();
        hasRecords = false;
        return true;
    }

    /** @return whether earlier records had those names there */
    private boolean noteNames(CsvHeader header, List<String> cells) {
        int repeated = 0;
        int firstTime = 0;
        boolean inReadColumn = false;
        for (int column = 0; column < cells.size(); column++) {
            if (!CsvHeader.namesSource(cells.get(column), layout)) {
                continue;
            }
            if (namesAsValues.add(new Cell(column, CsvHeader.folded(cells.get(column))))) {
                firstTime++;
                inReadColumn |= header.isRead(column);
            } else {
                repeated++;
            }
        }
        return repeated > 0 && firstTime <= 1 && !inReadColumn;
    }

    /** Only in the header's own spelling, since one cell such as "Track" is common in records. */
    private boolean namesTheOnlySource(CsvHeader header, List<String> cells) {
        return layout.sources().size() == 1 && cells.stream().anyMatch(header::isSpellingOfFirstSource);
    }
}
