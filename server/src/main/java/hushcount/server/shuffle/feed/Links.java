package hushcount.server.shuffle.feed;

import hushcount.server.peer.Peers;
import java.util.LinkedHashMap;
import java.util.Map;

/** A receiver's links to one kind of sender, by node. */
final class Links {
    /** A thread that is this late was paused or starved, and answers may be waiting for it. */
    private static final int OVERSLEPT_MILLIS = 250;

    private final Link.Owner owner;
    private final Peers peers;
    private final int method;
    private final Sender own;
    private final Map<String, Link> byNode = new LinkedHashMap<>();
    private long dueAt = FeedThread.NEVER;

    /** @param own the sender on this node */
    Links(Link.Owner owner, Peers peers, int method, Sender own) {
        this.owner = owner;
        this.peers = peers;
        this.method = method;
        this.own = own;
    }

    Link to(String node) {
        return byNode.computeIfAbsent(
                node, _ -> new Link(node, owner, node.equals(peers.self()) ? own : Sender.on(node, method, peers)));
    }

    /** Stops trying to reach nodes that nothing is wanted of. Should that change, they are found to be down again. */
    void forgetUnreachable() {
        byNode.values().removeIf(link -> !link.isUp() && link.isUnused());
    }

    /** Returns when a link is due next. */
    long step() {
        long now = owner.thread().now();
        if (now - OVERSLEPT_MILLIS > dueAt) {
            byNode.values().forEach(link -> link.forgive(now));
        }
        dueAt = FeedThread.NEVER;
        for (Link link : byNode.values()) {
            link.step(now);
            dueAt = Math.min(dueAt, link.dueAt());
        }
        return dueAt;
    }
}
