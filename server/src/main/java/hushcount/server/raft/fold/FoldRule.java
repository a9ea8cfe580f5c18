package hushcount.server.raft.fold;

import hushcount.server.raft.link.FoldReport.Folded;
import hushcount.server.raft.link.FoldReport.Vote;
import hushcount.server.raft.standing.FloorRule;
import hushcount.server.raft.standing.GroupView;
import hushcount.server.raft.standing.Membership;
import hushcount.server.raft.standing.ReplicaStanding;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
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

    /**
     * How many turns it leaves to others before it asks for votes, since a better-placed fold may be unable to ask, and a
     * voter unable to copy. Empty if it would not win, or if every fold is a voter of its own already.
     */
    OptionalInt turnsToWait() {
        if (!couldElect(those(_ -> true))
                || (isOnItsWay() && votersOf(own().vote()).size() == folds.size())) {
            return OptionalInt.empty();
        }
        return OptionalInt.of(countBetterPlaced() + (isOnItsWay() ? 1 : 0));
    }

    /** @param heard those that answered, folded or not */
    String describeWait(Set<String> heard) {
        if (isOnItsWay()) {
            return "waiting for the others to copy its state";
        }
        if (newestCouldWin(those(_ -> true))) {
            return "waiting for an election among the copies; if this lasts, check the links between their nodes";
        }
        List<String> missing =
                voters().all().stream().filter(node -> !folds.containsKey(node)).toList();
        List<String> silent =
                missing.stream().filter(node -> !heard.contains(node)).toList();
        if (!silent.isEmpty()) {
            return "waiting to hear from " + String.join(", ", silent);
        }
        return missing.isEmpty()
                ? "waiting for enough intact copies to agree on how to go on"
                : "waiting for " + String.join(", ", missing) + " to go on or to erase too";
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

    /** Whether it holds the elected fold, and enough of its voters answer to commit that. */
    private boolean isOnItsWay() {
        return isElected() && suffice(votersOf(own().vote()).keySet());
    }

    /** A newer fold goes first, and of equal ones the earlier name. */
    private int countBetterPlaced() {
        return Math.toIntExact(folds.entrySet().stream()
                .filter(rival -> {
                    int order = rival.getValue()
                            .standing()
                            .last()
                            .compareTo(own().standing().last());
                    return order > 0 || (order == 0 && rival.getKey().compareTo(self) < 0);
                })
                .count());
    }

    /** A majority that kept running may pass over a newer fold, as it would if that one's answer were lost. */
    private boolean couldElect(Map<String, ReplicaStanding> answers) {
        TermIndex last = own().standing().last();
        Predicate<ReplicaStanding> isNoNewer = answer -> answer.last().compareTo(last) <= 0;
        return last.getIndex() >= 0
                && (answers.values().stream().allMatch(isNoNewer)
                        ? newestCouldWin(answers)
                        : voters().hasMajorityIn(FloorRule.nodesThat(isNoNewer.and(ReplicaStanding::works), answers)));
    }

    /** A replica that has restarted may have an old disk, so it counts only where the restart gate would let it. */
    private boolean newestCouldWin(Map<String, ReplicaStanding> answers) {
        return suffice(answers.keySet())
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
