package hushcount.server.catalogue;

import hushcount.server.admin.Refusal;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Compares a new catalogue's rows with the catalogue that it replaces, and writes its {@link History}. */
final class HistoryWriter {
    /**
     * The history that the new rows bring along. Its editions come after the replaced catalogue's.
     *
     * @param rangeAt by a place in their index of items; the new edition is numbered after these
     */
    record Past(List<History.Edition> editions, int formerRows, IntFunction<History.Range> rangeAt) {
        static final Past NONE = new Past(List.of(), 0, _ -> new History.Range(0, 0));

        /** For a copy of all of a file's rows, in which the new edition repeats the last. */
        static Past of(Catalogue copied) {
            List<History.Edition> editions = copied.editions();
            return new Past(editions, copied.places() - copied.rows(), place -> {
                History.Range range = copied.rangeAt(place);
                return range.contains(editions.size() - 1) ? new History.Range(range.first(), editions.size()) : range;
            });
        }
    }

    private final Catalogue replaced;
    private final Past past;
    private final List<History.Edition> kept = new ArrayList<>();

    /** By the number of one of the replaced file's editions, how many before it are kept. */
    private final int[] keptBefore;

    /** The first edition of each new row, in the order of the items' index. */
    private final char[] firstEditions;

    /** The rows that only earlier editions have, by their places in the replaced file's index of items. */
    private final BitSet formerRows;

    /**
     * @param needed the ids of the replaced catalogue's editions to keep
     * @param itemIndex of the new rows
     */
    HistoryWriter(Catalogue replaced, Set<String> needed, Catalogue.Bytes newRows, long[] itemIndex, Past past) {
        this.replaced = replaced;
        this.past = past;
        List<History.Edition> editions = replaced.editions();
        keptBefore = new int[editions.size() + 1];
        for (int number = 0; number < editions.size(); number++) {
            if (needed.contains(editions.get(number).id())) {
                kept.add(editions.get(number));
            }
            keptBefore[number + 1] = kept.size();
        }
        if (kept.size() + past.editions.size() > Character.MAX_VALUE) {
            throw new Refusal(
                    413,
                    "Earlier days need more than 65,535 editions of the catalogue. Removing the stored one with --forget first gives them up.");
        }
        firstEditions = new char[itemIndex.length];
        for (int place = 0; place < itemIndex.length; place++) {
            firstEditions[place] =
                    (char) (kept.size() + past.rangeAt.apply(place).first());
        }
        formerRows = compare(newRows, itemIndex);
    }

    /** Walks through both indexes of items, which are sorted by hash. */
    private BitSet compare(Catalogue.Bytes newRows, long[] itemIndex) {
        BitSet former = new BitSet(replaced.places());
        int next = 0;
        for (int place = 0; place < replaced.places(); place++) {
            History.Range range = rangeOfReplaced(place);
            if (range.last() < range.first()) {
                continue;
            }
            long entry = replaced.entry(0, place);
            while (next < itemIndex.length && itemIndex[next] >> Integer.SIZE < entry >> Integer.SIZE) {
                next++;
            }
            int same = range.last() == kept.size() - 1 ? placeOfSame(entry, newRows, itemIndex, next) : -1;
            if (same >= 0) {
                firstEditions[same] = (char) range.first();
            } else {
                former.set(place);
            }
        }
        return former;
    }

    /** Among the editions that are kept; empty if none of those has the row. */
    private History.Range rangeOfReplaced(int place) {
        History.Range before = replaced.rangeAt(place);
        return new History.Range(keptBefore[before.first()], keptBefore[before.last() + 1] - 1);
    }

    /** The place of a new row that equals a replaced one and continues no other, or -1. */
    private int placeOfSame(long entry, Catalogue.Bytes newRows, long[] itemIndex, int from) {
        ByteBuffer row = replaced.bytesOfRow((int) entry);
        for (int place = from;
                place < itemIndex.length && itemIndex[place] >> Integer.SIZE == entry >> Integer.SIZE;
                place++) {
            if (firstEditions[place] == kept.size()
                    && Catalogue.bytesOfRow(newRows, (int) itemIndex[place]).equals(row)) {
                return place;
            }
        }
        return -1;
    }

    History.Size sizeBeside(List<String> newColumns) {
        List<String> indexed = Catalogue.DETAILS.stream()
                .filter(column -> newColumns.contains(column)
                        || earlierEditions().stream()
                                .anyMatch(edition -> edition.columns().contains(column)))
                .toList();
        return new History.Size(earlierEditions().size(), past.formerRows + formerRows.cardinality(), indexed);
    }

    private List<History.Edition> earlierEditions() {
        return Stream.concat(kept.stream(), past.editions.stream()).toList();
    }

    long bytesOfFormerRows() {
        return formerRows.stream()
                .mapToLong(place -> bytesOf(place).remaining())
                .sum();
    }

    void writeFormerRows(DataOutput out) throws IOException {
        for (int place = formerRows.nextSetBit(0); place >= 0; place = formerRows.nextSetBit(place + 1)) {
            ByteBuffer stored = bytesOf(place);
            byte[] bytes = new byte[stored.remaining()];
            stored.get(bytes);
            out.write(bytes);
        }
    }

    private ByteBuffer bytesOf(int place) {
        return replaced.bytesOfRow((int) replaced.entry(0, place));
    }

    /** Takes the items' index of all rows. The new and the former ones each keep their order in it. */
    void writeTo(DataOutput out, long[] itemIndex, int firstFormerOffset) throws IOException {
        int newRow = 0;
        PrimitiveIterator.OfInt formerPlaces = formerRows.stream().iterator();
        for (long entry : itemIndex) {
            History.Range range =
                    (int) entry < firstFormerOffset ? rangeOfNew(newRow++) : rangeOfReplaced(formerPlaces.nextInt());
            out.writeInt(range.packed());
        }
        for (History.Edition edition : earlierEditions()) {
            edition.writeTo(out);
        }
    }

    private History.Range rangeOfNew(int place) {
        return new History.Range(
                firstEditions[place], kept.size() + past.rangeAt.apply(place).last());
    }
}
