package hushcount.server.shuffle.feed;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.store.HeapShares;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The counters' end of the feed. It keeps each open pull on the links that can serve it. */
public final class PeerFeed implements DeltaFeed, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerFeed.class);

    /** From this long before a minute's end, leaders are asked. */
    private static final int CLOSING_MILLIS = 5_000;
    /** A seal is late once its link has made no progress for so long after the minute's end. */
    private static final int LATE_MILLIS = 400;

    private static final Duration LOCATE_TIMEOUT = Duration.ofSeconds(3);

    private final Environment env;
    private final Peers peers;
    private final ClusterView cluster;
    private final FeedThread thread;
    private final Relay relay;
    private final Sources sources;
    private final Routes routes;
    private final Set<Pull> pulls = new LinkedHashSet<>();
    private final Queue<Alarm> alarms = new PriorityQueue<>(Comparator.comparingLong(Alarm::at));
    private long topologyVersion = -1;
    private long rescue;
    private volatile int enoughBytes = ENOUGH_BYTES;
    private int newestSeal;
    private int lastOver;
    private int blamedOver;
    private boolean closing;
    private boolean linksChanged;

    /** When to look at a pull again that is overdue, or was refused although it is patient. */
    private record Alarm(long at, Pull pull) {}

    public PeerFeed(Environment env, Peers peers, ClusterView cluster, FeedServer ownOutboxes) {
        this.env = env;
        this.peers = peers;
        this.cluster = cluster;
        thread = new FeedThread(env, "ledger-feed", this::step);
        relay = new Relay(env, peers, ownOutboxes::grant);
        sources = new Sources(peers.self());
        Link.Owner owner =
                new Link.Owner(peers.self(), thread, () -> rescue, this::enoughBytes, () -> linksChanged = true);
        routes = new Routes(owner, peers, ownOutboxes::grant, relay);
        cluster.onChange(thread::wake);
        thread.start();
    }

    @Override
    public CompletableFuture<Outcome> pull(Cursor from, int[] counterShards) {
        Pull pull = new Pull(from, counterShards);
        thread.execute(() -> {
            pulls.add(pull);
            watchIfOverdue(pull);
            route(pull);
        });
        var _ = pull.outcome.exceptionally(_ -> {
            thread.execute(() -> route(pull));
            return null;
        });
        return pull.outcome;
    }

    @Override
    public int enoughBytes() {
        return enoughBytes;
    }

    /** How a cursor relates to what one node's replica has applied. */
    public CompletableFuture<Outbox.Relation> locate(String node, Cursor cursor) {
        ByteWriter request = new ByteWriter();
        cursor.writeTo(request);
        return peers.call(Peers.Lane.DELTAS, node, PeerMethod.LOCATE_CURSOR, request.toByteArray(), LOCATE_TIMEOUT)
                .thenApply(answer -> Outbox.Relation.valueOf(new ByteReader(answer).readString()));
    }

    @Override
    public void close() {
        thread.close();
        relay.close();
    }

    private long step() {
        View view = cluster.current();
        if (view == null) {
            return FeedThread.NEVER;
        }
        follow(view);
        // The pulls of rows that are being counted are not open, but each ledger has one at least.
        enoughBytes = Credit.streamBytesWithin(
                new HeapShares(env.maxHeapBytes()).uncountedRows(),
                Math.max(pulls.size(), view.topology().ledgers().size()));
        long now = thread.now();
        while (!alarms.isEmpty() && alarms.element().at() <= now) {
            lookAgain(alarms.remove().pull(), now);
        }
        long linksAt = routes.step();
        long untilEnd = thread.untilMinuteEnds();
        long phaseAt = now + (closing ? untilEnd : untilEnd - CLOSING_MILLIS);
        long alarmAt = alarms.isEmpty() ? FeedThread.NEVER : alarms.element().at();
        return linksChanged ? now : Math.min(Math.min(linksAt, phaseAt), alarmAt);
    }

    /** A large cluster has thousands of pulls, so all of them are looked at only when the best way may have changed. */
    private void follow(View view) {
        int over = Math.max(newestSeal, Minutes.of(view.progress().nowMillis(env)) - 1);
        boolean nowClosing = thread.untilMinuteEnds() <= CLOSING_MILLIS;
        boolean newTopology = view.topology().version() != topologyVersion;
        boolean newMinute = over != lastOver;
        if (!newTopology && !newMinute && !linksChanged && nowClosing == closing) {
            return;
        }
        if (newTopology) {
            topologyVersion = view.topology().version();
            rescue = Math.max(rescue, view.topology().newestRescue());
            sources.follow(view.topology());
            routes.follow(view.topology().roster());
        }
        routes.chooseAnew();
        linksChanged = false;
        closing = nowClosing;
        lastOver = over;
        for (Pull pull : List.copyOf(pulls)) {
            if (newMinute) {
                watchIfOverdue(pull);
            }
            if (newTopology) {
                pull.forgetRefusals();
            }
            route(pull);
        }
    }

    private boolean isOverdue(Pull pull) {
        return pull.from.openMinute() <= lastOver;
    }

    private void watchIfOverdue(Pull pull) {
        if (isOverdue(pull)) {
            alarms.add(new Alarm(thread.now() + LATE_MILLIS, pull));
        }
    }

    private void lookAgain(Pull pull, long now) {
        if (pull.outcome.isDone()) {
            return;
        }
        long progressAt = pull.ways.isEmpty()
                ? Long.MIN_VALUE
                : pull.ways.getFirst().link().progressAt();
        if (!pull.isPatient() && progressAt > now - LATE_MILLIS) {
            alarms.add(new Alarm(progressAt + LATE_MILLIS, pull));
        } else {
            pull.ways.forEach(way -> way.link().probe());
            pull.fallLate();
            route(pull);
        }
    }

    /** Puts a pull on the links where it belongs now, and takes it off the others. */
    private void route(Pull pull) {
        List<String> chosen = pull.outcome.isDone() || topologyVersion < 0
                ? List.of()
                : pull.choose(
                        sources.ranked(pull.from.shard(), closing || isOverdue(pull)),
                        source -> routes.to(source).isUp());
        pull.ways.removeIf(way -> {
            Ask ask = way.stream().ask;
            // A pull that becomes patient leaves its first ask as it is, since the rows may be on their way.
            boolean stays = chosen.contains(ask.source())
                    && (pull.isPatient() || !ask.patient())
                    && way.link().equals(routes.to(ask.source()));
            if (!stays) {
                way.link().remove(way.stream());
            }
            return !stays;
        });
        for (String source : chosen) {
            if (pull.ways.stream().noneMatch(way -> way.stream().ask.source().equals(source))) {
                Ask ask = new Ask(source, pull.from, pull.counterShards, pull.isPatient());
                Pull.Way way = new Pull.Way(routes.to(source), new Link.Stream(ask, reply -> take(pull, ask, reply)));
                way.link().add(way.stream());
                pull.ways.add(way);
            }
        }
        if (pull.outcome.isDone()) {
            pulls.remove(pull);
        }
    }

    private void take(Pull pull, Ask ask, Reply reply) {
        pull.ways.removeIf(way -> way.stream().ask.source().equals(ask.source()));
        switch (reply) {
            case Rows rows
            when ask.source().equals(peers.self()) || rows.addUpFor(ask) -> {
                sources.delivered(pull.from.shard(), ask.source(), rows.leader());
                newestSeal = Math.max(newestSeal, rows.next().sealedMinute());
                pull.outcome.complete(rows.toDeltas(ask.counterShards()));
            }
            case Rows _ -> {
                blame(routes.to(ask.source()).node, pull.from.shard());
                refuse(pull, ask, Reply.NoRows.REFUSED);
            }
            case Reply.NoRows none -> refuse(pull, ask, none);
        }
        route(pull);
    }

    private void blame(String sender, int ledger) {
        if (blamedOver != lastOver) {
            blamedOver = lastOver;
            LOG.error("Rows of ledger {} were changed on their way through {}, and are fetched again.", ledger, sender);
        }
    }

    /** A patient pull asks again patiently: at once if it had not, and otherwise after a pause. */
    private void refuse(Pull pull, Ask ask, Reply.NoRows reply) {
        if (reply != Reply.NoRows.REFUSED || !pull.isPatient() || ask.patient()) {
            pull.hear(ask.source(), reply);
            if (pull.isPatient()) {
                alarms.add(new Alarm(thread.now() + LATE_MILLIS, pull));
            }
        }
    }
}
