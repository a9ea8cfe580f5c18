package hushcount.server.raft;

import hushcount.server.raft.FoldReport.Folded;
import hushcount.server.raft.FoldReport.Question;
import hushcount.server.raft.FoldReport.Unfolded;
import hushcount.server.raft.FoldReport.Vote;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a replica that has {@linkplain Folding folded} back into its group. Ratis takes every snapshot for committed, so
 * it does not run meanwhile. The replica copies any committed snapshot from beyond its fold. Failing that, the folded
 * replicas hold a round of Raft in which a fold stands for a log:
 *
 * <ol>
 *   <li>The one with the newest fold collects votes for a new term, which go into Ratis's own file.
 *   <li>It moves its fold one entry on, into that term. Its voters copy that in place of their own.
 *   <li>Once a majority holds it, it is committed, and becomes an ordinary snapshot.
 * </ol>
 *
 * <p>The monitor keeps votes apart from changes of the fold.
 */
final class FoldElection {
    private static final Logger LOGGER = LoggerFactory.getLogger(FoldElection.class);

    private final ReplicaParts parts;
    private final ReplicaFiles files;
    private final SnapshotFetcher fetcher;
    private final Folding folding;
    private volatile boolean underWay;
    /** Only one given since {@link #begin} counts, since a disk may have forgotten a later one. */
    private Vote vote = Vote.NONE;

    private volatile @Nullable ReplicaStanding told;

    FoldElection(ReplicaParts parts, SnapshotFetcher fetcher, Folding folding) {
        this.parts = parts;
        this.files = parts.files();
        this.fetcher = fetcher;
        this.folding = folding;
    }

    boolean isUnderWay() {
        return underWay;
    }

    /** The files must be recovered, and hold a fold. */
    synchronized void begin() {
        vote = Vote.NONE;
        told = null;
        underWay = true;
    }

    /** For the others' restart gates. It has acknowledged no more than its last answer shows. */
    Optional<ReplicaStanding> testimony() {
        return Optional.ofNullable(told).filter(_ -> underWay).map(standing -> standing.stoppedAt(standing.last()));
    }

    /** Must precede any other change of the files. */
    void end() throws InterruptedException {
        leave();
        fetcher.cancel();
    }

    /** The gate remembers how far it came, as after a run. */
    private synchronized void leave() {
        testimony().ifPresent(parts.gate()::close);
        underWay = false;
    }

    /** For any thread. */
    synchronized FoldReport answer(Question question) throws IOException {
        if (underWay) {
            if (question.wanted().term() > term()) {
                files.log()
                        .writeVote(question.wanted().term(), question.wanted().candidate());
                vote = question.wanted();
            }
            ReplicaStanding standing = standing();
            told = standing;
            return new Folded(standing, vote);
        }
        SnapshotLabel label = files.snapshotLabel();
        if (label.isFold()) {
            throw new IOException("the replica is starting");
        }
        folding.askedBy(question.fold());
        return new Unfolded(label.position());
    }

    /** For the supervising thread. Blocks, and returns what the replica waits for. */
    String step(GroupView view) throws IOException, InterruptedException {
        files.checkPresent();
        parts.gate().followAdoption(view);
        TermIndex own = files.snapshotLabel().position();
        Map<String, FoldReport> reports = survey(view, Vote.NONE);
        FoldRule rule = ruleOver(reports, view);
        if (rule.isCommitted() || (rule.isElected() && reports.containsValue(new Unfolded(own)))) {
            end();
            folding.unfold();
            return "starting";
        }
        Optional<String> lender = lenderAmong(reports);
        lender.ifPresent(node -> fetcher.offer(node, 0));
        if (fetcher.poll(lender.isPresent() ? -1 : Long.MAX_VALUE)) {
            takeOrDelete(files.incoming());
        } else if (lender.isEmpty() && rule.shouldStand()) {
            stand(rule.nextBallot(), view);
        }
        return "it has erased its listeners without a leader, and is " + rule.describeWait(reports.keySet());
    }

    private void stand(Vote ballot, GroupView view) throws IOException {
        if (!files.snapshotIsSound()) {
            files.suspectDamage();
            throw new IOException("its fold is damaged");
        }
        if (ruleOver(survey(view, ballot), view).hasWon(ballot)) {
            LOGGER.info("Group {} goes on from this node's fold", parts.link().groupId());
            SnapshotLabel label = files.snapshotLabel();
            takeOrDelete(folding.relabel(label.foldedAt(TermIndex.valueOf(ballot.term(), label.index() + 1), 1)));
        }
    }

    /** The label decides, since the lender may have changed its snapshot, and this replica its vote. */
    private synchronized void takeOrDelete(Path snapshot) throws IOException {
        SnapshotLabel label = SnapshotLabel.readFrom(snapshot);
        boolean elected = label.folds() == 1 && label.position().getTerm() == vote.term();
        if (isNewer(label.position()) && (elected || !label.isFold())) {
            if (!elected) {
                leave();
            }
            files.replaceFold(snapshot);
        } else {
            Directories.deleteTree(snapshot);
        }
    }

    private synchronized Optional<String> lenderAmong(Map<String, FoldReport> reports) {
        return reports.entrySet().stream()
                .filter(report -> switch (report.getValue()) {
                    case Unfolded(TermIndex snapshot) -> isNewer(snapshot);
                    case Folded(ReplicaStanding its, Vote itsVote) ->
                        itsVote.equals(vote) && its.last().getTerm() == vote.term() && isNewer(its.last());
                })
                .map(Map.Entry::getKey)
                .findFirst();
    }

    private boolean isNewer(TermIndex position) {
        return position.compareTo(files.snapshotLabel().position()) > 0;
    }

    /** This replica answers first, so that its own vote is on its disk before it asks for others. */
    private Map<String, FoldReport> survey(GroupView view, Vote wanted) throws IOException {
        SnapshotLabel label = files.snapshotLabel();
        var question = new Question(label.position(), wanted);
        Map<String, FoldReport> reports = new HashMap<>(Map.of(parts.link().self(), answer(question)));
        Map<String, CompletableFuture<Optional<FoldReport>>> calls = new HashMap<>();
        Stream.concat(view.members().stream(), label.members().all().stream())
                .filter(node -> !reports.containsKey(node))
                .distinct()
                .forEach(node -> calls.put(node, question.ask(parts.link(), node)));
        calls.forEach((node, call) -> call.join().ifPresent(report -> reports.put(node, report)));
        return reports;
    }

    private FoldRule ruleOver(Map<String, FoldReport> reports, GroupView view) {
        Map<String, Folded> folds = new HashMap<>();
        reports.forEach((node, report) -> {
            if (report instanceof Folded folded) {
                folds.put(node, folded);
            }
        });
        return new FoldRule(parts.link().self(), folds, view, parts.gate().declaredDead());
    }

    private ReplicaStanding standing() throws IOException {
        SnapshotLabel label = files.snapshotLabel();
        return new ReplicaStanding(
                term(),
                label.position(),
                label.members(),
                false,
                parts.gate().reachesFloor(label.position()) ? Gate.State.OPEN : Gate.State.NO_FLOOR,
                files.markState(),
                files.successions(),
                false,
                -1,
                label.index());
    }

    private long term() throws IOException {
        return Math.max(
                Math.max(files.log().readTerm(), vote.term()), parts.gate().floorTerm());
    }
}
