package hushcount.bench.faults.load;

import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Listing;
import hushcount.bench.faults.history.History.Moment;
import hushcount.bench.faults.history.History.Order;
import hushcount.bench.faults.history.History.Read;
import hushcount.bench.faults.history.History.Reply;
import hushcount.bench.faults.history.History.Row;
import hushcount.bench.faults.history.History.Selection;
import hushcount.bench.faults.history.Keys;
import hushcount.bench.faults.history.Keys.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Records the rows and markers of the release stream, or of a Kafka topic's partitions, as whole releases. */
public final class ReleaseFeed {
    private final class Partition {
        final List<Integer> unmarked = new ArrayList<>();
        int next = time.firstMinute();
    }

    private final Scope scope;
    private final Keys keys;
    private final Timekeeper time;
    private final History history;
    private final List<Partition> partitions;
    private final Map<Integer, List<Integer>> marked = new HashMap<>();

    public ReleaseFeed(Scope scope, int partitions, Keys keys, Timekeeper time, History history) {
        this.scope = scope;
        this.keys = keys;
        this.time = time;
        this.history = history;
        this.partitions =
                IntStream.range(0, partitions).mapToObj(_ -> new Partition()).toList();
    }

    Scope scope() {
        return scope;
    }

    /** The first minute that some partition has not marked. */
    public synchronized int next() {
        return partitions.stream().mapToInt(partition -> partition.next).min().orElseThrow();
    }

    /** As the docs tell a reader to do after a break. */
    synchronized void dropUnmarkedRows() {
        partitions.forEach(partition -> partition.unmarked.clear());
    }

    synchronized void accept(int number, JsonNode line, String via) {
        Partition partition = partitions.get(number);
        boolean marker = line.has("release");
        int minute =
                History.minuteOf(line.required(marker ? "release" : "minute").asString());
        if (minute != partition.next) {
            history.brokenFeeds.add(via + " gave " + line + " when " + History.startOf(partition.next) + " was due");
        }
        if (marker) {
            mark(partition, minute, line, via);
        } else {
            Row row = Row.of(minute, keys.of(scope.kind(), line), line, true);
            history.saw(List.of(row), via);
            partition.unmarked.add(row.key());
        }
    }

    private void mark(Partition partition, int minute, JsonNode marker, String via) {
        int promised = marker.required("rows").asInt();
        List<Integer> release = marked.computeIfAbsent(minute, _ -> new ArrayList<>());
        release.addAll(partition.unmarked);
        partition.next = minute + 1;
        boolean whole = next() > minute;
        if (!marker.required("published").asBoolean()
                || partition.unmarked.size() != marker.path("partition_rows").asInt(promised)
                || (whole && release.size() != promised)) {
            history.brokenFeeds.add(via + " gave " + partition.unmarked.size() + " rows, and then " + marker);
        }
        partition.unmarked.clear();
        Moment now = time.now();
        history.reads.add(new Read(via, now, now, Reply.FOUND, minute));
        time.sawPublished(minute);
        if (whole) {
            marked.remove(minute);
            history.listings.putIfAbsent(new Listing(Selection.whole(minute, scope, Order.ANY), release), via);
        }
    }
}
