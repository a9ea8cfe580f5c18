package hushcount.server.raft.host;

import hushcount.server.raft.gate.Gate;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.run.ReplicaParts;
import hushcount.server.raft.standing.FloorRule;
import hushcount.server.raft.standing.GroupView;
import hushcount.server.raft.standing.IntactMark;
import hushcount.server.raft.standing.Membership;
import hushcount.server.raft.standing.ReplicaStanding;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Decides whether a group can spare the copy of a stopped replica whose files fail to read. The failure may pass, and may have
 * struck the others too. A replica asks only while it answers nobody, so no two can each count on the other's copy.
 */
final class SpareRule {
    private SpareRule() {}

    /** Asks the others, and blocks. */
    static boolean isSpare(ReplicaParts parts, GroupView view) {
        GroupLink link = parts.link();
        Gate.Survey others = link.survey();
        Map<String, ReplicaStanding> running = others.askAround(link.self(), view.members(), 0);
        Map<String, ReplicaStanding> answers =
                ReplicaStanding.doubtingRetired(others.foldsBeside(node -> Optional.ofNullable(running.get(node)))
                        .askAround(link.self(), view.members(), 0));
        if (answers.isEmpty()) {
            return false;
        }
        Membership logged = ReplicaStanding.newest(answers.values()).members();
        Membership voters = logged.equals(Membership.NONE) ? Membership.of(view.members()) : logged;
        // Moved folders are all copies until the operator speaks, which needs this replica to run.
        boolean isCopy = parts.files().markState() == IntactMark.State.COPY;
        Predicate<ReplicaStanding> holds = answer -> answer.intact() || (isCopy && answer.isCopy());
        Set<String> holders = FloorRule.nodesThat(holds, answers);
        if (voters.everyMajorityMeets(holders)) {
            return true;
        }
        // A copy that has given up its files helps no fold to a majority, so from here on folds do not count.
        holders.retainAll(running.keySet());
        // One that remembers how far it was needs no dead node to be refilled, and the others need it for a majority.
        Set<String> left = new HashSet<>(holders);
        left.add(link.self());
        Predicate<TermIndex> isHeld = entry -> voters.all().stream()
                .filter(running::containsKey)
                .map(answers::get)
                .anyMatch(answer ->
                        answer != null && answer.intact() && answer.last().compareTo(entry) >= 0);
        return parts.gate().floorEntry().filter(isHeld).isPresent()
                && voters.hasMajorityIn(left)
                && voters.everyMajorityMeets(withDead(holders, voters, link));
    }

    /** A node that answers for a replica that does not may be keeping its own files, and so does not count. */
    private static Set<String> withDead(Set<String> holders, Membership voters, GroupLink link) {
        Set<String> nodes = new HashSet<>(holders);
        voters.all().stream()
                .filter(node -> !node.equals(link.self()) && !link.reaches(node).join())
                .forEach(nodes::add);
        return nodes;
    }
}
