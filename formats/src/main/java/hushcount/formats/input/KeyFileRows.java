package hushcount.formats.input;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells the records of a CSV file of keys from the header of a file that was appended to it. Records have no time to tell
 * them by, and a label's export has cells such as "Track" and "Album".
 */
final class KeyFileRows {
    enum Kind {
        RECORD,
        HEADER,
        AMBIGUOUS
    }

    private record Cell(int column, String text) {}

    private final CsvHeader header;
    private final EventLayout layout;
    /** Records' cells that spell a column's name. */
    private final Set<Cell> namesAsValues = new HashSet<>();

    private boolean hasRecords;

    KeyFileRows(CsvHeader header, EventLayout layout) {
        this.header = header;
        this.layout = layout;
    }

    /** @param fitsHeader whether the row has as many cells as a record must */
    Kind judge(List<String> cells, boolean fitsHeader) {
        if (header.hasSameNames(cells)) {
            return Kind.HEADER;
        }
        boolean likeHeader = header.namesMostOfItsSources(cells, layout) || namesTheOnlySource(cells);
        if (likeHeader && !fitsHeader) {
            return Kind.HEADER;
        }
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
        boolean likeEarlierRecords = repeated > 0 && firstTime <= 1 && !inReadColumn;
        boolean ambiguous = likeHeader && hasRecords && !likeEarlierRecords;
        hasRecords = true;
        return ambiguous ? Kind.AMBIGUOUS : Kind.RECORD;
    }

    private boolean namesTheOnlySource(List<String> cells) {
        return layout.sources().size() == 1 && cells.stream().anyMatch(header::isSpellingOfFirstSource);
    }
}
