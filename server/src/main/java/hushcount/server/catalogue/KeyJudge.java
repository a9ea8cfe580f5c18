package hushcount.server.catalogue;

import hushcount.server.catalogue.Catalogue.Row;
import hushcount.server.store.LruCache;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Decides which of one day's keys a reader may see. A key shows names and it adds up events, and both must be hers to see.
 *
 * <p>The day's edition of the catalogue tells which items a key such as an album's adds up. The present one tells whose they are
 * and when they come out. If the events themselves named the album, nothing tells which tracks they were of.
 */
public final class KeyJudge {
    private static final int MOST_KEPT_BYTES = 1 << 20;
    private static final int BYTES_PER_ANSWER = 512;

    enum Part {
        NAMES,
        EVENTS
    }

    /** Whether a scope shows that part of the keys which an edition made with some details. */
    record Question(Part part, String edition, Map<String, String> details, Scope scope) {}

    private final Catalogue seen;
    private final Catalogue present;
    private final Scope scope;
    private final String madeBy;
    private final boolean fromCatalogue;
    private final Optional<Catalogue> edition;

    /** Those of the scope's names that the catalogue can give. */
    private final List<String> scopedColumns;

    /**
     * @param seen the present catalogue, within the reader's scope
     * @param madeBy the id of the edition that made the keys; empty if their fields came from the events
     */
    public KeyJudge(Catalogue seen, String madeBy) {
        this.seen = seen;
        this.madeBy = madeBy;
        present = seen.within(Scope.ALL);
        scope = seen.scope();
        fromCatalogue = !madeBy.isEmpty();
        edition = fromCatalogue ? present.edition(madeBy) : Optional.empty();
        scopedColumns =
                Catalogue.DETAILS.stream().filter(scope.where()::containsKey).toList();
    }

    /** A label has a key in every region, and each would have its tracks read again. */
    static LruCache<Question, Boolean> newMemory() {
        return new LruCache<>(MOST_KEPT_BYTES);
    }

    /** The one that made the keys, without a scope. Empty if none did, or if it is gone. */
    public Optional<Catalogue> edition() {
        return edition;
    }

    /** Whether an answer may have the key's row unasked. */
    public boolean allowsListing(Map<String, String> key) {
        // In this order, a rival's key fails at its first track.
        return showsEvents(key) && showsNames(key);
    }

    /** Whether the reader may learn of the key's artist, album and the like. */
    public boolean showsNames(Map<String, String> key) {
        Map<String, String> details = detailsOf(key);
        if (details.isEmpty() || (scope.now().isEmpty() && scopedColumns.isEmpty())) {
            return true;
        }
        return key.containsKey(present.field())
                ? hasShownNames(key, details)
                : remembered(new Question(Part.NAMES, madeBy, details, scope), () -> hasShownNames(key, details));
    }

    private boolean hasShownNames(Map<String, String> key, Map<String, String> details) {
        boolean hasShownRecord = !fromCatalogue
                || edition.map(counted ->
                                counted.rowsWith(key, details).anyMatch(row -> isStillShown(row, counted, details)))
                        .orElseGet(() -> seen.hasRowWith(key, details));
        return hasShownRecord && !isEmbargoed(key, details);
    }

    /** Whether all events that the key adds up lie within the scope. */
    public boolean showsEvents(Map<String, String> key) {
        if (!scope.allowsFieldsOf(key) || !tellsItsOwner(key)) {
            return false;
        }
        if (scopedColumns.isEmpty()) {
            return true;
        }
        Map<String, String> details = detailsOf(key);
        if (!fromCatalogue || details.isEmpty()) {
            return key.keySet().containsAll(scopedColumns) || seen.hasRowWith(key, details);
        }
        Catalogue counted = edition.orElse(null);
        if (counted == null) {
            return false;
        }
        if (key.containsKey(counted.field())) {
            return areStillCovered(counted.rowsWith(key, details), details);
        }
        // A label may have a million tracks, and only those whose records have changed can have left it.
        return remembered(
                new Question(Part.EVENTS, madeBy, details, new Scope(scope.where(), "")),
                () -> areStillCovered(counted.replacedRowsWith(details), details));
    }

    /**
     * Whether the key has an item, or all the columns of the reader's scope. Any other key is hidden whatever it holds. If a label saw
     * an artist's row as long as all her tracks were its own, the row's absence would tell it that she has signed with a rival.
     */
    public boolean tellsItsOwner(Map<String, String> key) {
        return key.keySet().containsAll(scopedColumns)
                || key.containsKey(edition.orElse(present).field());
    }

    /** False if the reader can see no key that has these fields and, where one is given for a field, that value. */
    public boolean maySeeKeyWith(List<String> fields, Map<String, String> values) {
        Map<String, String> key = new HashMap<>();
        for (String field : fields) {
            String allowed = scope.where().getOrDefault(field, List.of("")).getFirst();
            key.put(field, values.getOrDefault(field, allowed));
        }
        if (!scope.allowsFieldsOf(key) || !tellsItsOwner(key)) {
            return false;
        }
        String item = values.get(present.field());
        return item == null
                || fields.containsAll(scopedColumns)
                || present.latestRowsOf(item).stream().anyMatch(row -> scope.covers(row, present.field()));
    }

    /** Those of the values, by their fields, that the reader may be told unasked. */
    public Map<String, String> shownAmong(Map<String, String> values) {
        Map<String, String> shown = new TreeMap<>(values);
        shown.keySet().removeIf(field -> !showsValue(field, values));
        return shown;
    }

    private boolean showsValue(String field, Map<String, String> values) {
        String value = Objects.requireNonNull(values.get(field));
        List<String> own = scope.where().get(field);
        if (own != null) {
            return own.contains(value);
        }
        if (Catalogue.DETAILS.contains(field)) {
            return scope.equals(Scope.ALL)
                    || (seen.columns().contains(field) && seen.hasRowWith(Map.of(), Map.of(field, value)));
        }
        // Without a catalogue, nothing tells which field is the track's.
        boolean mayBeItem = present.rows() == 0 || field.equals(present.field());
        boolean areHerEvents = values.keySet().containsAll(scope.where().keySet()) && scope.allowsFieldsOf(values);
        return !mayBeItem
                || areHerEvents
                || (present.rows() > 0 && !seen.rowsOf(value).isEmpty());
    }

    private boolean remembered(Question question, BooleanSupplier answer) {
        return present.judged().get(question).orElseGet(() -> {
            long characters =
                    question.details.values().stream().mapToLong(String::length).sum();
            return present.judged()
                    .getOrPut(question, answer.getAsBoolean(), BYTES_PER_ANSWER + Character.BYTES * characters);
        });
    }

    private boolean areStillCovered(Stream<Row> counted, Map<String, String> details) {
        return counted.allMatch(row -> isStillCovered(row.item(), details));
    }

    private Map<String, String> detailsOf(Map<String, String> key) {
        Map<String, String> details = new HashMap<>(key);
        details.keySet().retainAll(fromCatalogue ? Catalogue.DETAILS : present.columns());
        return details;
    }

    /** An item's records with the key's details decide, or all of them if it has lost those details. */
    private boolean isStillCovered(String item, Map<String, String> details) {
        List<Row> latest = present.latestRowsOf(item);
        List<Row> unchanged = having(details, latest);
        return (unchanged.isEmpty() ? latest : unchanged).stream().anyMatch(row -> scope.covers(row, present.field()));
    }

    /**
     * A record that was corrected or dropped keeps its own label and date, since its track's other records may be a rival's, or
     * those of a single that is out. The correction may have put the release off too, so the likeliest successors must be out.
     * So must those that were dropped in their turn, or withdrawing a postponed album would bring back its first date.
     */
    private boolean isStillShown(Row counted, Catalogue itsEdition, Map<String, String> details) {
        List<Row> latest = present.latestRowsOf(counted.item());
        List<Row> unchanged = having(details, latest);
        return unchanged.isEmpty()
                ? scope.shows(counted, present.field())
                        && mostLike(counted, latest).allMatch(scope::isReleased)
                        && itsEdition.passingRowsOf(counted.item()).allMatch(scope::isReleased)
                : unchanged.stream().anyMatch(row -> scope.shows(row, present.field()));
    }

    private static Stream<Row> mostLike(Row counted, List<Row> rows) {
        long most = rows.stream()
                .mapToLong(row -> sharedDetails(counted, row))
                .max()
                .orElse(0);
        return rows.stream().filter(row -> sharedDetails(counted, row) == most);
    }

    private static long sharedDetails(Row one, Row other) {
        return Catalogue.DETAILS.stream()
                .filter(column -> one.get(column).equals(other.get(column)))
                .count();
    }

    /** Whether the present catalogue has the details, or any one of them, in unreleased records only. */
    private boolean isEmbargoed(Map<String, String> key, Map<String, String> details) {
        if (scope.now().isEmpty() || present.rowsWith(key, details).anyMatch(scope::isReleased)) {
            return false;
        }
        return present.hasRowWith(key, details)
                || details.entrySet().stream()
                        .map(detail -> Map.of(detail.getKey(), detail.getValue()))
                        .anyMatch(one -> present.hasRowWith(Map.of(), one)
                                && present.rowsWith(Map.of(), one).noneMatch(scope::isReleased));
    }

    private static List<Row> having(Map<String, String> details, List<Row> rows) {
        return rows.stream().filter(row -> row.has(details)).toList();
    }
}
