package hushcount.server.read.chart;

import hushcount.privacy.KeyCodec;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Search;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Narrows a {@link Chart} to the rows that may fit a filter. It only saves work: the filter still decides on each of them.
 *
 * <p>It is a bit-sliced signature file. A row's signature is a Bloom filter of its fields, its item's details, and every three letters in a row of
 * their texts. Each bit of the signatures is stored as a set of ranks. The candidates of {@code region=SE&search=halo} are the intersection of the sets
 * for the bits of {@code SE}, {@code hal} and {@code alo}, which takes one operation for each 64 rows and bit.
 */
final class ChartIndex {
    /** Whole values have a part of the signature to themselves, so that long titles cannot blur them. */
    private static final int VALUE_BITS = 192;

    private static final int TRIGRAM_BITS = 320;
    private static final int BITS_PER_VALUE = 4;
    private static final int BITS_PER_TRIGRAM = 2;
    private static final int TRIGRAM = 3;
    static final int BYTES_PER_ROW = (VALUE_BITS + TRIGRAM_BITS) / Byte.SIZE;

    private final BitSet[] ranksByBit = new BitSet[VALUE_BITS + TRIGRAM_BITS];
    private final int rows;
    private final List<String> fields;
    private final int itemField;

    /** @param catalogue without a scope */
    ChartIndex(Chart chart, List<String> fields, Catalogue catalogue) {
        this.fields = fields;
        rows = chart.size();
        itemField = fields.indexOf(catalogue.field());
        Arrays.setAll(ranksByBit, _ -> new BitSet(rows));
        String item = null;
        BitSet ofItem = new BitSet();
        // In the order of the keys, a track's regions follow each other and share one read of the catalogue.
        for (int rank : chart.inKeyOrder(IntStream.range(0, rows)).toArray()) {
            List<String> values = KeyCodec.decode(chart.key(rank));
            if (itemField >= 0 && !values.get(itemField).equals(item)) {
                item = values.get(itemField);
                ofItem = signatureOf(item, catalogue);
            }
            BitSet signature = (BitSet) ofItem.clone();
            for (int field = 0; field < values.size(); field++) {
                if (field != itemField) {
                    addText(signature, values.get(field));
                }
            }
            for (int bit = signature.nextSetBit(0); bit >= 0; bit = signature.nextSetBit(bit + 1)) {
                ranksByBit[bit].set(rank);
            }
        }
    }

    long heapBytes() {
        return (long) BYTES_PER_ROW * (rows + ranksByBit.length);
    }

    /** In rising order. */
    IntStream candidates(KeyFilter filter) {
        BitSet signature = new BitSet();
        filter.fields().values().forEach(value -> addValue(signature, value));
        filter.details().values().forEach(value -> addValue(signature, value));
        filter.words().requiredWords().forEach(word -> addTrigrams(signature, word));
        BitSet ranks = ranksWith(signature);
        filter.scope().where().forEach((name, values) -> {
            // Any other condition is decided by rows of the catalogue that are not in the signatures.
            if (fields.contains(name) || (itemField >= 0 && filter.madeBy().isEmpty())) {
                BitSet ofAny = new BitSet();
                for (String value : values) {
                    BitSet ofValue = new BitSet();
                    addValue(ofValue, value);
                    ofAny.or(ranksWith(ofValue));
                }
                ranks.and(ofAny);
            }
        });
        return ranks.stream();
    }

    private BitSet ranksWith(BitSet signature) {
        BitSet ranks = new BitSet(rows);
        ranks.set(0, rows);
        signature.stream().forEach(bit -> ranks.and(ranksByBit[bit]));
        return ranks;
    }

    private static BitSet signatureOf(String item, Catalogue catalogue) {
        BitSet signature = new BitSet();
        addText(signature, item);
        for (Catalogue.Row row : catalogue.rowsOf(item)) {
            Catalogue.DETAILS.forEach(column -> addValue(signature, row.get(column)));
            row.names().forEach(name -> addTrigrams(signature, Search.searchable(name)));
        }
        return signature;
    }

    private static void addText(BitSet signature, String text) {
        addValue(signature, text);
        addTrigrams(signature, Search.searchable(text));
    }

    /** An empty value adds nothing, since an item without rows has it too. */
    private static void addValue(BitSet signature, String value) {
        for (int number = 0; number < BITS_PER_VALUE && !value.isEmpty(); number++) {
            signature.set(bitOf(value.hashCode(), number, VALUE_BITS));
        }
    }

    private static void addTrigrams(BitSet signature, String folded) {
        for (int at = 0; at + TRIGRAM <= folded.length(); at++) {
            int hash = (folded.charAt(at) * 257 + folded.charAt(at + 1)) * 257 + folded.charAt(at + 2);
            for (int number = 0; number < BITS_PER_TRIGRAM; number++) {
                signature.set(VALUE_BITS + bitOf(hash, number, TRIGRAM_BITS));
            }
        }
    }

    /** Each of a hash's up to four bits comes from another quarter of it, once it is spread over 64 bits. */
    private static int bitOf(int hash, int number, int bits) {
        long spread = hash * 0x9E3779B97F4A7C15L;
        int quarter = (char) ((spread ^ (spread >>> 29)) >>> (number * Character.SIZE));
        return (quarter * bits) >>> Character.SIZE;
    }
}
