package hushcount.bench.faults.history;

import static hushcount.bench.faults.history.History.NO_MINUTE;
import static hushcount.bench.faults.history.History.startOf;

import hushcount.bench.faults.history.History.Order;
import hushcount.bench.faults.history.History.Selection;
import hushcount.bench.faults.history.Keys.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A request for rows of one kind of key, of which the last belongs to {@code minute}. */
public record Question(
        String name, String path, @Nullable String body, Format format, int kind, int minute, Wanted wanted) {
    /** The rows that must come back. */
    public sealed interface Wanted permits Cells, Selection {}

    /** If the rows have a change, {@code since} gives the minute that it is from, by the row's own. */
    public record Cells(List<Cell> inOrder, @Nullable IntUnaryOperator since) implements Wanted {
        Cells(List<Cell> inOrder) {
            this(inOrder, null);
        }
    }

    public record Cell(int minute, int key) {}

    public static Question everyKey(Keys keys, int kind, int minute) {
        return lookUp("a look-up of every key", keys, kind, minute, Map.of(), null);
    }

    public static Question changes(Keys keys, int kind, int since, int minute) {
        return lookUp(
                "a look-up of changes",
                keys,
                kind,
                minute,
                Map.of("since", startOf(since).toString()),
                _ -> since);
    }

    private static Question lookUp(
            String name, Keys keys, int kind, int minute, Map<String, String> more, @Nullable IntUnaryOperator since) {
        List<Integer> all = keys.whole(kind).keys();
        Map<String, Object> body = new HashMap<>(more);
        body.put("minute", startOf(minute).toString());
        body.put("keys", all.stream().map(keys::fields).toList());
        Cells cells = new Cells(all.stream().map(key -> new Cell(minute, key)).toList(), since);
        return new Question(
                name, "/v1/counts", JsonMapper.shared().writeValueAsString(body), Format.JSON, kind, minute, cells);
    }

    public static Question periods(Keys keys, int key, int from, int to, int minutes) {
        String path =
                "/v1/series?from=%s&to=%s&per=%dm&%s".formatted(startOf(from), startOf(to), minutes, query(keys, key));
        Cells cells = new Cells(
                IntStream.rangeClosed(from, to)
                        .filter(minute -> minute == to || (minute + 1) % minutes == 0)
                        .mapToObj(minute -> new Cell(minute, key))
                        .toList(),
                minute -> minute - minute % minutes - 1);
        return new Question("a series of periods", path, null, Format.JSON, keys.kindOf(key), to, cells);
    }

    public static Question oneKey(Keys keys, int key, int minute) {
        String path = "/v1/counts?minute=%s&%s".formatted(startOf(minute), query(keys, key));
        Cells cells = new Cells(List.of(new Cell(minute, key)));
        return new Question("a look-up", path, null, Format.JSON, keys.kindOf(key), minute, cells);
    }

    public static Question series(Keys keys, int key, int from, int to, Format format) {
        String path = "/v1/series?from=%s&to=%s&%s&%s"
                .formatted(startOf(from), startOf(to), query(keys, key), format.parameter());
        Cells cells = new Cells(IntStream.rangeClosed(from, to)
                .mapToObj(minute -> new Cell(minute, key))
                .toList());
        return new Question("a series as " + format, path, null, format, keys.kindOf(key), to, cells);
    }

    public static Question top(Scope scope, int minute, int n) {
        String path = "/v1/top?minute=%s&n=%d&%s".formatted(startOf(minute), n, scope.query());
        Selection top = new Selection(minute, scope, Order.BY_COUNT, NO_MINUTE, n);
        return new Question("a top", path, null, Format.JSON, scope.kind(), minute, top);
    }

    public static Question risers(Scope scope, int since, int minute, int n) {
        String path =
                "/v1/risers?minute=%s&since=%s&n=%d&%s".formatted(startOf(minute), startOf(since), n, scope.query());
        Selection risers = new Selection(minute, scope, Order.BY_CHANGE, since, n);
        return new Question("risers", path, null, Format.JSON, scope.kind(), minute, risers);
    }

    public static Question download(Scope scope, int minute, Format format) {
        String path = "/v1/releases/%s/counts?%s&%s".formatted(startOf(minute), scope.query(), format.parameter());
        Selection all = Selection.whole(minute, scope, Order.FIXED);
        return new Question("a download as " + format, path, null, format, scope.kind(), minute, all);
    }

    private static String query(Keys keys, int key) {
        return keys.fields(key).entrySet().stream().map(Object::toString).collect(Collectors.joining("&"));
    }
}
