package hushcount.server.ledger.legacy.table;

import static hushcount.server.ledger.legacy.table.EventBlock.CAPACITY;
import static hushcount.server.ledger.legacy.table.FingerprintTable.NOWHERE;

/** Seeks the ids and keys of a block's unpacked listeners, in their slots' tables and archives, and in their filters. */
final class UnpackedSearch {
    private final Slots table;
    private final Found found;
    private final Prefetcher prefetcher = new Prefetcher();

    /** The events that a {@link FingerprintTable} may hold, and two lines for each. */
    private final int[] sought = new int[CAPACITY];

    private final long[] lines = new long[2 * CAPACITY];

    /** The events' lines in their filters, and where each event's end. */
    private final long[] filterLines = new long[PlayFilter.MOST_FILTERS * CAPACITY];

    private final int[] filterEnds = new int[CAPACITY];
    /** The events whose keys have more plays than a filter tells. */
    private final int[] muchPlayed = new int[CAPACITY];

    UnpackedSearch(Slots table, Found found) {
        this.table = table;
        this.found = found;
    }

    /** The listeners' heads must have been read. */
    void search(long[] ids, long[] keys, int[] events, int count) {
        if (table.layout.bounded() && table.hasPlays()) {
            prefetcher.fetch(filterLines, 0, locateFilters(keys, events, count));
            seekKeys(keys, muchPlayed, askFilters(keys, events, count));
        } else {
            seekKeys(keys, events, count);
        }
        seekIds(ids, events, count);
        if (table.layout.ids() && table.layout.bounded()) {
            seekArchivedIds(ids, events, count);
        }
    }

    private void seekArchivedIds(long[] ids, int[] events, int count) {
        for (int at = 0; at < count; at++) {
            int event = events[at];
            int minute = slot(event).archivedMinute(found.numbers[event], ids[event]);
            if (minute >= 0) {
                found.answers[event] = ~minute;
            }
        }
    }

    private int locateFilters(long[] keys, int[] events, int count) {
        int end = 0;
        for (int at = 0; at < count; at++) {
            int event = events[at];
            end = slot(event).filter.listLines(found.heads[event], keys[event], filterLines, end);
            filterEnds[at] = end;
        }
        return end;
    }

    /** Returns how many keys are much played. */
    private int askFilters(long[] keys, int[] events, int count) {
        int much = 0;
        for (int at = 0, start = 0; at < count; start = filterEnds[at++]) {
            int event = events[at];
            int plays = PlayFilter.plays(table.layout, filterLines, start, filterEnds[at], keys[event]);
            found.answers[event] = plays;
            muchPlayed[much] = event;
            much += Bits.ifZero(PlayFilter.MOST_PLAYS - Plays.count(plays));
        }
        return much;
    }

    private void seekKeys(long[] keys, int[] events, int count) {
        int size = 0;
        for (int at = 0; at < count; at++) {
            size = locate(slot(events[at]).keys, events[at], table.layout.keyWord(keys[events[at]], 0), size);
        }
        prefetcher.fetch(lines, 0, 2 * size);
        for (int at = 0; at < size; at++) {
            int event = sought[at];
            long entry = find(slot(event).keys, at, table.layout.keyWord(keys[event], 0));
            found.answers[event] = Math.max(found.answers[event], Slot.playsIn(entry));
        }
    }

    private void seekIds(long[] ids, int[] events, int count) {
        int size = 0;
        for (int at = 0; at < count; at++) {
            size = locate(slot(events[at]).ids, events[at], ids[events[at]], size);
        }
        prefetcher.fetch(lines, 0, 2 * size);
        for (int at = 0; at < size; at++) {
            long entry = find(slot(sought[at]).ids, at, ids[sought[at]]);
            if (entry != NOWHERE) {
                found.answers[sought[at]] = ~FingerprintTable.minute(entry);
            }
        }
    }

    /** Adds to the events that are sought, and returns their new number. */
    private int locate(FingerprintTable entries, int event, long word, int size) {
        int owner = found.numbers[event];
        if (!entries.mayHold(owner)) {
            return size;
        }
        long code = entries.code(owner, word);
        sought[size] = event;
        lines[2 * size] = entries.line(owner, code, 0);
        lines[2 * size + 1] = entries.line(owner, code, 1);
        return size + 1;
    }

    private long find(FingerprintTable entries, int at, long word) {
        return entries.findIn(lines[2 * at], lines[2 * at + 1], found.numbers[sought[at]], word);
    }

    private Slot slot(int event) {
        return table.at(found.places[event]);
    }
}
