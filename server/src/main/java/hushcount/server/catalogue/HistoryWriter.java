package hushcount.server.catalogue;

import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** Compares a new catalogue's rows with the catalogue that it replaces, and writes its {@link History}. */
final class HistoryWriter {
    private final Catalogue replaced;
    private final List<History.Edition> kept = new ArrayList<>();

    /** By the number of one of the replaced file's editions, how many before it are kept. */
    private final int[] keptBefore;

    /** The first edition of each new row, in the order of the items' index. */
    private final char[] firstEditions;

    /** Each row that only earlier editions have, in the order of the items' index: its offset in the replaced file above its range. */
    private final long[] formerRows;

    /**
     * @param needed the ids of the editions to keep, beside the replaced one
     * @param itemIndex of the new rows
     */
    HistoryWriter(Catalogue replaced, Set<String> needed, Catalogue.Bytes newRows, long[] itemIndex) {
        this.replaced = replaced;
        List<History.Edition> editions = replaced.editions();
        keptBefore = new int[editions.size() + 1];
        for (int number = 0; number < editions.size(); number++) {
            if (number == editions.size() - 1
                    || needed.contains(editions.get(number).id())) {
                kept.add(editions.get(number));
            }
            keptBefore[number + 1] = kept.size();
        }
        firstEditions = new char[itemIndex.length];
        Arrays.fill(firstEditions, (char) kept.size());
        formerRows = compare(newRows, itemIndex);
    }

    /** Walks through both indexes of items, which are sorted by hash. */
    private long[] compare(Catalogue.Bytes newRows, long[] itemIndex) {
        LongStream.Builder former = LongStream.builder();
        int next = 0;
        for (int place = 0; place < replaced.places(); place++) {
            History.Range before = replaced.rangeAt(place);
            History.Range range = new History.Range(keptBefore[before.first()], keptBefore[before.last() + 1] - 1);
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
                former.add(entry << Integer.SIZE | Integer.toUnsignedLong(range.packed()));
            }
        }
        return former.build().toArray();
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
                        || kept.stream().anyMatch(edition -> edition.columns().contains(column)))
                .toList();
        return new History.Size(kept.size(), formerRows.length, indexed);
    }

    long bytesOfFormerRows() {
        return Arrays.stream(formerRows).map(row -> bytesOf(row).remaining()).sum();
    }

    void writeFormerRows(DataOutput out) throws IOException {
        for (long row : formerRows) {
            ByteBuffer stored = bytesOf(row);
            byte[] bytes = new byte[stored.remaining()];
            stored.get(bytes);
            out.write(bytes);
        }
    }

    private ByteBuffer bytesOf(long formerRow) {
        return replaced.bytesOfRow((int) (formerRow >> Integer.SIZE));
    }

    /** Takes the items' index of all rows. The new and the former ones each keep their order in it. */
    void writeTo(DataOutput out, long[] itemIndex, int firstFormerOffset) throws IOException {
        int newRow = 0;
        int formerRow = 0;
        for (long entry : itemIndex) {
            out.writeInt(
                    (int) entry < firstFormerOffset
                            ? new History.Range(firstEditions[newRow++], kept.size()).packed()
                            : (int) formerRows[formerRow++]);
        }
        for (History.Edition edition : kept) {
            edition.writeTo(out);
        }
    }
}
