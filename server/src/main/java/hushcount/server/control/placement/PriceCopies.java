package hushcount.server.control.placement;

import hushcount.server.admin.DayRuns;
import hushcount.server.admin.NodeReport;
import hushcount.server.admin.PriceCheck;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Day;
import hushcount.server.view.Schedule;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Which nodes have the closed days' tables of prices, by their reports. {@link SharedFileCopies} sees to the open days'. */
public record PriceCopies(ControllerState state, NodeReports nodeReports) {
    /** Whether a draining node has a table that most of the controller lacks, or is silent and may have the only one. */
    boolean isStillNeeded(String node) {
        if (state.isGivenUp(node) || pricedDays().findAny().isEmpty()) {
            return false;
        }
        // The others read their tables again once they see that it holds no shard.
        if (state.topology().holders().contains(node)) {
            return true;
        }
        if (!nodeReports.up(node)) {
            List<PriceCheck> ofAll = freshChecks(nodes());
            return pricedDays().anyMatch(day -> copiesOf(day, ofAll) == 0);
        }
        List<String> members = state.topology().roster().controller().members();
        List<PriceCheck> ofMembers = freshChecks(members);
        DayRuns lacked =
                checksOf(List.of(node)).findAny().map(PriceCheck::lackedDays).orElse(DayRuns.NONE);
        return pricedDays().anyMatch(day -> !lacked.contains(day) && 2 * copiesOf(day, ofMembers) <= members.size());
    }

    /** Those whose table every node that has looked lacks. */
    public List<Integer> unreadableDays() {
        List<PriceCheck> checks = checksOf(nodes()).toList();
        return pricedDays()
                .filter(day -> !checks.isEmpty()
                        && checks.stream().allMatch(check -> check.lackedDays().contains(day)))
                .toList();
    }

    /** The nodes that may have a table which all others lack. */
    public List<String> unheardNodes() {
        return nodes().stream()
                .filter(node ->
                        !state.isGivenUp(node) && freshChecks(List.of(node)).isEmpty())
                .toList();
    }

    /** Accepts the loss of the tables that no node has. No drain, recovery or alert waits for those. */
    public ControllerState giveUpLost() {
        List<Integer> lost = unreadableDays();
        return lost.isEmpty() || !unheardNodes().isEmpty() ? state : mark(lost, true);
    }

    /** A table that has turned up again must be kept safe like any other. */
    public Optional<ControllerState> takeBackFound() {
        List<Integer> found = state.schedule().days().stream()
                .filter(Day::pricesGivenUp)
                .map(Day::number)
                .filter(day -> copiesOf(day, freshChecks(nodes())) > 0)
                .toList();
        return found.isEmpty() ? Optional.empty() : Optional.of(mark(found, false));
    }

    private ControllerState mark(List<Integer> chosen, boolean givenUp) {
        Schedule old = state.schedule();
        List<Day> days = old.days().stream()
                .map(day -> chosen.contains(day.number()) ? day.withPricesGivenUp(givenUp) : day)
                .toList();
        return state.with(old.withDays(old.firstMinute(), days));
    }

    private Stream<Integer> pricedDays() {
        return state.schedule().days().stream()
                .filter(day ->
                        day.plan().calibration().prices() != null && day.state().isArchived() && !day.pricesGivenUp())
                .map(Day::number)
                .filter(day -> day >= state.schedule().firstRetainedDay());
    }

    private static long copiesOf(int day, List<PriceCheck> checks) {
        return checks.stream()
                .filter(check -> !check.lackedDays().contains(day))
                .count();
    }

    private List<PriceCheck> freshChecks(List<String> nodes) {
        String holders = PriceCheck.holdersIn(state.topology());
        return checksOf(nodes).filter(check -> check.holders().equals(holders)).toList();
    }

    private Stream<PriceCheck> checksOf(List<String> nodes) {
        return nodes.stream().flatMap(node -> nodeReports.report(node).map(NodeReport::prices).stream());
    }

    private List<String> nodes() {
        return state.topology().roster().nodes().stream().map(NodeAddress::id).toList();
    }
}
