package hushcount.server.control.reports;

import hushcount.server.identity.NodeAddress;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Roster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The controller's one judge of what a node's silence means. It counts from the node's last report, or from when this leader
 * began to wait for one. Only the minute until a node is gone can span terms. Times are milliseconds on any steady clock.
 *
 * <pre>
 * silent for            the node                 so that
 * up to 3 heartbeats    is up                    its report counts
 * longer                is silent                status names it, and it gets no new copy
 * up to 20 s            may be restarting        no rescue is allowed for want of its first report
 * up to its lease       may only be pausing      it is still taken to acknowledge events
 * over a minute         is gone                  no release waits for it, and its copies are rebuilt, unless it is in an outage
 * over half an hour     is gone, in an outage    its copies are rebuilt all the same
 * </pre>
 *
 * <p>An <i>outage</i> is the silence of most of a zone, or of a fifth of a larger cluster. Machines seldom die together, so the
 * cause is nearly always power or the network, and they come back with their disks. Rebuilding their copies would load the
 * survivors when they can least bear it, and all of it would be moved back afterwards.
 */
public final class Silence {
    /** A restart fits in this. */
    public static final Duration GONE_AFTER = Duration.ofMinutes(1);

    public static final Duration LONGEST_OUTAGE = Duration.ofMinutes(30);

    /** A zone's machines do not all come back at the same moment, so the last ones get this long. */
    private static final Duration RETURN_FROM_OUTAGE = Duration.ofMinutes(5);

    /** Long enough for restarted nodes to report, and for their ledgers to pass the gate and elect leaders. */
    private static final Duration RESTART = Duration.ofSeconds(20);

    /** A node may have renewed its lease until its next heartbeat was due, and clocks differ in pace. */
    public static final Duration LEASE_OUT_AFTER = ClusterView.LEASE.plusSeconds(5);

    private static final int MISSED_HEARTBEATS = 3;
    private static final int FEWEST_IN_ZONE_OUTAGE = 2;
    private static final int FEWEST_IN_OTHER_OUTAGE = 4;

    private final Map<String, Long> awaitedSinceMillis = new HashMap<>();
    private final Map<String, Long> heardAtMillis = new HashMap<>();
    private final Map<String, Long> upSinceMillis = new HashMap<>();
    private final Map<String, Long> lastInOutageMillis = new HashMap<>();
    private final Map<String, Long> silentInEarlierTermsMillis = new HashMap<>();
    private long nowMillis;
    private long silentAfterMillis;

    /** Heartbeats slow down in a large cluster, so that the leader gets 50 a second up to 200 nodes, and 200 from 800. */
    public static Duration heartbeat(int nodes) {
        return Duration.ofMillis(Math.clamp(20L * nodes, 1000, 4000));
    }

    /** See {@link NodeReports#forNextTerm}. The time between the terms does not count, since no node could report in it. */
    void goOnFrom(Silence earlier) {
        earlier.awaitedSinceMillis
                .keySet()
                .forEach(node -> silentInEarlierTermsMillis.put(node, earlier.silentInAllTermsMillis(node)));
    }

    void advance(long millis, Roster roster) {
        nowMillis = millis;
        silentAfterMillis = MISSED_HEARTBEATS * heartbeat(roster.nodes().size()).toMillis();
        roster.nodes().forEach(node -> awaitedSinceMillis.putIfAbsent(node.id(), millis));
        silentInEarlierTermsMillis.keySet().retainAll(awaitedSinceMillis.keySet());
        if (awaitedSinceMillis.size() > roster.nodes().size()) {
            awaitedSinceMillis.keySet().removeIf(id -> roster.node(id).isEmpty());
            heardAtMillis.keySet().retainAll(awaitedSinceMillis.keySet());
            upSinceMillis.keySet().retainAll(awaitedSinceMillis.keySet());
            lastInOutageMillis.keySet().retainAll(awaitedSinceMillis.keySet());
        }
    }

    void hear(String node) {
        if (!isUp(node)) {
            upSinceMillis.put(node, nowMillis);
        }
        heardAtMillis.put(node, nowMillis);
        lastInOutageMillis.remove(node);
        silentInEarlierTermsMillis.remove(node);
    }

    /** For each round of planning, since it goes through all nodes. One that has been gone on its own joins no outage. */
    void watchForOutages(Roster roster) {
        List<NodeAddress> silent = roster.nodes().stream()
                .filter(node -> isSilent(node.id()) && !roster.maintenance().containsKey(node.id()))
                .toList();
        Map<String, Long> zoneSizes = countByZone(roster.nodes());
        Map<String, Long> silentByZone = countByZone(silent);
        List<NodeAddress> stillAway =
                silent.stream().filter(node -> isInOutage(node.id())).toList();
        List<NodeAddress> newlySilent =
                silent.stream().filter(node -> !isGone(node.id())).toList();
        for (List<NodeAddress> together : List.of(stillAway, newlySilent)) {
            boolean widespread = together.size() >= FEWEST_IN_OTHER_OUTAGE
                    && 5 * together.size() >= roster.nodes().size();
            for (NodeAddress node : together) {
                long inZone = node.zone().isEmpty() ? 0 : silentByZone.getOrDefault(node.zone(), 0L);
                if (widespread
                        || (inZone >= FEWEST_IN_ZONE_OUTAGE && 2 * inZone > zoneSizes.getOrDefault(node.zone(), 0L))) {
                    lastInOutageMillis.put(node.id(), nowMillis);
                }
            }
        }
    }

    boolean isInRoster(String node) {
        return awaitedSinceMillis.containsKey(node);
    }

    boolean isUp(String node) {
        Long heard = heardAtMillis.get(node);
        return heard != null && nowMillis - heard <= silentAfterMillis;
    }

    boolean isSilent(String node) {
        return silentMillis(node) > silentAfterMillis;
    }

    boolean isAwaited(String node) {
        return !heardAtMillis.containsKey(node) && isNewToThisLeader(node);
    }

    boolean isNewToThisLeader(String node) {
        Long since = awaitedSinceMillis.get(node);
        return since != null && isWithinARestartOf(since);
    }

    boolean isWithinARestartOf(long millis) {
        return nowMillis - millis < RESTART.toMillis();
    }

    boolean hasJustReturned(String node) {
        return isUpForLessThan(RESTART, node);
    }

    boolean isUpForLessThan(Duration time, String node) {
        return isUp(node) && nowMillis - upSinceMillis.getOrDefault(node, nowMillis) < time.toMillis();
    }

    boolean mayOnlyPause(String node) {
        return !isUp(node) && silentMillis(node) <= LEASE_OUT_AFTER.toMillis();
    }

    boolean isGone(String node) {
        return !isAwaited(node) && silentInAllTermsMillis(node) > GONE_AFTER.toMillis();
    }

    boolean isInOutage(String node) {
        Long last = lastInOutageMillis.get(node);
        return last != null && nowMillis - last <= RETURN_FROM_OUTAGE.toMillis();
    }

    boolean isExpectedBack(String node) {
        return isInOutage(node) && silentMillis(node) <= LONGEST_OUTAGE.toMillis();
    }

    private static Map<String, Long> countByZone(List<NodeAddress> nodes) {
        return nodes.stream().collect(Collectors.groupingBy(NodeAddress::zone, Collectors.counting()));
    }

    private long silentInAllTermsMillis(String node) {
        return silentMillis(node) + (isInRoster(node) ? silentInEarlierTermsMillis.getOrDefault(node, 0L) : 0);
    }

    private long silentMillis(String node) {
        Long awaited = awaitedSinceMillis.get(node);
        // After a rollback, placements may name a node that has left the roster.
        return awaited == null ? Long.MAX_VALUE : nowMillis - heardAtMillis.getOrDefault(node, awaited);
    }
}
