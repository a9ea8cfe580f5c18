package hushcount.server.raft.standing;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides who votes in a group: the nodes that hold it, less at most one. A silent member is dropped only from an odd
 * number, so a commit takes as many disks as before. What changes is that none of them can be the silent one's, which a
 * restarted replica therefore need not hear from.
 */
public final class VoterRule {
    private VoterRule() {}

    /**
     * The voters that a leader should change to, in the target's order; the present ones if no change can be made.
     *
     * @param members the last settled placement, which is kept to while a newcomer of the target is silent
     * @param working the nodes that have just answered, and can take entries
     * @param longSilent those that have not done so for longer than a restart takes
     */
    public static List<String> next(
            List<String> voters,
            List<String> members,
            List<String> target,
            Set<String> working,
            Set<String> longSilent) {
        List<String> arriving = target.stream()
                .filter(node -> !members.contains(node) && !voters.contains(node))
                .toList();
        List<String> mended = towards(members, voters, working, longSilent);
        // A newcomer's copy may take any time, so the present members are seen to first.
        boolean mendsFirst = !arriving.isEmpty()
                && members.containsAll(voters)
                && !Membership.of(mended).equals(Membership.of(voters))
                && mended.stream().allMatch(node -> voters.contains(node) || target.contains(node));
        return mendsFirst || !working.containsAll(arriving) ? mended : towards(target, voters, working, longSilent);
    }

    private static List<String> towards(
            List<String> goal, List<String> voters, Set<String> working, Set<String> longSilent) {
        Predicate<String> absent = node -> !voters.contains(node) && !working.contains(node);
        Optional<String> leftOut = Stream.concat(
                        goal.stream().filter(absent),
                        goal.stream().filter(node -> goal.size() % 2 == 1 && longSilent.contains(node)))
                .findFirst();
        List<String> next =
                goal.stream().filter(node -> !leftOut.equals(Optional.of(node))).toList();
        boolean possible = next.stream().noneMatch(absent)
                && 2 * next.size() > goal.size()
                && Membership.of(next).hasMajorityIn(working);
        return possible ? next : voters;
    }

    /**
     * The voters that this replica should impose, after the operator has declared nodes dead. That is for a shrunk group
     * that has lost a further voter, and whose left-out member is back. Every commit reached one of the voters that
     * remain, so the longest of their logs lacks nothing, and its replica acts.
     *
     * @param answers including this replica's own
     */
    public static Optional<List<String>> afterDeaths(
            String self, Map<String, ReplicaStanding> answers, List<String> members, Set<String> dead) {
        Membership voters = ReplicaStanding.newest(answers.values()).members();
        Set<String> intact = FloorRule.nodesThat(ReplicaStanding::intact, answers);
        List<String> alive = members.stream().filter(answers::containsKey).toList();
        boolean needed = !voters.equals(Membership.NONE) && !voters.hasMajorityIn(answers.keySet());
        boolean safe = Stream.concat(voters.all().stream(), members.stream())
                        .allMatch(node -> answers.containsKey(node) != dead.contains(node))
                && voters.everyMajorityMeets(intact);
        Optional<String> longest = answers.entrySet().stream()
                .filter(answer ->
                        intact.contains(answer.getKey()) && voters.all().contains(answer.getKey()))
                .max(Comparator.comparing((Map.Entry<String, ReplicaStanding> answer) ->
                                answer.getValue().last())
                        .thenComparing(Map.Entry::getKey))
                .map(Map.Entry::getKey);
        return needed
                        && safe
                        && 2 * alive.size() > members.size()
                        && alive.contains(self)
                        && longest.equals(Optional.of(self))
                ? Optional.of(Stream.concat(alive.stream(), members.stream().filter(dead::contains))
                        .limit(Math.max(alive.size(), members.size() - 1))
                        .toList())
                : Optional.empty();
    }
}
