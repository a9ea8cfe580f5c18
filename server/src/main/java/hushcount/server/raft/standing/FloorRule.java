package hushcount.server.raft.standing;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Decides whether other replicas' answers bound all that a restarted replica may have promised before. It may have voted
 * or acknowledged as part of any majority, and then lost that with its disk, so every majority must be heard from.
 */
public final class FloorRule {
    public sealed interface Outcome {}

    /** No vote was given after this term, and no committed entry was acknowledged after this one. */
    public record Floor(long term, TermIndex last) implements Outcome {}

    /** The group has never logged anything, so there was nothing to lose. */
    public record Birth(Floor floor) implements Outcome {}

    /**
     * A leader may be among the silent, and may yet commit an entry on the strength of a lost acknowledgement. The floor
     * holds only once the others have moved to a later term.
     */
    public record Unfenced(Floor floor) implements Outcome {}

    public record Waiting(String reason) implements Outcome {}

    private FloorRule() {}

    /**
     * Whether these answers give this replica a floor.
     *
     * @param answers including this replica's own
     * @param dead nodes that the operator has declared dead, and so vouched for the others' disks
     */
    public static Outcome assess(String self, Map<String, ReplicaStanding> answers, GroupView view, Set<String> dead) {
        ReplicaStanding newest = ReplicaStanding.newest(answers.values());
        long term =
                answers.values().stream().mapToLong(ReplicaStanding::term).max().orElseThrow();
        var floor = new Floor(term, newest.last());
        Membership members = newest.members();
        if (members.equals(Membership.NONE)) {
            return assessBirth(answers, view, floor, dead);
        }
        // The caller's members may be a change behind or ahead. Hearing most of them finds the newer of the two.
        if (!Membership.of(view.members()).hasMajorityIn(answers.keySet())) {
            return waitingFor(view.members(), answers);
        }
        if (!members.everyMajorityMeets(witnesses(self, members, answers, dead))) {
            return waitingFor(members.all(), answers);
        }
        if (!members.everyMajorityMeets(nodesThat(ReplicaStanding::intact, answers))
                || mayBeRetiredPair(view, answers)) {
            return tooFewIntact(answers);
        }
        List<String> leftOut = view.members().stream()
                .filter(id -> !members.all().contains(id) && !answers.containsKey(id) && !dead.contains(id))
                .toList();
        if (!leftOut.isEmpty() && mayHaveBeenDeclaredDead(members, answers)) {
            return new Waiting("waiting to hear from " + String.join(", ", leftOut)
                    + ", since half of the voters have lost their copies and the rest have restarted");
        }
        boolean leaderHeard = !nodesThat(answer -> answer.leader() && answer.term() == term, answers)
                .isEmpty();
        return leaderHeard || allVotersAnswer(answers) ? floor : new Unfenced(floor);
    }

    /**
     * The same after the operator's word that the folders were moved. Folders that were moved during a split cannot show that they
     * never ran its child, so there the word stands in for their marks.
     */
    public static Outcome assessAdopted(
            String self, Map<String, ReplicaStanding> answers, GroupView view, Set<String> dead) {
        ReplicaStanding newest = ReplicaStanding.newest(answers.values());
        boolean onlySeeded =
                newest.members().equals(Membership.NONE) && !newest.last().equals(ReplicaStanding.NOTHING);
        return assess(self, answers, onlySeeded ? new GroupView(view.members(), true) : view, dead);
    }

    /** The outcome if copied folders were their originals; empty unless it is a floor, to which every voter has had its say. */
    public static Optional<Outcome> assessTrustingCopies(
            String self, Map<String, ReplicaStanding> answers, GroupView view, Set<String> dead) {
        Map<String, ReplicaStanding> trusted = new HashMap<>(answers);
        trusted.replaceAll((_, answer) -> answer.trustingCopy());
        return Optional.of(assess(self, trusted, view, dead))
                .filter(outcome -> !(outcome instanceof Waiting) && allVotersAnswer(answers));
    }

    public static boolean allVotersAnswer(Map<String, ReplicaStanding> answers) {
        return answers.keySet()
                .containsAll(ReplicaStanding.newest(answers.values()).members().all());
    }

    private static String aboutCopies(Map<String, ReplicaStanding> answers) {
        Set<String> copies = nodesThat(ReplicaStanding::isCopy, answers);
        return copies.isEmpty() ? "" : "; in copied folders, which count only once they are declared moved: " + copies;
    }

    /**
     * Whether the intact voters could be ones that were declared dead. The others then went on with the left-out member,
     * and now only that one remembers it.
     */
    private static boolean mayHaveBeenDeclaredDead(Membership voters, Map<String, ReplicaStanding> answers) {
        return !voters.hasMajorityIn(nodesThat(ReplicaStanding::intact, answers)) && !hasIntactKeptRunning(answers);
    }

    /** If both of two were moved in turn, the second one's original knows of the first one's successor, but not of its own. */
    private static boolean mayBeRetiredPair(GroupView view, Map<String, ReplicaStanding> answers) {
        Successions newest = Successions.knownTo(answers.values());
        return view.members().size() == 2
                && !hasIntactKeptRunning(answers)
                && nodesThat(ReplicaStanding::isCopy, answers).stream()
                        .anyMatch(node -> Objects.requireNonNull(answers.get(node))
                                        .successions()
                                        .of(node)
                                < newest.of(node));
    }

    private static boolean hasIntactKeptRunning(Map<String, ReplicaStanding> answers) {
        return answers.values().stream().anyMatch(answer -> answer.intact() && answer.gate() != GateState.NO_FLOOR);
    }

    /** A replica is no witness of its own past, except of what it decided as the only member, or at the operator's word. */
    private static Set<String> witnesses(
            String self, Membership members, Map<String, ReplicaStanding> answers, Set<String> dead) {
        var witnesses = new HashSet<>(answers.keySet());
        var alone = List.of(self);
        boolean wasAlone = members.current().equals(alone) || members.previous().equals(alone);
        List<String> silent =
                members.all().stream().filter(id -> !answers.containsKey(id)).toList();
        if (silent.isEmpty() ? !wasAlone : !dead.containsAll(silent)) {
            witnesses.remove(self);
        }
        return witnesses;
    }

    private static Outcome assessBirth(
            Map<String, ReplicaStanding> answers, GroupView view, Floor floor, Set<String> dead) {
        Membership members = Membership.of(view.members());
        // A commit would have reached one of the intact replicas, and they have logged nothing.
        boolean needsNoDead = view.members().stream().allMatch(id -> answers.containsKey(id) || dead.contains(id))
                && members.hasMajorityIn(nodesThat(ReplicaStanding::intact, answers));
        if (!answers.keySet().containsAll(view.members()) && !needsNoDead) {
            return waitingFor(view.members(), answers);
        }
        boolean seeded = !floor.last().equals(ReplicaStanding.NOTHING);
        boolean lostLog = answers.values().stream().anyMatch(answer -> answer.term() > 0 && !answer.intact());
        if (!(seeded || view.mayStartEmpty()) || lostLog) {
            return new Waiting("no member holds the group's state");
        }
        // A seed outlasts the group's birth, and a parent's replay makes it again. The members without a mark may have
        // run.
        return view.mayStartEmpty() || members.everyMajorityMeets(nodesThat(ReplicaStanding::intact, answers))
                ? new Birth(floor)
                : tooFewIntact(answers);
    }

    private static Waiting tooFewIntact(Map<String, ReplicaStanding> answers) {
        return new Waiting("too few copies are intact to be sure that nothing acknowledged is lost; intact: "
                + nodesThat(ReplicaStanding::intact, answers) + aboutCopies(answers));
    }

    public static Set<String> nodesThat(Predicate<ReplicaStanding> test, Map<String, ReplicaStanding> answers) {
        return answers.entrySet().stream()
                .filter(answer -> test.test(answer.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static Waiting waitingFor(List<String> members, Map<String, ReplicaStanding> answers) {
        var silent = members.stream().filter(id -> !answers.containsKey(id)).toList();
        return new Waiting("waiting to hear from " + String.join(", ", silent));
    }
}
