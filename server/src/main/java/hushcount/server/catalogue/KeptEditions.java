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
     * plan may be frozen with it before the new one is stored. The other is the last edition of an item that was corrected and then
     * withdrawn. Only that one still tells whose the item's counted events are, and when it comes out.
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
            if (!kept.contains(id) && endsWithCorrection(rangesOfItemAt(place, replaced), last, counted)) {
                kept.add(id);
            }
        }
        return kept;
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
                && rows.stream().anyMatch(row -> row.contains(counted.previousSetBit(row.last())))
                && rows.stream()
                        .filter(row -> row.last() >= countedBefore)
                        .anyMatch(row -> row.first() > countedBefore || row.last() < edition);
    }
}
