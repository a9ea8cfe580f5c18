package hushcount.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Holds events that lack a field until the cluster has said anew which fields it needs. A ledger turns away a batch with
 * too few fields, but nothing tells a client that a field was dropped.
 */
final class FieldCheck {
    /** One node alone may be cut off, and behind. */
    private static final int NODES_ASKED = 3;

    private static final long ROUND_GAP_MILLIS = 100;
    /** Once one node has answered, the others get this long. */
    private static final long PATIENCE_MILLIS = 250;

    /** Events that wait for the check. */
    interface Held {
        /** The cluster has named these fields since the events were held. */
        void release(List<String> needed);

        /** Leaves them without a verdict. */
        void giveUp();

        boolean isWanted();
    }

    private static final class Round {
        final List<Held> held;
        final long askedMillis;
        int answers;
        int failures;

        Round(List<Held> held, long askedMillis) {
            this.held = held;
            this.askedMillis = askedMillis;
        }

        boolean isOver(long now) {
            return answers + failures == NODES_ASKED || (answers > 0 && now - askedMillis >= PATIENCE_MILLIS);
        }
    }

    private final Transport transport;
    private final Executor inbox;
    private final RouteKeeper routes;
    private final long stuckAfterMillis;
    private final List<Held> unasked = new ArrayList<>();
    private final StallWatch stall = new StallWatch();
    private Round round = new Round(new ArrayList<>(), -ROUND_GAP_MILLIS);

    FieldCheck(Transport transport, Executor inbox, RouteKeeper routes, long stuckAfterMillis) {
        this.transport = transport;
        this.inbox = inbox;
        this.routes = routes;
        this.stuckAfterMillis = stuckAfterMillis;
    }

    void hold(Held events) {
        unasked.add(events);
    }

    /** Takes the fields of the newest route. */
    void step(List<String> needed, long now) {
        if (!round.held.isEmpty() && round.isOver(now)) {
            endRound(needed);
        }
        if (round.held.isEmpty() && unasked.isEmpty()) {
            return;
        }
        if (stall.exceeds(stuckAfterMillis, now)) {
            round.held.forEach(Held::giveUp);
            unasked.forEach(Held::giveUp);
        }
        if (round.held.isEmpty() && now - round.askedMillis >= ROUND_GAP_MILLIS) {
            beginRound(now);
        }
    }

    private void beginRound(long now) {
        Round begun = new Round(new ArrayList<>(unasked), now);
        round = begun;
        unasked.clear();
        for (int node = 0; node < NODES_ASKED; node++) {
            var unused = transport
                    .fetchRoute()
                    .whenCompleteAsync(
                            (route, failure) -> {
                                if (failure == null) {
                                    routes.take(route);
                                    begun.answers++;
                                } else {
                                    routes.doubt();
                                    begun.failures++;
                                }
                            },
                            inbox);
        }
    }

    private void endRound(List<String> needed) {
        round.held.removeIf(events -> !events.isWanted());
        if (round.answers > 0) {
            stall.noteVerdict();
            round.held.forEach(events -> events.release(needed));
        } else {
            unasked.addAll(0, round.held);
        }
        round.held.clear();
    }
}
