package hushcount.server.raft.fold;

import hushcount.server.raft.link.FoldReport;
import hushcount.server.raft.link.FoldReport.Folded;
import hushcount.server.raft.link.FoldReport.Question;
import hushcount.server.raft.link.FoldReport.Vote;
import hushcount.server.raft.link.GroupLink;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.protocol.TermIndex;

/** Carries a fold's questions to the others, round cut links too. For the supervising thread. */
final class FoldSurvey {
    /** @param route the link by which the report came */
    private record Heard(FoldReport report, GroupLink route) {}

    private final GroupLink link;
    private Map<String, Heard> lastHeard = Map.of();

    FoldSurvey(GroupLink link) {
        this.link = link;
    }

    /** A node that did not answer directly last time is also asked through those that did. Blocks. */
    Map<String, FoldReport> ask(Collection<String> others, TermIndex fold) {
        List<String> relays =
                lastHeard.keySet().stream().filter(this::reachesDirectly).toList();
        var question = Question.plain(fold);
        Map<String, CompletableFuture<Optional<Heard>>> calls = new HashMap<>();
        for (String node : others) {
            CompletableFuture<Optional<Heard>> call = call(link, node, question);
            if (!relays.contains(node)) {
                for (String relay : relays) {
                    call = call.thenCombine(
                            call(link.through(relay), node, question), (one, other) -> one.or(() -> other));
                }
            }
            calls.put(node, call);
        }
        lastHeard = await(calls);
        return reportsOf(lastHeard);
    }

    /** Asks only the folds that were just heard, so that a silent node does not hold the count up. Blocks. */
    Map<String, FoldReport> askForVotes(TermIndex fold, Vote ballot) {
        Map<String, CompletableFuture<Optional<Heard>>> calls = new HashMap<>();
        lastHeard.forEach((node, heard) -> {
            if (heard.report() instanceof Folded voter) {
                calls.put(node, call(heard.route(), node, new Question(fold, ballot, voter.sitting())));
            }
        });
        return reportsOf(await(calls));
    }

    /** Whether its last answer needed no relay. Snapshots take none. */
    boolean reachesDirectly(String node) {
        Heard heard = lastHeard.get(node);
        return heard != null && heard.route().equals(link);
    }

    private static CompletableFuture<Optional<Heard>> call(GroupLink route, String node, Question question) {
        return question.ask(route, node).thenApply(reply -> reply.map(report -> new Heard(report, route)));
    }

    private static Map<String, Heard> await(Map<String, CompletableFuture<Optional<Heard>>> calls) {
        Map<String, Heard> answers = new HashMap<>();
        calls.forEach((node, call) -> call.join().ifPresent(heard -> answers.put(node, heard)));
        return answers;
    }

    private static Map<String, FoldReport> reportsOf(Map<String, Heard> answers) {
        Map<String, FoldReport> reports = new HashMap<>();
        answers.forEach((node, heard) -> reports.put(node, heard.report()));
        return reports;
    }
}
