package hushcount.bench.faults;

import static hushcount.bench.faults.History.startOf;

import hushcount.bench.faults.History.Listing;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A request for rows, of which the last belongs to {@code minute}. A listing has a limit; any other question names
 * the rows that must come back, in order.
 */
record Question(String name, String path, @Nullable String body, int minute, int limit, List<Cell> cells) {
    record Cell(int minute, int key) {}

    boolean isListing() {
        return cells.isEmpty();
    }

    static Question everyKey(String region, int minute) {
        String keys = IntStream.range(0, Workload.KEYS)
                .mapToObj(key -> "{\"track\":\"" + Workload.track(key) + "\",\"region\":\"" + region + "\"}")
                .collect(Collectors.joining(","));
        String body = "{\"minute\":\"" + startOf(minute) + "\",\"keys\":[" + keys + "]}";
        List<Cell> cells = IntStream.range(0, Workload.KEYS)
                .mapToObj(key -> new Cell(minute, key))
                .toList();
        return new Question("a look-up of every key", "/v1/counts", body, minute, 0, cells);
    }

    static Question oneKey(String region, int minute, int key) {
        String path = "/v1/counts?minute=%s&track=%s&region=%s".formatted(startOf(minute), Workload.track(key), region);
        return new Question("a look-up", path, null, minute, 0, List.of(new Cell(minute, key)));
    }

    static Question series(String region, int from, int to, int key) {
        String path = "/v1/series?from=%s&to=%s&track=%s&region=%s"
                .formatted(startOf(from), startOf(to), Workload.track(key), region);
        List<Cell> cells = IntStream.rangeClosed(from, to)
                .mapToObj(minute -> new Cell(minute, key))
                .toList();
        return new Question("a series", path, null, to, 0, cells);
    }

    static Question top(String region, int minute, int n) {
        String path = "/v1/top?minute=%s&n=%d&region=%s".formatted(startOf(minute), n, region);
        return new Question("a top", path, null, minute, n, List.of());
    }

    static Question download(String region, int minute) {
        String path = "/v1/releases/%s/counts?format=json&region=%s".formatted(startOf(minute), region);
        return new Question("a download", path, null, minute, Listing.WHOLE, List.of());
    }
}
