package hushcount.server.raft;

import hushcount.server.raft.FoldReport.Folded;
import hushcount.server.raft.FoldReport.Vote;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * The counting in a {@link FoldElection}.
 *
 * @param folds the answers of the replicas that have folded, this one included
 * @param dead nodes that the operator has declared dead
 */
record FoldRule(String self, Map<String, Folded> folds, GroupView view, Set<String> dead) {
    /** Whether this fold is the one that its vote elected. A vote's term is above those of all earlier entries. */
    boolean isElected() {
        return own().standing().last().getTerm() == own().vote().term();
    }

    /** Whether enough replicas took the elected fold, so that no later election can miss it. */
    boolean isCommitted() {
        return isElected()
                && suffice(those(fold -> fold.vote().equals(own().vote())
                                && fold.standing()
                                        .last()
                                        .equals(own().standing().last()))
                        .keySet());
    }

    /** Whether it should ask for votes: it would win, and no elected fold is on its way to enough replicas. */
    boolean shouldStand() {
        TermIndex last = own().standing().last();
        Map<String, ReplicaStanding> all = those(_ -> true);
        return !(isElected() && suffice(votersOf(own().vote()).keySet()))
                && all.entrySet().stream()
                        .noneMatch(rival -> rival.getValue().last().equals(last)
                                && rival.getKey().compareTo(self) < 0)
                && couldElect(all);
    }

    String describeWait(Set<String> heard) {
        List<String> silent =
                voters().all().stream().filter(node -> !heard.contains(node)).toList();
        return silent.isEmpty()
                ? "waiting for enough intact copies to agree on how to go on"
                : "waiting to hear from " + String.join(", ", silent);
    }

    Vote nextBallot() {
        long term = folds.values().stream()
                .mapToLong(fold -> fold.standing().term())
                .max()
                .orElseThrow();
        return new Vote(term + 1, self);
    }

    boolean hasWon(Vote ballot) {
        return own().vote().equals(ballot) && couldElect(votersOf(ballot));
    }

    /** A replica that has restarted may have an old disk, so it counts only where the restart gate would let it. */
    private boolean couldElect(Map<String, ReplicaStanding> answers) {
        TermIndex last = own().standing().last();
        return last.getIndex() >= 0
                && ReplicaStanding.newest(answers.values()).last().equals(last)
                && suffice(answers.keySet())
                && (voters().hasMajorityIn(FloorRule.nodesThat(ReplicaStanding::works, answers))
                        || !(FloorRule.assess(self, ReplicaStanding.doubtingRetired(answers), view, dead)
                                instanceof FloorRule.Waiting));
    }

    /** A majority, or one of two voters if the other is declared dead. */
    private boolean suffice(Set<String> nodes) {
        Membership voters = voters();
        return voters.hasMajorityIn(nodes)
                || (voters.everyMajorityMeets(nodes)
                        && voters.all().stream().allMatch(node -> nodes.contains(node) || dead.contains(node)));
    }

    private Membership voters() {
        Membership logged = own().standing().members();
        return logged.equals(Membership.NONE) ? Membership.of(view.members()) : logged;
    }

    private Map<String, ReplicaStanding> votersOf(Vote vote) {
        return those(fold -> fold.vote().equals(vote));
    }

    private Map<String, ReplicaStanding> those(Predicate<Folded> test) {
        Map<String, ReplicaStanding> standings = new HashMap<>();
        folds.forEach((node, fold) -> {
            if (test.test(fold)) {
                standings.put(node, fold.standing());
            }
        });
        return standings;
    }

    private Folded own() {
        return Objects.requireNonNull(folds.get(self));
    }
}
