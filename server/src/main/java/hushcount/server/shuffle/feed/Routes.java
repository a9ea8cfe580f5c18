package hushcount.server.shuffle.feed;

import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Cells;
import hushcount.server.view.Roster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The link by which this node's counters reach each source. In a cluster of one cell it leads to the source. Otherwise it
 * leads to a {@link Relay} in this node's cell: the first of the source's that is up, so the whole cell picks the same.
 */
final class Routes {
    private final String self;
    private final Links direct;
    private final Links relayed;
    private final Map<String, Link> bySource = new HashMap<>();
    private @Nullable Cells cells;

    Routes(Link.Owner owner, Peers peers, Sender ownOutboxes, Sender ownRelay) {
        self = peers.self();
        direct = new Links(owner, peers, PeerMethod.ROWS, ownOutboxes);
        relayed = new Links(owner, peers, PeerMethod.RELAYED_ROWS, ownRelay);
    }

    void follow(Roster roster) {
        if (cells == null || cells.roster().version() != roster.version()) {
            cells = Cells.of(roster);
            direct.forgetUnreachable();
            relayed.forgetUnreachable();
            chooseAnew();
        }
    }

    /** For when a link has gone up or down. */
    void chooseAnew() {
        bySource.clear();
    }

    /** One that is up, if there is any. */
    Link to(String source) {
        return bySource.computeIfAbsent(source, this::choose);
    }

    long step() {
        return Math.min(direct.step(), relayed.step());
    }

    private Link choose(String source) {
        if (cells == null || !cells.relayed() || cells.cellOf(self) == Cells.NONE || source.equals(self)) {
            return direct.to(source);
        }
        // A source in this cell is its own relay, so that all streams between two nodes share a link.
        int cell = cells.cellOf(self);
        List<String> relays = cells.cellOf(source) == cell ? List.of(source) : cells.relays(source, cell);
        for (String relay : relays) {
            // A node that hears nobody is cut off, and must not go on to dial the whole cluster.
            boolean eligible = !relay.equals(self) || relay.equals(relays.getFirst());
            if (eligible && relayed.to(relay).isUp()) {
                return relayed.to(relay);
            }
        }
        return relayed.to(relays.getFirst());
    }
}
