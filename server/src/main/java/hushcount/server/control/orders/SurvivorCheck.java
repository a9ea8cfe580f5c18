package hushcount.server.control.orders;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.server.admin.Refusal;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerMachine;
import hushcount.server.control.state.ControllerState;
import hushcount.server.counter.CounterService;
import hushcount.server.identity.NodeAddress;
import hushcount.server.ledger.LedgerService;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.raft.LogEnd;
import hushcount.server.raft.RaftHost;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.view.ClusterView;
import hushcount.server.view.LedgerShard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks into a ledger's survivor before {@code declare-lost} makes the other nodes delete their copies. A copy without a
 * leader may not have applied its whole log, so this can only show that it is the wrong one; the survivor itself checks
 * again once it leads.
 */
public final class SurvivorCheck {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int NODES_ASKED_FOR_RELEASE = 8;

    /** What {@link PeerMethod#TESTIFY} asks. The controller's log counts as a shard, of which nothing is published. */
    public record Question(int shard, int nextMinute) {
        public static final Question ABOUT_THE_CONTROLLER = new Question(Math.toIntExact(ControllerMachine.GROUP), 0);
    }

    /**
     * The answer.
     *
     * @param end of the node's copy of the ledger, also if that is stopped
     * @param whollyApplied whether that copy runs, and has applied its whole log
     * @param published the shard's cursor at the newest release, or no cursor if that has none of the shard; null if the
     *     node cannot say
     */
    public record CopyReport(
            String node,
            LogEnd end,
            boolean whollyApplied,
            @Nullable List<Cursor> published) {}

    private final Peers peers;
    private final ClusterView views;
    private final RaftHost raft;
    private final LedgerService ledger;
    private final CounterService counter;

    public SurvivorCheck(
            Environment env,
            Peers peers,
            ClusterView views,
            RaftHost raft,
            LedgerService ledger,
            CounterService counter) {
        this.peers = peers;
        this.views = views;
        this.raft = raft;
        this.ledger = ledger;
        this.counter = counter;
        peers.register(PeerMethod.TESTIFY, request -> CompletableFuture.supplyAsync(() -> answer(request), env::spawn));
    }

    /** The place that the survivor's history must pass. Blocks, and throws {@link Refusal}. */
    public Optional<LedgerShard.Place> examine(
            ControllerState state, NodeReports nodeReports, LedgerShard shard, String survivor) {
        LedgerShard.Rescue unproven = shard.awaitsProof(state.progress().firstUnagreedMinute()) ? shard.rescue() : null;
        // An earlier order has taken the other holders out of the placement.
        List<String> rivals = unproven == null
                ? shard.placement().holders()
                : state.topology().roster().nodes().stream()
                        .map(NodeAddress::id)
                        .filter(node -> !nodeReports.hasFailedAsSurvivor(node, shard))
                        .toList();
        List<CopyReport> heard = hear(state, nodeReports, shard, rivals);
        for (String rival : rivals) {
            if ((nodeReports.up(rival) || nodeReports.mayOnlyPause(rival))
                    && heard.stream().noneMatch(each -> each.node().equals(rival))) {
                throw new Refusal(
                        503, rival + " did not answer, and may hold more of ledger " + shard.id() + ". Ask again.");
            }
        }
        CopyReport own = heard.stream()
                .filter(each -> each.node().equals(survivor))
                .findFirst()
                .orElseThrow(() -> new Refusal(503, survivor + " did not answer."));
        CopyReport fullest = heard.stream()
                .filter(each -> rivals.contains(each.node()))
                .max(Comparator.comparing(CopyReport::end))
                .orElse(own);
        if (fullest.end().compareTo(own.end()) > 0) {
            throw new Refusal(
                    409,
                    fullest.node() + " holds more of ledger " + shard.id() + " than " + survivor
                            + " does. Name it as the survivor, or stop it first.");
        }
        if (own.end().index() < 0) {
            throw lacksPublished(shard, survivor);
        }
        if (unproven != null) {
            // No minute has been agreed since, and a stopped copy cannot be searched.
            return Optional.ofNullable(unproven.published());
        }
        Optional<List<Cursor>> told = heard.stream()
                .map(CopyReport::published)
                .filter(Objects::nonNull)
                .findFirst();
        if (told.isEmpty() && !heard.stream().allMatch(each -> countersHaveLoaded(nodeReports, each.node()))) {
            throw new Refusal(
                    503, "No counter can say yet what was published of ledger " + shard.id() + ". Ask again.");
        }
        // Counters that stopped before they saved the newest release can reach it only through this very ledger.
        Optional<Cursor> published = told.orElse(List.of()).stream().findFirst();
        boolean endsEarly = own.whollyApplied()
                && nodeReports
                        .ledger(survivor, shard.id())
                        .filter(copy -> copy.sealedMinute() < state.progress().firstUnagreedMinute() - 1)
                        .isPresent();
        if ((told.isEmpty() && endsEarly)
                || published.filter(cursor -> misses(own, cursor)).isPresent()) {
            throw lacksPublished(shard, survivor);
        }
        return published.map(Cursor::place);
    }

    private static Refusal lacksPublished(LedgerShard shard, String survivor) {
        return new Refusal(
                409,
                "The copy of ledger " + shard.id() + " on " + survivor
                        + " lacks part of what was published. Bring back another copy, or abandon the day.");
    }

    private static boolean countersHaveLoaded(NodeReports nodeReports, String node) {
        return nodeReports.report(node).stream()
                .flatMap(report -> report.counters().stream())
                .allMatch(copy -> copy.durableMinute() > 0 || copy.trouble() != null);
    }

    private boolean misses(CopyReport survivor, Cursor published) {
        Outbox.Relation relation = ledger.locate(survivor.node(), published)
                .exceptionally(_ -> null)
                .join();
        if (relation == null) {
            throw new Refusal(503, survivor.node() + " did not answer.");
        }
        return relation == Outbox.Relation.DIVERGED || (relation == Outbox.Relation.AHEAD && survivor.whollyApplied());
    }

    private List<CopyReport> hear(
            ControllerState state, NodeReports nodeReports, LedgerShard shard, List<String> rivals) {
        byte[] question = Json.write(new Question(shard.id(), state.progress().firstUnagreedMinute()));
        Stream<String> counting = state.topology().roster().nodes().stream()
                .map(NodeAddress::id)
                .filter(node -> nodeReports
                        .report(node)
                        .filter(report -> !report.counters().isEmpty())
                        .isPresent())
                .limit(NODES_ASKED_FOR_RELEASE);
        List<CompletableFuture<Optional<CopyReport>>> calls = Stream.concat(
                        rivals.stream().filter(nodeReports::up), counting)
                .distinct()
                .map(node -> peers.call(Peers.Lane.CONTROL, node, PeerMethod.TESTIFY, question, TIMEOUT)
                        .thenApply(answer -> Optional.of(Json.read(answer, CopyReport.class)))
                        .exceptionally(_ -> Optional.empty()))
                .toList();
        return calls.stream().flatMap(call -> call.join().stream()).toList();
    }

    private byte[] answer(byte[] request) {
        try {
            return Json.write(testify(Json.read(request, Question.class)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private CopyReport testify(Question question) throws IOException {
        return new CopyReport(
                peers.self(),
                raft.logEnd(question.shard()),
                ledger.replicaStatus(question.shard())
                        .filter(copy -> copy.lastIndex() >= 0 && copy.appliedIndex() == copy.lastIndex())
                        .isPresent(),
                Optional.ofNullable(views.current())
                        .filter(view -> view.progress().firstUnagreedMinute() == question.nextMinute())
                        .flatMap(counter::publishedCursors)
                        .map(all -> all.stream()
                                .filter(cursor -> cursor.shard() == question.shard())
                                .toList())
                        .orElse(null));
    }
}
