package hushcount.server.counter;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Lookups;
import hushcount.privacy.estimate.Waypoints;
import hushcount.privacy.estimate.filter.Estimators;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Page;
import hushcount.server.counter.query.Row;
import hushcount.server.view.Topology;
import hushcount.server.view.View.Published;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Holds what a cluster says of one day against the reference. */
final class Expect {
    private final CounterReader reader;
    private final Topology topology;
    private final Published day;
    private final Reference reference;
    private final boolean anyKey;

    Expect(CounterCluster cluster, int dayNumber) {
        reader = cluster.reader();
        topology = cluster.current().topology();
        day = cluster.current().newestOf(dayNumber).orElseThrow();
        reference = cluster.reference(dayNumber);
        anyKey = reference.plan.calibration().parameters().lookups() == Lookups.ANY;
    }

    /** The newest minute's look-ups and release. */
    void newest() {
        lookUps(day.proof().minute());
        release(day.proof().minute(), KeyFilter.all(0));
    }

    void everySeries() {
        lookUps(IntStream.rangeClosed(
                        Minutes.firstOf(day.day().number()), day.proof().minute())
                .toArray());
    }

    /** Of every played key, and of some that nobody played. */
    void lookUps(int... minutes) {
        List<byte[]> keys = new ArrayList<>(reference.keys());
        IntStream.range(1000, 1020).mapToObj(Reference::key).forEach(keys::add);
        List<KeyCounts> found = reader.lookUp(topology, day, keys, minutes).join();
        assertThat(found).hasSameSizeAs(keys);
        for (int i = 0; i < keys.size(); i++) {
            long[] series = reference.series(keys.get(i));
            int firstListed = reference.firstListed(keys.get(i));
            KeyCounts counts = found.get(i);
            for (int position = 0; position < minutes.length; position++) {
                int minute = Minutes.ofDay(minutes[position]);
                boolean listed = minute >= firstListed;
                if (counts.listed(position) != listed
                        || counts.hasCount(position) != (anyKey || listed)
                        || (counts.hasCount(position) && counts.count(position) != series[minute])) {
                    throw new AssertionError(KeyCodec.decode(keys.get(i)) + " is wrong at minute " + minute);
                }
            }
        }
    }

    /** Returns how many rows it has. */
    int release(int minute, KeyFilter filter) {
        Page page = reader.listed(topology, day, minute, filter, new byte[0]).join();
        assertThat(page.last()).isTrue();
        same(page.rows(), listed(minute, minute, filter, false));
        return page.rows().size();
    }

    void top(int minute, KeyFilter filter, int n) {
        same(reader.top(topology, day, minute, filter, n).join(), largest(listed(minute, minute, filter, false), n));
    }

    void risers(int since, int minute, int n) {
        KeyFilter all = KeyFilter.all(0);
        same(
                reader.listed(topology, day, since, minute, all, new byte[0])
                        .join()
                        .rows(),
                listed(since, minute, all, true));
        same(reader.risers(topology, day, since, minute, all, n).join(), largest(listed(since, minute, all, true), n));
    }

    private List<Row> listed(int since, int minute, KeyFilter filter, boolean rising) {
        return reference.keys().stream()
                .filter(key -> filter.matches(key, 0, key.length, Catalogue.EMPTY))
                .filter(key -> reference.firstListed(key) <= Minutes.ofDay(minute))
                .map(key -> new Row(
                        key,
                        reference.published(key, minute),
                        rising && !isHidden(key, since) ? reference.published(key, since) : 0,
                        rising && isHidden(key, since),
                        Waypoints.of(
                                Estimators.waypointMinutes(
                                        day.day().plan().calibration().versions(), Minutes.ofDay(minute)),
                                at -> shownAt(key, at))))
                .toList();
    }

    private boolean isHidden(byte[] key, int minute) {
        return !anyKey && reference.firstListed(key) > Minutes.ofDay(minute);
    }

    private Long shownAt(byte[] key, int minuteOfDay) {
        boolean estimates =
                reference.plan.calibration().parameters().estimation().enabled();
        return estimates && (anyKey || reference.firstListed(key) <= minuteOfDay)
                ? reference.series(key)[minuteOfDay]
                : null;
    }

    private static List<Row> largest(List<Row> rows, int n) {
        return rows.stream().sorted(Row.LARGEST_FIRST).limit(n).toList();
    }

    private static void same(List<Row> found, List<Row> expected) {
        assertThat(found.stream().map(Expect::text))
                .containsExactlyElementsOf(expected.stream().map(Expect::text).toList());
    }

    private static String text(Row row) {
        return KeyCodec.decode(row.key()) + " " + row.earlier() + (row.hiddenEarlier() ? "?" : "") + " to "
                + row.count() + " by " + row.waypoints();
    }
}
