package hushcount.server.catalogue;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.privacy.WatchList;
import hushcount.server.store.LruCache;
import hushcount.server.view.StoredCatalogue;
import hushcount.server.view.View;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What the operator has said about the values of one key field, its <i>items</i>: as a rule, tracks. An item has a row for
 * each of its artists. It is read in place, by any thread, so its size costs no heap.
 *
 * <p>The file has the rows, each with the item and then all {@link #DETAILS}. For the item and each column in use an index
 * follows, of each row's hash of that cell above its offset, sorted. Then come the {@link Summary}, its length and the version.
 * A file with a {@link History} has that before the indexes, and earlier editions' rows after its own.
 */
public final class Catalogue {
    /** Between an item's artists in an answer. Names have commas and ampersands of their own. */
    public static final String VALUE_SEPARATOR = "; ";

    public static final String RELEASED = "released";
    public static final List<String> DETAILS =
            List.of("title", "artist", "album", "label", RELEASED, "artist_id", "album_id");

    /** By a column of ids, the column of the names that it tells apart. */
    public static final Map<String, String> NAME_COLUMNS = Map.of("artist_id", "artist", "album_id", "album");

    public static final Catalogue EMPTY = new Catalogue(
            "",
            ByteBuffer.allocate(0)::slice,
            new Summary("", List.of(), 0, null),
            0,
            0,
            new RecentRows(1),
            KeyJudge.newMemory());

    static final int VERSION = 3;
    static final int VERSION_WITHOUT_HISTORY = 2;

    /** A first guess at a place in an index is off by about the root of its size, and each better one by the root of that. */
    private static final int BETTER_GUESSES = 2;
    /** Those guesses go by one place in so many, and the items' index has the hashes of those places in memory. */
    private static final int PLACES_A_LANDMARK = 128;

    private static final int CELL_OF_RELEASED = 1 + DETAILS.indexOf(RELEASED);

    /** Rows of version 1 have no ids. */
    private static final int DETAILS_OF_VERSION_1 = 5;

    interface Bytes {
        ByteBuffer at(int offset, int length);

        /** Says that the bytes around these offsets are about to be read. */
        default void fetch(int[] offsets) {}
    }

    /** @param columns those of {@link #DETAILS} that some row fills */
    record Summary(
            String field,
            List<String> columns,
            int rows,
            @JsonInclude(JsonInclude.Include.NON_NULL) History.@Nullable Size history) {
        /** The length of each index. */
        int places() {
            return rows + (history == null ? 0 : history.formerRows());
        }

        int earlierEditions() {
            return history == null ? 0 : history.earlierEditions();
        }

        List<String> indexed() {
            return history == null ? columns : history.indexed();
        }

        long indexBytes() {
            return (1L + indexed().size()) * places() * Long.BYTES;
        }

        int historyBytes() {
            return history == null ? 0 : history.bytes(places());
        }
    }

    /** One row. A cell that is not filled is empty text. */
    public record Row(String item, List<String> details) {
        /** A name without an id is its own id, since no field of a key may be empty. */
        public String get(String column) {
            String cell = details.get(DETAILS.indexOf(column));
            String names = cell.isEmpty() ? NAME_COLUMNS.get(column) : null;
            return names == null ? cell : get(names);
        }

        /** Empty if the row has no date, or only a date. */
        public String timeOfRelease() {
            return get(RELEASED).contains("T") ? get(RELEASED) : "";
        }

        /** Its details, but for the date and the ids. */
        public Stream<String> names() {
            return details.subList(0, DETAILS.indexOf(RELEASED)).stream();
        }

        public boolean has(Map<String, String> wanted) {
            return wanted.entrySet().stream()
                    .allMatch(detail -> get(detail.getKey()).equals(detail.getValue()));
        }
    }

    private final History.Edition edition;
    private final int editionNumber;
    private final @Nullable History history;
    private final Bytes file;
    private final Summary summary;
    private final int firstIndex;
    /** Made by the first {@link #rowsOfEach}. Each is 0 until it has been read. Threads that race store the same value. */
    private volatile int[] landmarks = {};

    private final int storedDetails;
    private final Scope scope;
    /** This one, without its scope. */
    private final Catalogue whole;

    private final RecentRows recent;
    private final LruCache<KeyJudge.Question, Boolean> judged;

    private Catalogue(
            String id,
            Bytes file,
            Summary summary,
            int firstIndex,
            int storedDetails,
            RecentRows recent,
            LruCache<KeyJudge.Question, Boolean> judged) {
        this.judged = judged;
        this.recent = recent;
        this.storedDetails = storedDetails;
        edition = new History.Edition(id, summary.rows, summary.columns);
        History.Size past = summary.history;
        editionNumber = summary.earlierEditions();
        history = past == null ? null : new History(file, firstIndex - summary.historyBytes(), summary.places(), past);
        this.file = file;
        this.summary = summary;
        this.firstIndex = firstIndex;
        scope = Scope.ALL;
        whole = this;
    }

    private Catalogue(Catalogue source, int editionNumber, History.Edition edition, Scope scope, RecentRows recent) {
        this.recent = recent;
        judged = source.judged;
        file = source.file;
        summary = source.summary;
        firstIndex = source.firstIndex;
        storedDetails = source.storedDetails;
        history = source.history;
        this.editionNumber = editionNumber;
        this.edition = edition;
        this.scope = scope;
        whole = scope.equals(Scope.ALL) ? this : source;
    }

    /** The same catalogue without a scope, for another request. It shares the remembered rows, but reads its own blocks of this file. */
    public Catalogue reopened(CheckedFile content) {
        return new Catalogue(id(), content.reader(), summary, firstIndex, storedDetails, recent, judged);
    }

    /** The same catalogue, as if it had only the rows that the scope shows. */
    public Catalogue within(Scope narrower) {
        return narrower.equals(Scope.ALL) ? whole : new Catalogue(whole, editionNumber, edition, narrower, recent);
    }

    /**
     * The catalogue that was stored with this id, within the same scope. It is empty if no day needed that one when it was replaced,
     * or if the catalogue has been removed since.
     */
    public Optional<Catalogue> edition(String id) {
        if (history == null || id.equals(id())) {
            return Optional.of(this).filter(_ -> id.equals(id()));
        }
        History past = history;
        return past.numberOf(id).stream()
                .mapToObj(number ->
                        new Catalogue(whole, number, past.edition(number), Scope.ALL, new RecentRows(1)).within(scope))
                .findFirst();
    }

    private boolean shows(Row row) {
        return scope.shows(row, field());
    }

    public Scope scope() {
        return scope;
    }

    LruCache<KeyJudge.Question, Boolean> judged() {
        return judged;
    }

    /** The view's catalogue, which may be {@link #EMPTY}, unless this node has no copy of it yet. */
    public static Optional<Catalogue> of(View view, LocalFiles files) {
        StoredCatalogue stored = view.schedule().catalogue();
        return stored == null ? Optional.of(EMPTY) : of(stored.file(), files);
    }

    public static Optional<Catalogue> of(String id, LocalFiles files) {
        return id.isEmpty() ? Optional.of(EMPTY) : files.content(id).map(content -> read(id, content));
    }

    /** It remembers one item, since listed rows come in the order of their keys, where an item's regions follow each other. */
    static Catalogue read(String id, CheckedFile content) {
        return read(id, content, 1);
    }

    /** One that keeps the rows of so many items on the heap. */
    public static Catalogue read(String id, CheckedFile content, int rememberedItems) {
        CheckedFile.Reader file = content.reader();
        int end = Math.toIntExact(content.size() - 2 * Integer.BYTES);
        ByteBuffer tail = file.at(end, 2 * Integer.BYTES);
        int version = tail.getInt(Integer.BYTES);
        if (version < 1 || version > VERSION) {
            throw new IllegalStateException("the catalogue needs a later hushcount");
        }
        byte[] json = file.bytes(end - tail.getInt(0), tail.getInt(0));
        Summary summary = Json.read(json, Summary.class);
        return new Catalogue(
                id,
                file,
                summary,
                Math.toIntExact(end - json.length - summary.indexBytes()),
                version == 1 ? DETAILS_OF_VERSION_1 : DETAILS.size(),
                new RecentRows(rememberedItems),
                KeyJudge.newMemory());
    }

    /** By which another node finds the same catalogue. */
    public String id() {
        return edition.id();
    }

    /** The key field that it describes. */
    public String field() {
        return summary.field;
    }

    public List<String> columns() {
        return edition.columns();
    }

    public int rows() {
        return edition.rows();
    }

    /** Whether a name means one of the columns, for keys with these fields. */
    public boolean describes(String name, Collection<String> keyFields) {
        return columns().contains(name) && keyFields.contains(field()) && !keyFields.contains(name);
    }

    /** The details that a key gives in place of its item, and so stand for all items that have them. */
    public Map<String, String> chosenBy(Map<String, String> key, Collection<String> keyFields) {
        return key.containsKey(field())
                ? Map.of()
                : key.entrySet().stream()
                        .filter(given -> describes(given.getKey(), keyFields))
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** In the order in which they were stored; none if the item is not here. */
    public List<Row> rowsOf(String item) {
        if (!scope.equals(Scope.ALL)) {
            List<Row> all = whole.rowsOf(item);
            return all.size() == 1 && shows(all.getFirst())
                    ? all
                    : all.stream().filter(this::shows).toList();
        }
        return recent.of(
                item,
                () -> rowOffsetsOf(item)
                        .mapToObj(this::rowAt)
                        .filter(row -> row.item.equals(item))
                        .toList());
    }

    /**
     * The same for several items and without the scope, in half the time. A look-up mostly waits for memory, first in the index
     * and then at the row, and here all items wait together.
     */
    List<List<Row>> rowsOfEach(List<String> items) {
        if (landmarks.length == 0) {
            landmarks = new int[places() / PLACES_A_LANDMARK + 1];
        }
        int[] hashes = new int[items.size()];
        int[] wanted = new int[hashes.length];
        Arrays.setAll(hashes, at -> hash(items.get(at).getBytes(UTF_8)));
        Arrays.setAll(wanted, at -> firstIndex + likelyPlace(0, hashes[at]) * Long.BYTES);
        file.fetch(wanted);
        int[] counts = new int[hashes.length];
        IntStream.Builder found = IntStream.builder();
        Arrays.setAll(counts, at -> addRowOffsets(hashes[at], found));
        int[] offsets = found.build().toArray();
        file.fetch(offsets);
        List<List<Row>> byItem = new ArrayList<>(hashes.length);
        for (int at = 0, next = 0; at < hashes.length; at++) {
            List<Row> rows = new ArrayList<>(counts[at]);
            for (int left = counts[at]; left > 0; left--) {
                Row row = rowAt(offsets[next++]);
                if (row.item.equals(items.get(at))) {
                    rows.add(row);
                }
            }
            byItem.add(rows);
        }
        return byItem;
    }

    /** The items that have a row with all of these details, of which there must be one, in the order of those rows. */
    public Stream<String> itemsWith(Map<String, String> wanted) {
        if (!columns().containsAll(wanted.keySet())) {
            return Stream.empty();
        }
        List<Search> searches = searchesFor(wanted);
        IntStream offsets =
                searches.stream().map(this::offsetsOf).reduce(IntStream::concat).orElseThrow();
        return (searches.size() > 1 ? offsets.sorted().distinct() : offsets)
                .filter(offset -> isFirstOfItem(offset, wanted))
                .mapToObj(offset -> rowAt(offset).item);
    }

    /** An earlier edition starts with the former rows, so that it finds its first one at once even if a whole label's have changed. */
    private IntStream offsetsOf(Search search) {
        Matches matches = matchesOf(search);
        return editionNumber == summary.earlierEditions()
                ? matches.present
                : IntStream.concat(matches.former, matches.present);
    }

    /** The offsets of the rows with a value's hash: those of the file's own edition, and those that only earlier ones have. */
    private record Matches(IntStream present, IntStream former) {}

    /** Former rows come last in the file, and so among the places of one hash. */
    private Matches matchesOf(Search search) {
        int hash = hash(search.value.getBytes(UTF_8));
        int start = firstAtLeast(search.index, hash);
        int end = firstAbove(search.index, hash);
        IntUnaryOperator offsetAt = place -> (int) entry(search.index, place);
        int firstFormer = history == null ? end : firstWhere(place -> isFormer(offsetAt.applyAsInt(place)), start, end);
        return new Matches(
                IntStream.range(start, firstFormer).map(offsetAt),
                IntStream.range(firstFormer, end).map(offsetAt));
    }

    private boolean isFormer(int offset) {
        return find(0, rowAt(offset).item)
                .anyMatch(place ->
                        (int) entry(0, place) == offset && rangeAt(place).last() < summary.earlierEditions());
    }

    /** The rows with all of these details. If the key names an item, they are that item's only. */
    public Stream<Row> rowsWith(Map<String, String> key, Map<String, String> wanted) {
        String item = key.get(field());
        Stream<String> items = item != null ? Stream.of(item) : wanted.isEmpty() ? Stream.empty() : itemsWith(wanted);
        return items.flatMap(one -> rowsOf(one).stream()).filter(row -> row.has(wanted));
    }

    public boolean hasRowWith(Map<String, String> key, Map<String, String> wanted) {
        return rowsWith(key, wanted).findAny().isPresent();
    }

    /** This edition's rows with these details that a later one changed or dropped. */
    Stream<Row> replacedRowsWith(Map<String, String> wanted) {
        return searchesFor(wanted).stream()
                .flatMapToInt(search -> matchesOf(search).former)
                .filter(offset -> hasRowAt(offset, rowAt(offset).item))
                .mapToObj(this::rowAt)
                .filter(row -> row.has(wanted));
    }

    private boolean hasRowAt(int offset, String item) {
        return history == null || rowOffsetsOf(item).anyMatch(own -> own == offset);
    }

    /** An item's rows or, if it was withdrawn, those of the last edition that had it. It ignores the scope. */
    List<Row> latestRowsOf(String item) {
        List<Row> rows = whole.rowsOf(item);
        if (!rows.isEmpty()) {
            return rows;
        }
        List<Integer> places = placesOf(item).boxed().toList();
        int lastEdition =
                places.stream().mapToInt(place -> rangeAt(place).last()).max().orElse(0);
        return places.stream()
                .filter(place -> rangeAt(place).last() == lastEdition)
                .map(this::rowInPlace)
                .toList();
    }

    /** An item's rows that came after this edition, and have gone again. It ignores the scope. */
    Stream<Row> passingRowsOf(String item) {
        return placesOf(item)
                .filter(place ->
                        rangeAt(place).first() > editionNumber && rangeAt(place).last() < summary.earlierEditions())
                .mapToObj(this::rowInPlace);
    }

    /** The places of an item's rows in the items' index, whichever editions they are in. */
    IntStream placesOf(String item) {
        return find(0, item).filter(place -> rowInPlace(place).item.equals(item));
    }

    Row rowInPlace(int place) {
        return rowAt((int) entry(0, place));
    }

    /** A value to find in one of the indexes. */
    private record Search(int index, String value) {}

    /** By the detail that the fewest rows share. */
    private List<Search> searchesFor(Map<String, String> wanted) {
        return columns().stream()
                .filter(wanted::containsKey)
                .map(column -> searchesFor(column, Objects.requireNonNull(wanted.get(column))))
                .min(Comparator.comparingLong(this::placesIn))
                .orElseThrow();
    }

    /** A name without an id is in the names' index only. */
    private List<Search> searchesFor(String wanted, String value) {
        return columns().stream()
                .filter(column -> column.equals(wanted) || column.equals(NAME_COLUMNS.get(wanted)))
                .map(column -> new Search(1 + summary.indexed().indexOf(column), value))
                .toList();
    }

    /** How many rows {@link #itemsWith} may have to go through. It reads none of them. */
    public long rowsToSearchFor(Map<String, String> wanted) {
        return columns().containsAll(wanted.keySet()) ? placesIn(searchesFor(wanted)) : 0;
    }

    private long placesIn(List<Search> searches) {
        long places = 0;
        for (Search search : searches) {
            int hash = hash(search.value.getBytes(UTF_8));
            places += firstAbove(search.index, hash) - firstAtLeast(search.index, hash);
        }
        return places;
    }

    /** The items that come out on a UTC day, with or without a time. */
    public Stream<String> itemsReleasedOn(int day) {
        return Stream.concat(
                itemsWith(Map.of(RELEASED, Minutes.formatDay(day))),
                itemsReleasedAt(Minutes.firstOf(day), Minutes.lastOf(day)));
    }

    /** The items of a day's watch list, some of which came out late on the day before. */
    public Stream<String> itemsWatchedOn(int day) {
        return itemsReleasedAt(Minutes.firstOf(day) - WatchList.MINUTES + 1, Minutes.lastOf(day));
    }

    /** The items whose time of release is one of these minutes. */
    private Stream<String> itemsReleasedAt(int firstMinute, int lastMinute) {
        return IntStream.rangeClosed(firstMinute, lastMinute)
                .boxed()
                .flatMap(minute -> itemsWith(Map.of(RELEASED, WatchList.timeOf(minute))));
    }

    /** Among the rows with these details. A set of the items seen so far could outgrow the heap. */
    private boolean isFirstOfItem(int offset, Map<String, String> wanted) {
        Row row = rowAt(offset);
        return row.has(wanted)
                && hasRowAt(offset, row.item)
                && shows(row)
                && rowOffsetsOf(row.item)
                        .takeWhile(earlier -> earlier < offset)
                        .mapToObj(this::rowAt)
                        .noneMatch(earlier -> earlier.item.equals(row.item) && earlier.has(wanted) && shows(earlier));
    }

    /** Every row that the scope shows, of the file's own edition. A scope's column is searched by its index. */
    public Stream<Row> allRows() {
        for (String column : columns()) {
            List<String> values = scope.where().get(column);
            if (values != null) {
                return values.stream().distinct().flatMap(value -> allRowsWith(column, value));
            }
        }
        return IntStream.iterate(0, offset -> skip(file, offset, 1 + storedDetails))
                .limit(summary.rows)
                .mapToObj(this::rowAt)
                .filter(this::shows);
    }

    /** Those of {@link #allRows} with a name. Each is read just once, since its item's other rows do not matter. */
    public Stream<Row> allRowsWith(String column, String name) {
        Map<String, String> wanted = Map.of(column, name);
        return searchesFor(wanted).stream()
                .flatMapToInt(search -> matchesOf(search).present)
                .mapToObj(this::rowAt)
                .filter(row -> row.has(wanted) && shows(row));
    }

    public Stream<String> items() {
        return IntStream.range(0, places())
                .map(place -> (int) entry(0, place))
                .filter(offset -> isFirstOfItem(offset, Map.of()))
                .mapToObj(offset -> rowAt(offset).item);
    }

    /** The offsets of this edition's rows whose item has this one's hash, in rising order. */
    private IntStream rowOffsetsOf(String item) {
        IntStream.Builder found = IntStream.builder();
        var _ = addRowOffsets(hash(item.getBytes(UTF_8)), found);
        return found.build();
    }

    /** Returns how many it added. */
    private int addRowOffsets(int hash, IntStream.Builder offsets) {
        int count = 0;
        for (int place = firstAtLeast(0, hash); place < places() && hashAt(0, place) == hash; place++) {
            if (rangeAt(place).contains(editionNumber)) {
                offsets.add((int) entry(0, place));
                count++;
            }
        }
        return count;
    }

    /** The places in an index that have this value's hash, whichever editions their rows are in. */
    private IntStream find(int index, String value) {
        int hash = hash(value.getBytes(UTF_8));
        int low = firstAtLeast(index, hash);
        return IntStream.iterate(low, place -> place < places() && hashAt(index, place) == hash, place -> place + 1);
    }

    /** Hashes are spread evenly, so the search starts where this one should lie, and touches few pages. */
    private int likelyPlace(int index, int hash) {
        int place = (int) ((((long) hash - Integer.MIN_VALUE) * places()) >>> Integer.SIZE);
        for (int guess = 0; guess < BETTER_GUESSES && place < places(); guess++) {
            int near = place - place % PLACES_A_LANDMARK;
            place = Math.clamp(
                    near + ((((long) hash - hashAtLandmark(index, near)) * places()) >> Integer.SIZE), 0, places());
        }
        return place;
    }

    private int hashAtLandmark(int index, int place) {
        int[] known = landmarks;
        if (index > 0 || known.length == 0) {
            return hashAt(index, place);
        }
        int number = place / PLACES_A_LANDMARK;
        if (known[number] == 0) {
            known[number] = hashAt(0, place);
        }
        return known[number];
    }

    private int firstAtLeast(int index, int hash) {
        int low = likelyPlace(index, hash);
        int high = low;
        for (int step = 1; low > 0 && hashAt(index, low - 1) >= hash; step *= 2) {
            high = low - 1;
            low = Math.max(0, low - step);
        }
        for (int step = 1; high < places() && hashAt(index, high) < hash; step *= 2) {
            low = high + 1;
            high = Math.min(places(), high + step);
        }
        return firstWhere(place -> hashAt(index, place) >= hash, low, high);
    }

    private int firstAbove(int index, int hash) {
        return hash == Integer.MAX_VALUE ? places() : firstAtLeast(index, hash + 1);
    }

    /** For a test that holds from some place on. */
    private static int firstWhere(IntPredicate test, int from, int to) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (test.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private int hashAt(int index, int place) {
        return (int) (entry(index, place) >> Integer.SIZE);
    }

    int places() {
        return summary.places();
    }

    /** For a place in the items' index. */
    History.Range rangeAt(int place) {
        return history == null ? new History.Range(0, 0) : history.rangeAt(place);
    }

    /** This one and those before it, by their numbers. */
    List<History.Edition> editions() {
        return IntStream.rangeClosed(0, editionNumber)
                .mapToObj(number -> history == null || number == editionNumber ? edition : history.edition(number))
                .toList();
    }

    /** As the newest version writes it. */
    ByteBuffer bytesOfRow(int offset) {
        ByteBuffer stored = file.at(offset, skip(file, offset, 1 + storedDetails) - offset);
        int emptyCellBytes = (DETAILS.size() - storedDetails) * Character.BYTES;
        return emptyCellBytes == 0
                ? stored
                : ByteBuffer.allocate(stored.remaining() + emptyCellBytes)
                        .put(stored)
                        .rewind();
    }

    static ByteBuffer bytesOfRow(Bytes file, int offset) {
        return file.at(offset, skip(file, offset, 1 + DETAILS.size()) - offset);
    }

    long entry(int index, int place) {
        return file.at(firstIndex + (index * places() + place) * Long.BYTES, Long.BYTES)
                .getLong();
    }

    private Row rowAt(int offset) {
        List<String> cells = new ArrayList<>(1 + DETAILS.size());
        for (int at = offset; cells.size() <= storedDetails; ) {
            byte[] text = cell(file, at, 0);
            cells.add(new String(text, UTF_8));
            at += Character.BYTES + text.length;
        }
        cells.addAll(Collections.nCopies(DETAILS.size() - storedDetails, ""));
        cells.set(CELL_OF_RELEASED, ReleaseDates.ofStored(cells.get(CELL_OF_RELEASED)));
        return new Row(cells.getFirst(), cells.subList(1, cells.size()));
    }

    /** A cell is its length, in two bytes, and its UTF-8. */
    static byte[] cell(Bytes file, int row, int cell) {
        int at = skip(file, row, cell);
        byte[] text = new byte[file.at(at, Character.BYTES).getChar()];
        file.at(at + Character.BYTES, text.length).get(text);
        return text;
    }

    static int skip(Bytes file, int offset, int cells) {
        int at = offset;
        for (int skipped = 0; skipped < cells; skipped++) {
            at += Character.BYTES + file.at(at, Character.BYTES).getChar();
        }
        return at;
    }

    static int hash(byte[] text) {
        CRC32C crc = new CRC32C();
        crc.update(text);
        return (int) crc.getValue();
    }
}
