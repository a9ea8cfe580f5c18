package hushcount.server.catalogue;

import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * The part of a catalogue's file that tells what the catalogues before it held. A day's rollups are keyed by the catalogue of that
 * day, so reads need it for as long as they can read the day. Keeping each file would cost gigabytes a day. Instead the present file
 * keeps the rows that have left it, and says of every row which <i>editions</i> had it.
 *
 * <pre>
 * for each place of the items' index: the row's first and last edition (2 each)
 * for each earlier edition, oldest first: its file's id (32), its rows (4), a bit for each of its columns (1)
 * </pre>
 *
 * The file's own edition is numbered after the earlier ones.
 */
record History(Catalogue.Bytes file, int offset, int places, Size size) {
    /** @param indexed the columns that some edition fills */
    record Size(int earlierEditions, int formerRows, List<String> indexed) {
        int bytes(int places) {
            return places * Integer.BYTES + earlierEditions * EDITION_BYTES;
        }
    }

    record Edition(String id, int rows, List<String> columns) {
        void writeTo(DataOutput out) throws IOException {
            out.write(HexFormat.of().parseHex(id));
            out.writeInt(rows);
            out.writeByte(columns.stream().mapToInt(History::bitOf).sum());
        }
    }

    /** The editions that had a row, without a gap. A row that left and came back is stored twice. */
    record Range(int first, int last) {
        static Range unpack(int packed) {
            return new Range(packed >>> Character.SIZE, (char) packed);
        }

        int packed() {
            return first << Character.SIZE | last;
        }

        boolean contains(int edition) {
            return first <= edition && edition <= last;
        }
    }

    private static final int ID_BYTES = 32;
    private static final int EDITION_BYTES = ID_BYTES + Integer.BYTES + 1;

    Range rangeAt(int place) {
        return Range.unpack(
                file.at(offset + place * Integer.BYTES, Integer.BYTES).getInt());
    }

    /** It searches from the newest, since most reads are of recent days. */
    OptionalInt numberOf(String id) {
        return IntStream.iterate(size.earlierEditions - 1, number -> number >= 0, number -> number - 1)
                .filter(number -> readId(entryOf(number)).equals(id))
                .findFirst();
    }

    Edition edition(int number) {
        ByteBuffer entry = entryOf(number);
        String id = readId(entry);
        int rows = entry.getInt();
        int bits = entry.get();
        return new Edition(
                id,
                rows,
                Catalogue.DETAILS.stream()
                        .filter(column -> (bits & bitOf(column)) != 0)
                        .toList());
    }

    private ByteBuffer entryOf(int number) {
        return file.at(offset + places * Integer.BYTES + number * EDITION_BYTES, EDITION_BYTES);
    }

    private static String readId(ByteBuffer entry) {
        byte[] id = new byte[ID_BYTES];
        entry.get(id);
        return HexFormat.of().formatHex(id);
    }

    private static int bitOf(String column) {
        return 1 << Catalogue.DETAILS.indexOf(column);
    }
}
