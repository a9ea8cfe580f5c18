package hushcount.server.read;

import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.Catalogue.Row;
import hushcount.server.counter.query.Search;
import hushcount.server.read.release.Room;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the artists, albums and labels of the catalogue that a reader may see. It reads no count, so it finds unplayed ones too. */
public final class Names {
    private static final List<String> COLUMNS = List.of("artist", "album", "label");
    private static final int MOST_NAMES = 100;
    private static final int MOST_CREDITS = 4;
    private static final int ROWS_FOR_CREDITS = 1000;
    private static final int ROWS_PER_TURN = 1024;
    private static final int BYTES_PER_NAMESAKE = 1024;

    /**
     * One artist, album or label.
     *
     * @param id null unless another has the same name
     * @param artists the first few of an album's
     * @param labels the first few of an artist's or an album's
     */
    public record Name(String column, String name, @Nullable String id, Set<String> artists, Set<String> labels) {}

    private enum Fit {
        WHOLE_NAME,
        PART_OF_NAME,
        WITH_ARTIST
    }

    private record Match(Fit fit, String column, String name, String id) {
        static final Comparator<Match> BEST_FIRST = Comparator.comparing(Match::fit)
                .thenComparingInt(match -> match.name.length())
                .thenComparing(Match::name)
                .thenComparing(Match::column)
                .thenComparing(Match::id);
    }

    private final Catalogue catalogue;
    private final List<String> columns;
    private final int most;
    private final Room room;
    private long rowsRead;

    /** @param columns null for all */
    Names(Catalogue catalogue, @Nullable List<String> columns, int most, Room room) {
        if (columns != null && !COLUMNS.containsAll(columns)) {
            throw new Refusal(400, "columns may name artist, album and label.");
        }
        if (most > MOST_NAMES) {
            throw new Refusal(400, "n must be at most 100.");
        }
        this.catalogue = catalogue;
        this.columns = COLUMNS.stream()
                .filter(column -> catalogue.columns().contains(column) && (columns == null || columns.contains(column)))
                .toList();
        this.most = most;
        this.room = room;
    }

    /** Those with exactly this name and, if one is given, this id. An id is passed over where the catalogue has none for the name. */
    public List<Name> called(String name, @Nullable String id) {
        return columns.stream()
                .flatMap(column -> having(id, namesakes(column, name)))
                .limit(most)
                .toList();
    }

    /** The best first. It goes through all records that the reader's scope may have. */
    public List<Name> matching(String text) {
        Search search = new Search(text);
        String whole = Search.searchable(text).strip();
        SortedSet<Match> best = new TreeSet<>(Match.BEST_FIRST);
        Map<String, String> tried = new HashMap<>();
        inTurns(catalogue.allRows(), row -> {
            for (String column : columns) {
                // Neighbouring records mostly share their names.
                String names = idOf(row, column) + '\n' + row.get(column) + '\n' + artistOf(row, column);
                if (!names.equals(tried.put(column, names))) {
                    Fit fit = fitOf(row, column, search, whole);
                    if (fit != null
                            && best.add(new Match(fit, column, row.get(column), idOf(row, column)))
                            && best.size() > most) {
                        best.removeLast();
                    }
                }
            }
        });
        Map<List<String>, List<Name>> byName = new HashMap<>();
        return best.stream()
                .flatMap(match -> having(
                        match.id,
                        byName.computeIfAbsent(
                                List.of(match.column, match.name), _ -> namesakes(match.column, match.name))))
                .distinct()
                .toList();
    }

    private static Stream<Name> having(@Nullable String id, List<Name> namesakes) {
        if (namesakes.size() != 1) {
            return namesakes.stream().filter(one -> id == null || id.equals(one.id));
        }
        Name only = namesakes.getFirst();
        return id == null || id.equals(only.id) || only.name.equals(only.id)
                ? Stream.of(new Name(only.column, only.name, null, only.artists, only.labels))
                : Stream.empty();
    }

    private static @Nullable Fit fitOf(Row row, String column, Search search, String whole) {
        String name = row.get(column);
        if (name.isEmpty() || !search.isFoundIn(List.of(name, artistOf(row, column)))) {
            return null;
        }
        if (Search.searchable(name).equals(whole)) {
            return Fit.WHOLE_NAME;
        }
        return search.isFoundIn(List.of(name)) ? Fit.PART_OF_NAME : Fit.WITH_ARTIST;
    }

    private static String artistOf(Row row, String column) {
        return column.equals("album") ? row.get("artist") : "";
    }

    private static String idOf(Row row, String column) {
        return row.get(column.equals("label") ? column : column + "_id");
    }

    /** One for each id of a name. */
    private List<Name> namesakes(String column, String name) {
        boolean isLabel = column.equals("label");
        boolean hasIds = catalogue.columns().contains(column + "_id");
        Map<String, Name> byId = new LinkedHashMap<>();
        inTurns(catalogue.allRowsWith(column, name).limit(hasIds ? Long.MAX_VALUE : ROWS_FOR_CREDITS), row -> {
            Name one = byId.computeIfAbsent(idOf(row, column), id -> {
                room.reserve(BYTES_PER_NAMESAKE);
                return new Name(column, name, id, new TreeSet<>(), new TreeSet<>());
            });
            credit(one.artists, artistOf(row, column));
            credit(one.labels, isLabel ? "" : row.get("label"));
        });
        return List.copyOf(byId.values());
    }

    private void credit(Set<String> credits, String name) {
        if (!name.isEmpty() && credits.size() < MOST_CREDITS && credits.add(name)) {
            room.reserve((long) Character.BYTES * name.length());
        }
    }

    private void inTurns(Stream<Row> rows, Consumer<Row> use) {
        rows.forEachOrdered(row -> {
            if (++rowsRead % ROWS_PER_TURN == 0) {
                room.takeTurn();
            }
            use.accept(row);
        });
    }
}
