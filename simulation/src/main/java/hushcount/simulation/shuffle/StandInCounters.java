package hushcount.simulation.shuffle;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.shuffle.feed.DeltaFeed;
import hushcount.server.shuffle.feed.DeltaFeed.Deltas;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Slice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** A node's counters. They pull as the real ones do, and only add up each minute's events. */
final class StandInCounters {
    /** As real counters rest for the release. */
    private static final int REST_MILLIS = 1_000;

    record Closed(long events, long lagMillis) {}

    final int[] shards;
    /** From the first minute on. */
    final List<Closed> closed = new ArrayList<>();

    private final Environment env;
    private final DeltaFeed feed;
    private final BlockingQueue<DeltaFeed.Outcome> arrivals = new LinkedBlockingQueue<>();

    StandInCounters(Environment env, DeltaFeed feed, int[] shards) {
        this.env = env;
        this.feed = feed;
        this.shards = shards;
    }

    void count(List<Cursor> first) throws InterruptedException {
        for (List<Cursor> cursors = first; ; ) {
            int minute = cursors.getFirst().openMinute();
            cursors = countMinute(cursors, minute);
            env.sleep(Duration.ofMillis(Math.max(0, REST_MILLIS - sinceEnd(minute))));
        }
    }

    private List<Cursor> countMinute(List<Cursor> starts, int minute) throws InterruptedException {
        starts.forEach(this::pull);
        List<Cursor> ends = new ArrayList<>();
        long events = 0;
        while (ends.size() < starts.size()) {
            Deltas deltas = (Deltas) arrivals.take();
            for (Slice slice : deltas.slices()) {
                while (slice.next()) {
                    events += slice.delta();
                }
            }
            if (deltas.next().sealedMinute() < minute) {
                pull(deltas.next());
            } else {
                ends.add(deltas.next());
            }
        }
        closed.add(new Closed(events, sinceEnd(minute)));
        return ends;
    }

    private void pull(Cursor from) {
        var _ = feed.pull(from, shards).thenAccept(arrivals::add);
    }

    private long sinceEnd(int minute) {
        return env.currentTimeMillis() - Minutes.startMillis(minute + 1);
    }
}
