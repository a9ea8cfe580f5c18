package hushcount.client;

import hushcount.rpc.RpcException;
import hushcount.rpc.RpcException.Kind;
import hushcount.wire.RouteTable;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Keeps the newest route: fetches one soon after it is doubted, and each minute in case a field was dropped. */
final class RouteKeeper {
    /** A split is listed within moments, and its shard takes nothing until the new route is here. */
    private static final long STALE_GAP_MILLIS = 100;

    private static final long DOUBTED_GAP_MILLIS = 400;
    private static final long LONGEST_GAP_MILLIS = 60_000;
    /** One node alone may not have heard of a new token yet. */
    private static final int REFUSALS_TO_BELIEVE = 3;

    /** A cluster that was made anew counts its versions from the start again. A node that is merely behind is one of several. */
    private static final int OLDER_ANSWERS_TO_BELIEVE = 10;

    private final Transport transport;
    private final Executor inbox;
    private volatile ShardIndex shards;
    private long askedMillis;
    private long currentAtMillis;
    private boolean fetching;
    private long gapMillis = LONGEST_GAP_MILLIS;
    private int refusals;
    private int olderAnswers;
    private @Nullable String fatalProblem;

    RouteKeeper(Transport transport, Executor inbox, RouteTable route) {
        this.transport = transport;
        this.inbox = inbox;
        shards = new ShardIndex(route);
        askedMillis = -DOUBTED_GAP_MILLIS;
    }

    /** Any thread may ask. */
    ShardIndex shards() {
        return shards;
    }

    /** Why the client must stop, if it must. */
    @Nullable
    String fatalProblem() {
        return fatalProblem;
    }

    /** When the last question was asked that a node answered with this route. */
    long currentAtMillis() {
        return currentAtMillis;
    }

    void doubt() {
        gapMillis = Math.min(gapMillis, DOUBTED_GAP_MILLIS);
    }

    /** A node has said that the route is out of date. */
    void outdated() {
        gapMillis = STALE_GAP_MILLIS;
    }

    void refreshIfDue(long now) {
        if (!fetching && now - askedMillis >= gapMillis) {
            fetching = true;
            gapMillis = LONGEST_GAP_MILLIS;
            askedMillis = now;
            var unused = transport.fetchRoute().whenCompleteAsync(this::receive, inbox);
        }
    }

    private void receive(RouteTable fetched, @Nullable Throwable failure) {
        fetching = false;
        if (failure != null) {
            doubt();
            if (RpcException.is(Kind.UNAUTHORIZED, failure) && ++refusals >= REFUSALS_TO_BELIEVE) {
                fatalProblem = "the cluster no longer accepts the token: " + RpcException.describe(failure);
            } else if (RpcException.is(Kind.INCOMPATIBLE, failure)) {
                fatalProblem = RpcException.describe(failure);
            }
        } else {
            take(fetched);
            if (olderAnswers == 0) {
                currentAtMillis = askedMillis;
            }
        }
    }

    /** Takes a node's answer. */
    void take(RouteTable fetched) {
        if (!fetched.hasher().equals(shards.route().hasher())) {
            fatalProblem = "another cluster now answers at the same address; connect again";
        } else {
            refusals = 0;
            offer(fetched);
            olderAnswers = fetched.version() < shards.route().version() ? olderAnswers + 1 : 0;
            if (olderAnswers >= OLDER_ANSWERS_TO_BELIEVE) {
                olderAnswers = 0;
                replace(fetched);
            } else if (olderAnswers > 0) {
                doubt();
            }
        }
    }

    /** Any thread may call this. */
    @SuppressWarnings("ReferenceEquality") // HTTP ingest offers the same table for every request
    synchronized void offer(RouteTable newer) {
        if (newer != shards.route() && newer.version() >= shards.route().version()) {
            replace(newer);
        }
    }

    private synchronized void replace(RouteTable route) {
        shards = new ShardIndex(route);
        transport.follow(route);
    }
}
