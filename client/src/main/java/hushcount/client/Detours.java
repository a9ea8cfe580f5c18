package hushcount.client;

import hushcount.wire.Payload;
import hushcount.wire.RouteTable.Node;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Ways through another node to leaders that the usual way does not reach. One is taken only after an empty request has
 * failed the usual way and got through this one, so a leader that is slow or dead draws no events elsewhere.
 */
final class Detours {
    private static final Duration TEST_TIMEOUT = Duration.ofSeconds(2);
    private static final long TEST_GAP_MILLIS = 2_000;
    private static final long HOMECOMING_GAP_MILLIS = 20_000;

    /** How requests reach a node otherwise. */
    interface UsualWay {
        CompletableFuture<byte[]> ingest(Node node, Payload request, Duration timeout);
    }

    private enum State {
        TESTING,
        TAKEN,
        ENDED
    }

    private final class Detour {
        final Node leader;
        final Door door;
        final Payload emptyRequest;
        State state = State.TESTING;
        long sinceMillis = clockMillis.getAsLong();
        long testedMillis = sinceMillis;

        Detour(Node leader, Node through, Payload emptyRequest) {
            this.leader = leader;
            this.emptyRequest = emptyRequest;
            door = doorAt.apply(through);
        }

        void testUsualWay() {
            testedMillis = clockMillis.getAsLong();
            var unused =
                    usual.ingest(leader, emptyRequest, TEST_TIMEOUT).whenCompleteAsync(this::usualWayTested, inbox);
        }

        private void usualWayTested(byte[] answer, @Nullable Throwable failure) {
            if (failure == null) {
                enter(State.ENDED);
            } else if (state == State.TESTING) {
                var unused = post(emptyRequest, TEST_TIMEOUT).thenRun(() -> enter(State.TAKEN));
            }
        }

        /** A door's replies complete on the dispatcher's thread. */
        CompletableFuture<byte[]> post(Payload request, Duration timeout) {
            return door.post(leader, request, timeout).whenComplete((answer, failure) -> {
                if (failure != null) {
                    enter(State.ENDED);
                }
            });
        }

        private void enter(State next) {
            if (state != State.ENDED) {
                state = next;
                sinceMillis = clockMillis.getAsLong();
            }
        }
    }

    private final UsualWay usual;
    private final Function<Node, Door> doorAt;
    private final Executor inbox;
    private final LongSupplier clockMillis;
    private final Map<Node, Detour> byLeader = new LinkedHashMap<>();

    Detours(UsualWay usual, Function<Node, Door> doorAt, Executor inbox, LongSupplier clockMillis) {
        this.usual = usual;
        this.doorAt = doorAt;
        this.inbox = inbox;
        this.clockMillis = clockMillis;
    }

    /** For a leader that gives no answers, though another replica still follows it. */
    void consider(Node leader, Node follower, Payload emptyRequest) {
        if (!byLeader.containsKey(leader)) {
            Detour detour = new Detour(leader, follower, emptyRequest);
            byLeader.put(leader, detour);
            detour.testUsualWay();
        }
    }

    /** Whether a request of that time went the way that has failed since. */
    boolean isTakenSince(Node leader, long sentMillis) {
        Detour detour = byLeader.get(leader);
        return detour != null && detour.state == State.TAKEN && detour.sinceMillis > sentMillis;
    }

    CompletableFuture<byte[]> ingest(Node node, Payload request, Duration timeout) {
        Detour detour = byLeader.get(node);
        if (detour == null || detour.state != State.TAKEN) {
            return usual.ingest(node, request, timeout);
        }
        if (clockMillis.getAsLong() - detour.testedMillis >= HOMECOMING_GAP_MILLIS) {
            detour.testUsualWay();
        }
        return detour.post(request, timeout);
    }

    void flush(long now) {
        for (Detour detour : List.copyOf(byLeader.values())) {
            detour.door.flush(now);
            if (detour.state == State.ENDED && now - detour.sinceMillis >= TEST_GAP_MILLIS) {
                byLeader.remove(detour.leader);
                detour.door.abandonLetters();
            }
        }
    }
}
