package hushcount.formats.input;

import java.util.List;

/**
 * How many cells a CSV file's rows have, with the empty ones at their end. Some programs end every row with a separator, but not
 * the header. One row alone proves no such habit. A narrower row ends it at first, and later only as many of them as have shown it.
 */
final class UsualWidth {
    static final int FIRST_ROWS = 16;

    /** 0 until a row has shown it. */
    private int cells;

    private boolean isOfSeveralRows;
    private long usualRows;
    private long narrowerRows;
    private long shortRows;

    /** With the first row's width, and those of the rows that were looked at ahead. */
    void begin(List<Integer> widths) {
        change(widths.stream().min(Integer::compare).orElse(0));
        isOfSeveralRows = widths.size() > 1;
        if (isKnown()) {
            // One that was seen ahead will come again.
            shortRows = 0;
        }
    }

    void see(int width) {
        isOfSeveralRows = true;
        if (width == cells) {
            usualRows++;
        } else if (width < cells && (++narrowerRows >= usualRows || usualRows < FIRST_ROWS)) {
            change(width);
        }
    }

    /** One row that seems to lack a cell is a mishap, and further ones are the file's way. */
    boolean overlooksShortRow() {
        return shortRows++ == 0;
    }

    private void change(int width) {
        cells = width;
        usualRows = 1;
        narrowerRows = 0;
    }

    boolean isKnown() {
        return cells > 0;
    }

    int cells() {
        return cells;
    }

    boolean isOfSeveralRows() {
        return isOfSeveralRows;
    }
}
