package hushcount.server.raft.standing;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;

/** A group's members, sorted. During a change, {@code previous} is not empty and a decision needs a majority of both. */
public record Membership(List<String> current, List<String> previous) {
    public static final Membership NONE = of(List.of());

    public Membership {
        current = current.stream().sorted().toList();
        previous = previous.stream().sorted().toList();
    }

    public static Membership of(List<String> members) {
        return new Membership(members, List.of());
    }

    /** What the log says; {@link #NONE} while Ratis has only the members that it was started with. */
    public static Membership logged(RaftConfiguration configuration) {
        return configuration.getLogEntryIndex() < 0
                ? NONE
                : new Membership(ids(configuration.getCurrentPeers()), ids(configuration.getPreviousPeers()));
    }

    public static List<RaftPeer> peers(List<String> members) {
        return members.stream()
                .map(id -> RaftPeer.newBuilder().setId(id).build())
                .toList();
    }

    public boolean isChanging() {
        return !previous.isEmpty();
    }

    /** The change that undoes this one. It has the same majorities, so a leader may go on with either. */
    public Membership reversed() {
        return new Membership(previous, current);
    }

    public List<String> all() {
        return Stream.concat(current.stream(), previous.stream())
                .distinct()
                .sorted()
                .toList();
    }

    public boolean hasMajorityIn(Set<String> nodes) {
        return sets().allMatch(set -> 2 * count(set, nodes) > set.size());
    }

    /** Whether no majority can be formed without one of these nodes. */
    public boolean everyMajorityMeets(Set<String> nodes) {
        return sets().allMatch(set -> 2 * count(set, nodes) >= set.size());
    }

    /** The members to change to next. Ratis refuses a change in which newcomers are half or more, so those go by steps. */
    public List<String> stepTowards(List<String> target) {
        var newcomers = target.stream().filter(id -> !current.contains(id)).toList();
        return 2 * newcomers.size() < target.size()
                ? target
                : Stream.concat(current.stream(), Stream.of(newcomers.getFirst()))
                        .toList();
    }

    private Stream<List<String>> sets() {
        return isChanging() ? Stream.of(current, previous) : Stream.of(current);
    }

    private static long count(List<String> set, Set<String> nodes) {
        return set.stream().filter(nodes::contains).count();
    }

    public static List<String> ids(Collection<RaftPeer> peers) {
        return peers.stream().map(peer -> peer.getId().toString()).toList();
    }
}
