package hushcount.server.catalogue;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Chooses the editions of a replaced catalogue that the new file keeps. */
final class KeptEditions {
    private KeptEditions() {}

    /**
     * Those that days were counted with and, if there are any, two more kinds. One is the replaced edition, since the next day's
     * plan may be frozen with it before the new one is stored. The other is the last edition of an item that was corrected, or of a
     * record that was put off, and then withdrawn. Only that one still tells whose the counted events are, and when they come out.
     */
    static Set<String> of(Catalogue replaced, Set<String> countedWith) {
        if (countedWith.isEmpty()) {
            return Set.of();
        }
        List<History.Edition> editions = replaced.editions();
        BitSet counted = new BitSet();
        for (int number = 0; number < editions.size(); number++) {
            counted.set(number, countedWith.contains(editions.get(number).id()));
        }
        Set<String> kept = new HashSet<>(countedWith);
        kept.add(replaced.id());
        for (int place = 0; place < replaced.places(); place++) {
            int last = replaced.rangeAt(place).last();
            String id = editions.get(last).id();
            if (!kept.contains(id)
                    && (endsWithCorrection(rangesOfItemAt(place, replaced), last, counted)
                            || postponesCountedRow(place, replaced, counted))) {
                kept.add(id);
            }
        }
        return kept;
    }

    /** Whether a row that no day was counted with has a later date than an earlier row of its item that one was. */
    private static boolean postponesCountedRow(int place, Catalogue file, BitSet counted) {
        History.Range range = file.rangeAt(place);
        Catalogue.Row row = file.rowInPlace(place);
        return !isCounted(range, counted)
                && file.placesOf(row.item())
                        .filter(other ->
                                file.rangeAt(other).first() < range.first() && isCounted(file.rangeAt(other), counted))
                        .mapToObj(other -> file.rowInPlace(other).get(Catalogue.RELEASED))
                        .anyMatch(date -> date.compareTo(row.get(Catalogue.RELEASED)) < 0);
    }

    private static boolean isCounted(History.Range row, BitSet counted) {
        return row.contains(counted.previousSetBit(row.last()));
    }

    private static List<History.Range> rangesOfItemAt(int place, Catalogue file) {
        return file.placesOf(file.rowInPlace(place).item())
                .mapToObj(file::rangeAt)
                .toList();
    }

    /** Whether an edition is a counted item's last, and the item's rows have changed since the counted edition before it. */
    private static boolean endsWithCorrection(List<History.Range> rows, int edition, BitSet counted) {
        int countedBefore = counted.previousSetBit(edition);
        return rows.stream().allMatch(row -> row.last() <= edition)
                && rows.stream().anyMatch(row -> isCounted(row, counted))
                && rows.stream()
                        .filter(row -> row.last() >= countedBefore)
                        .anyMatch(row -> row.first() > countedBefore || row.last() < edition);
    }
}
