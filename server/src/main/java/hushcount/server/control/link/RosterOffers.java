package hushcount.server.control.link;

import hushcount.env.Clock;
import hushcount.server.control.reports.Heartbeat;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Roster;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Chooses the nodes to which a member of the controller offers its roster. A node that has lost its folder knows only its
 * first peers, which may all be gone. If it had none, it takes the cluster for new.
 */
public final class RosterOffers {
    /** Each offer may open a connection, so a large cluster's silent nodes take turns. */
    private static final int MOST_PER_ROUND = 4;

    private final Clock clock;
    private final RosterKeeper rosters;
    private final List<NodeAddress> firstNodes;
    private final Set<String> heard = new HashSet<>();
    private long nextRoundNanos;
    private int turn;

    public RosterOffers(Clock clock, RosterKeeper rosters, Genesis genesis) {
        this.clock = clock;
        this.rosters = rosters;
        firstNodes = genesis.nodes();
        nextRoundNanos = clock.nanoTime();
    }

    public void note(Collection<Heartbeat> heartbeats) {
        heartbeats.forEach(heartbeat -> heard.add(heartbeat.report().node()));
    }

    /** The leader sees to the silent nodes. The others see to each other, since there may be no leader without them. */
    public void makeIfDue(boolean leads) {
        if (clock.nanoTime() - nextRoundNanos < 0) {
            return;
        }
        nextRoundNanos = clock.nanoTime() + rosters.heartbeat().toNanos();
        Roster roster = rosters.current();
        List<String> candidates = leads
                ? roster.nodes().stream()
                        .map(NodeAddress::id)
                        .filter(node -> !heard.contains(node))
                        .toList()
                : roster.controller().holders();
        heard.clear();
        Set<String> chosen = new TreeSet<>();
        IntStream.range(0, Math.min(candidates.size(), leads ? MOST_PER_ROUND : 1))
                .forEach(_ -> chosen.add(candidates.get(Math.floorMod(turn++, candidates.size()))));
        if (firstNodes.size() == 1) {
            chosen.add(firstNodes.getFirst().id());
        }
        chosen.forEach(rosters::offerTo);
    }
}
