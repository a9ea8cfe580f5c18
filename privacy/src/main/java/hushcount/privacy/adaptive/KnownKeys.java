package hushcount.privacy.adaptive;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.ListingThreshold;
import hushcount.privacy.Lookups;
import hushcount.privacy.Normal;
import hushcount.privacy.Parameters;
import hushcount.privacy.Require;
import hushcount.privacy.Tree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a day's known keys: those whose names are public before it starts. Naming one betrays no listener, so it is
 * listed on its published count alone, at a threshold that only keeps poor rows out. The caller must give it nothing but
 * published values of an earlier day and a catalogue that was not made from plays, and must test every key, played or not.
 *
 * <p>An <i>item</i> is a value of one field, such as a track. A <i>market</i> is the rest of a key, such as a region.
 */
public final class KnownKeys {
    /** In each of the three sets, for each of the parameters' keys. */
    public static final int MOST_IN_SET = 1 << 18;

    /** Of a catalogue's items. A set is chosen on the heap, so items of over 100 characters fill it with fewer keys. */
    public static final int MOST_CHARACTERS_IN_SET = 100 * MOST_IN_SET;

    /** For the listed rows of the main key and all rollups together: a full set of two fields and 100 characters. */
    static final long MOST_ROW_BYTES = (long) MOST_IN_SET * heapBytesOfRow(2, 100);

    /** The rows, the list of releases that {@link #choose} takes, and the keys for the prices while their array grows. */
    public static final long MOST_HEAP_BYTES =
            MOST_ROW_BYTES + 48L * MOST_IN_SET + 2L * MOST_CHARACTERS_IN_SET + 12L * PriceChooser.MOST_KEYS;

    /** Noise alone passes this at one of a day's minutes for fewer than one key in 500 million. */
    private static final double CONFIRMING_THRESHOLD = 7;

    /** How many new releases that nobody plays are listed in a day, on average. */
    private static final double FALSE_RELEASES = 0.1;

    /** Listed items in listed markets are nearly all tiny beyond this many for each listed key. */
    private static final int CROSSINGS_PER_ROW = 8;

    /** A look-up costs far less than a known key, which is tested all day. */
    private static final int MOST_CROSSINGS_LOOKED_UP = CROSSINGS_PER_ROW * MOST_IN_SET;

    /** What self-set caps aim for. */
    private static final double USUAL_REFUSED_SHARE = 0.15;

    private static final int TESTS = Tree.MINUTES / Tree.ANCHOR_SPAN;

    /** Receives keys in the encoding of the new day. One may come more than once, and its lowest threshold holds. */
    public interface Sink {
        void key(byte[] key, double deviations);
    }

    private record Row(List<String> values, long count, double deviations) {
        int heapBytes() {
            return heapBytesOfRow(
                    values.size(), values.stream().mapToInt(String::length).sum());
        }
    }

    private record Ranked<T>(T value, double size) {}

    private record Crossing(int item, int market, double size) {}

    private final Parameters parameters;
    private final String itemField;
    /** By key index, the smallest first. */
    private final List<PriorityQueue<Row>> rows;

    private final long[] rowBytes = new long[Parameters.MAX_KEYS];
    private final PriceChooser priceChooser = new PriceChooser();
    private ListingThreshold mainThreshold = ListingThreshold.USUAL;
    private double refusedShare = USUAL_REFUSED_SHARE;

    /** How many times the day before's events today's caps are expected to count. */
    private double growthOfCounted = 1;

    public KnownKeys(Parameters parameters, String itemField) {
        Require.that(canList(parameters), "these settings have no known keys");
        this.parameters = parameters;
        this.itemField = itemField;
        rows = parameters.keys().stream()
                .map(_ -> new PriorityQueue<>(Comparator.comparingLong(Row::count)))
                .toList();
    }

    /**
     * With {@code lookups = "listed"}, the usual threshold rests on analysts' knowing nothing of small keys' noise. An exact
     * test has no threshold to lower.
     */
    public static boolean canList(Parameters parameters) {
        return parameters.lookups() == Lookups.ANY && parameters.epsilon() < Parameters.EXACT_EPSILON;
    }

    /** Whether the rows of days with these settings say if noise alone may have listed their key. */
    public static boolean marksUnconfirmed(Parameters parameters) {
        return canList(parameters) && parameters.versions().marksUnconfirmedKeys();
    }

    /** The published count from which a key has surely been played. The thresholds of some known keys lie below it. */
    public static double confirmingCount(Calibration calibration, int keyIndex, int minute) {
        return CONFIRMING_THRESHOLD * calibration.stddev(keyIndex, minute);
    }

    /** The first minute of the day, from this one on, at which known keys are tested. Its noise is among the least. */
    public static int nextTest(int minute) {
        return minute | (Tree.ANCHOR_SPAN - 1);
    }

    /** Takes a listed row of the day before, which had that calibration. */
    public void addListed(Calibration before, byte[] key, long count) {
        int index = KeyCodec.keyIndex(key, 0);
        List<String> fields = before.parameters().keys().get(index).fields();
        double stddev = before.stddev(index, Activity.MINUTE);
        for (int keyIndex = 0; keyIndex < rows.size(); keyIndex++) {
            if (fieldsOf(keyIndex).equals(fields)
                    && !parameters.keys().get(keyIndex).standsAlone()) {
                PriorityQueue<Row> kept = rows.get(keyIndex);
                Row row = new Row(KeyCodec.decode(key), count, (double) count / stddev);
                if (keyIndex == 0 && index == 0) {
                    priceChooser.add(key, count);
                }
                kept.add(row);
                rowBytes[keyIndex] += row.heapBytes();
                if (kept.size() > MOST_IN_SET) {
                    dropSmallest(keyIndex);
                }
            }
        }
        while (Arrays.stream(rowBytes).sum() > MOST_ROW_BYTES) {
            dropSmallest(IntStream.range(0, rows.size())
                    .reduce((one, other) -> rowBytes[other] > rowBytes[one] ? other : one)
                    .orElseThrow());
        }
    }

    /**
     * Looks up the main keys that may have been a little too small to be listed, once all listed rows and the refused share are in. Those that it finds count as
     * listed rows. It goes through the catalogue market by market, from the largest, and then through the items that it knows by then in all of them.
     *
     * @param catalogue gives each of its items once, played or not. It may end early if time runs out.
     * @param items how many those are at most
     */
    public void lookUp(LookUps lookUps, Supplier<Stream<String>> catalogue, long items) {
        if (!parameters.caps().canHavePrices()
                || lookUps.before().parameters().lookups() != Lookups.ANY
                || !hasMainKeyOf(lookUps.before())
                || !fieldsOf(0).contains(itemField)) {
            return;
        }
        List<Ranked<List<String>>> markets = listedMarkets(0);
        // The catalogue adds only the smallest keys, whose rows are the least often right.
        if (!mainThreshold.isHighest()) {
            find(
                    lookUps,
                    markets.stream().flatMap(market -> catalogue.get().map(item -> encode(0, item, market.value))),
                    Math.min(LookUps.MOST_OF_CATALOGUE, items * markets.size()));
        }
        // On a heavy day the largest crossings are all listed, and would use up the look-ups.
        find(
                lookUps,
                crossings(0, listedItems(), markets)
                        .filter(priceChooser.addedSoFar().negate()),
                mostCrossings(MOST_CROSSINGS_LOOKED_UP));
    }

    private void find(LookUps lookUps, Stream<byte[]> keys, long most) {
        if (most > 0) {
            priceChooser.allowFor(lookUps.find(keys, most, (key, count) -> addListed(lookUps.before(), key, count)));
        }
    }

    private boolean hasMainKeyOf(Calibration before) {
        return before.parameters().keys().getFirst().fields().equals(fieldsOf(0));
    }

    /**
     * Takes the share of the day before's events that its published tallies show as refused. It foretells today's if the caps are the same,
     * or if the day's activity tells how much more or less other points let count.
     */
    public void addRefusedShare(Calibration before, double refused, @Nullable Activity activity) {
        Caps earlier = before.capsAt(0, Activity.MINUTE).unpriced();
        if (earlier.prefersKnownKeys() || !hasMainKeyOf(before)) {
            return;
        }
        if (!earlier.fixed().equals(parameters.caps().fixed())) {
            double spent = activity == null ? 0 : activity.demandBetween(0, earlier.points());
            if (activity == null || spent <= 0 || !parameters.caps().selfSet()) {
                return;
            }
            growthOfCounted = activity.demandBetween(0, parameters.caps().points()) / spent;
        }
        refusedShare = Math.max(0, 1 - growthOfCounted * (1 - refused));
        mainThreshold = ListingThreshold.forRefusedShare(refusedShare);
    }

    /**
     * Solves for the day's {@link Prices} from the rows and the refused share.
     *
     * @param countedEvents all of the day before's, as its published tallies show them
     */
    public PriceChooser.Choice choosePrices(double countedEvents) {
        if (parameters.caps().canHavePrices()) {
            return priceChooser.choose(parameters, growthOfCounted * countedEvents, mainThreshold, refusedShare);
        }
        return PriceChooser.Choice.NONE;
    }

    /** With its places in the maps of items and markets. */
    static int heapBytesOfRow(int fields, int characters) {
        return 300 + 48 * fields + 2 * characters;
    }

    private void dropSmallest(int keyIndex) {
        rowBytes[keyIndex] -= rows.get(keyIndex).remove().heapBytes();
    }

    /**
     * Gives the keys of all three sets.
     *
     * @param releases the catalogue's items that come out about now
     */
    public void choose(List<String> releases, Sink sink) {
        List<Ranked<String>> items = listedItems();
        for (int keyIndex = 0; keyIndex < rows.size(); keyIndex++) {
            ListingThreshold threshold = thresholdOf(keyIndex);
            for (Row row : rows.get(keyIndex)) {
                sink.key(KeyCodec.encode(keyIndex, row.values), threshold.after(row.deviations));
            }
            if (fieldsOf(keyIndex).contains(itemField)
                    && !parameters.keys().get(keyIndex).standsAlone()) {
                List<Ranked<List<String>>> markets = listedMarkets(keyIndex);
                crossings(keyIndex, items, markets)
                        .limit(mostCrossings(MOST_IN_SET))
                        .forEach(key -> sink.key(key, threshold.deviations()));
                List<String> newest = releases.subList(0, Math.min(releases.size(), MOST_IN_SET));
                List<Ranked<List<String>>> first = largestThatFit(markets, newest);
                double tests = Math.max(1.0, (double) TESTS * newest.size() * first.size());
                inEach(keyIndex, newest, first, Normal.inverseTail(FALSE_RELEASES / tests), sink);
            }
        }
    }

    /** Only the main key's follows its refused share. */
    public ListingThreshold thresholdOf(int keyIndex) {
        return keyIndex == 0 ? mainThreshold : ListingThreshold.USUAL;
    }

    private static <T> List<T> largestThatFit(List<T> markets, List<String> items) {
        return markets.subList(0, Math.min(markets.size(), MOST_IN_SET / Math.max(1, items.size())));
    }

    private void inEach(
            int keyIndex, List<String> items, List<Ranked<List<String>>> markets, double deviations, Sink sink) {
        markets.forEach(market -> items.forEach(item -> sink.key(encode(keyIndex, item, market.value), deviations)));
    }

    /** Listed items in listed markets, in the order of the product of their sizes. */
    private Stream<byte[]> crossings(int keyIndex, List<Ranked<String>> items, List<Ranked<List<String>>> markets) {
        PriorityQueue<Crossing> next =
                new PriorityQueue<>(Comparator.comparingDouble(Crossing::size).reversed());
        for (int market = 0; market < markets.size() && !items.isEmpty(); market++) {
            next.add(new Crossing(0, market, items.getFirst().size * markets.get(market).size));
        }
        return Stream.generate(next::poll).takeWhile(Objects::nonNull).map(largest -> {
            Ranked<List<String>> market = markets.get(largest.market);
            int item = largest.item + 1;
            if (item < items.size()) {
                next.add(new Crossing(item, largest.market, items.get(item).size * market.size));
            }
            return encode(keyIndex, items.get(largest.item).value, market.value);
        });
    }

    private long mostCrossings(int limit) {
        return Math.min(
                limit,
                CROSSINGS_PER_ROW * rows.stream().mapToLong(PriorityQueue::size).sum());
    }

    /** Those of the main key and of every rollup. */
    private List<Ranked<String>> listedItems() {
        Map<String, Double> sizes = new HashMap<>();
        for (int keyIndex = 0; keyIndex < rows.size(); keyIndex++) {
            int position = fieldsOf(keyIndex).indexOf(itemField);
            if (position >= 0) {
                rows.get(keyIndex).forEach(row -> sizes.merge(row.values.get(position), sizeOf(row), Double::sum));
            }
        }
        return largestFirst(sizes);
    }

    /** A key that is the item alone has one market, which needs no listing. */
    private List<Ranked<List<String>>> listedMarkets(int keyIndex) {
        int position = fieldsOf(keyIndex).indexOf(itemField);
        Map<List<String>, Double> sizes = new HashMap<>();
        if (fieldsOf(keyIndex).size() == 1) {
            sizes.put(List.of(), 1.0);
        }
        for (Row row : rows.get(keyIndex)) {
            List<String> market = IntStream.range(0, row.values.size())
                    .filter(field -> field != position)
                    .mapToObj(row.values::get)
                    .toList();
            sizes.merge(market, sizeOf(row), Double::sum);
        }
        return largestFirst(sizes);
    }

    /** A listed key's count can have fallen below zero since. */
    private static double sizeOf(Row row) {
        return Math.max(1.0, (double) row.count);
    }

    private static <T> List<Ranked<T>> largestFirst(Map<T, Double> sizes) {
        return sizes.entrySet().stream()
                .map(entry -> new Ranked<>(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingDouble(ranked -> -ranked.size))
                .toList();
    }

    private byte[] encode(int keyIndex, String item, List<String> market) {
        List<String> values = new ArrayList<>(market);
        values.add(fieldsOf(keyIndex).indexOf(itemField), item);
        return KeyCodec.encode(keyIndex, values);
    }

    private List<String> fieldsOf(int keyIndex) {
        return parameters.keys().get(keyIndex).fields();
    }
}
