package hushcount.server.raft.fold;

import hushcount.env.Environment;
import hushcount.server.raft.link.FoldReport;
import hushcount.server.raft.link.FoldReport.Folded;
import hushcount.server.raft.link.FoldReport.Question;
import hushcount.server.raft.link.FoldReport.Unfolded;
import hushcount.server.raft.link.FoldReport.Vote;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.SnapshotFetcher;
import hushcount.server.raft.log.SnapshotLabel;
import hushcount.server.raft.run.ReplicaParts;
import hushcount.server.raft.standing.GateState;
import hushcount.server.raft.standing.GroupView;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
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
 *   <li>The one with the newest fold collects votes for a new term, which go into Ratis's own file. If it does not, the
 *       others take turns.
 *   <li>It moves its fold one entry on, into that term. Its voters copy that in place of their own.
 *   <li>Once a majority holds it, it is committed, and becomes an ordinary snapshot.
 * </ol>
 *
 * <p>The monitor keeps votes apart from changes of the fold.
 */
public final class FoldElection {
    private static final Logger LOGGER = LoggerFactory.getLogger(FoldElection.class);

    private final ReplicaParts parts;
    private final ReplicaFiles files;
    private final SnapshotFetcher fetcher;
    private final Folding folding;
    private final FoldSurvey survey;
    private volatile boolean underWay;
    private long sitting;
    /** Only one given since {@link #begin} counts, since a disk may have forgotten a later one. */
    private Vote vote = Vote.NONE;

    private volatile @Nullable Folded told;
    /** Since when it could have stood. */
    private long waitingSinceNanos;
    /** Each of its own turns makes the next wait longer, so that a slow copy is not cut short for ever. */
    private long turnsTaken;

    public FoldElection(ReplicaParts parts, SnapshotFetcher fetcher, Folding folding) {
        this.parts = parts;
        this.files = parts.files();
        this.fetcher = fetcher;
        this.folding = folding;
        this.survey = new FoldSurvey(parts.link());
    }

    public boolean isUnderWay() {
        return underWay;
    }

    /** The files must be recovered, and hold a fold. */
    public synchronized void begin() {
        vote = Vote.NONE;
        told = null;
        sitting = Environment.SYSTEM.random().nextLong();
        waitingSinceNanos = System.nanoTime();
        turnsTaken = 0;
        underWay = true;
    }

    /** For the others' restart gates, from its last answer. */
    public Optional<ReplicaStanding> testimony() {
        return Optional.ofNullable(told).filter(_ -> underWay).map(Folded::testimony);
    }

    /** Must precede any other change of the files. */
    public void end() throws InterruptedException {
        leave();
        fetcher.cancel();
    }

    /** The gate remembers how far it came, as after a run. */
    private synchronized void leave() {
        testimony().ifPresent(parts.gate()::close);
        underWay = false;
    }

    /** For any thread. */
    public synchronized FoldReport answer(Question question) throws IOException {
        if (underWay) {
            if (question.sitting() == sitting && question.wanted().term() > term()) {
                files.log()
                        .writeVote(question.wanted().term(), question.wanted().candidate());
                vote = question.wanted();
            }
            var report = new Folded(standing(), vote, sitting);
            told = report;
            return report;
        }
        SnapshotLabel label = files.snapshotLabel();
        if (label.isFold()) {
            throw new IOException("the replica is starting");
        }
        folding.askedBy(question.fold());
        return new Unfolded(label.position());
    }

    /** For the supervising thread. Blocks, and returns what the replica waits for. */
    public String step(GroupView view) throws IOException, InterruptedException {
        files.checkPresent();
        parts.gate().followAdoption(view);
        TermIndex own = files.snapshotLabel().position();
        Map<String, FoldReport> reports = askAround(view);
        FoldRule rule = ruleOver(reports, view);
        if (rule.isCommitted() || (rule.isElected() && reports.containsValue(new Unfolded(own)))) {
            end();
            folding.unfold();
            return "starting";
        }
        List<String> lenders = lendersAmong(reports);
        Optional<String> lender =
                lenders.stream().filter(survey::reachesDirectly).findFirst();
        lender.ifPresent(node -> fetcher.offer(node, 0));
        if (fetcher.poll(lender.isPresent() ? -1 : Long.MAX_VALUE)) {
            takeOrDelete(files.incoming());
        } else if (isItsTurn(lenders.isEmpty() ? rule.turnsToWait() : OptionalInt.empty())) {
            stand(rule.nextBallot(), view);
        }
        return "it has erased its listeners without a leader, and is "
                + (lenders.isEmpty()
                        ? rule.describeWait(reports.keySet())
                        : "waiting for a copy of the state of " + lender.orElse(lenders.getFirst()));
    }

    private boolean isItsTurn(OptionalInt turnsToWait) {
        long turnNanos = parts.link().tuning().patience().toNanos() * (1 + turnsTaken);
        long now = System.nanoTime();
        if (turnsToWait.isPresent() && now - waitingSinceNanos < turnsToWait.getAsInt() * turnNanos) {
            return false;
        }
        waitingSinceNanos = now;
        turnsTaken += Math.min(turnsToWait.orElse(0), 1);
        return turnsToWait.isPresent();
    }

    private void stand(Vote ballot, GroupView view) throws IOException {
        if (!files.snapshotIsSound()) {
            files.suspectDamage();
            throw new IOException("its fold is damaged");
        }
        if (ruleOver(askForVotes(ballot), view).hasWon(ballot)) {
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

    private synchronized List<String> lendersAmong(Map<String, FoldReport> reports) {
        return reports.entrySet().stream()
                .filter(report -> switch (report.getValue()) {
                    case Unfolded(TermIndex snapshot) -> isNewer(snapshot);
                    case Folded(ReplicaStanding its, Vote itsVote, long _) ->
                        itsVote.equals(vote) && its.last().getTerm() == vote.term() && isNewer(its.last());
                })
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isNewer(TermIndex position) {
        return position.compareTo(files.snapshotLabel().position()) > 0;
    }

    private Map<String, FoldReport> askAround(GroupView view) throws IOException {
        SnapshotLabel label = files.snapshotLabel();
        List<String> others = Stream.concat(view.members().stream(), label.members().all().stream())
                .filter(node -> !node.equals(parts.link().self()))
                .distinct()
                .toList();
        Map<String, FoldReport> reports = answerItself(Vote.NONE);
        reports.putAll(survey.ask(others, label.position()));
        return reports;
    }

    /** Its own vote is on its disk before it asks for others. */
    private Map<String, FoldReport> askForVotes(Vote ballot) throws IOException {
        Map<String, FoldReport> reports = answerItself(ballot);
        reports.putAll(survey.askForVotes(files.snapshotLabel().position(), ballot));
        return reports;
    }

    private synchronized Map<String, FoldReport> answerItself(Vote wanted) throws IOException {
        var question = new Question(files.snapshotLabel().position(), wanted, sitting);
        return new HashMap<>(Map.of(parts.link().self(), answer(question)));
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
                parts.gate().reachesFloor(label.position()) ? GateState.OPEN : GateState.NO_FLOOR,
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
