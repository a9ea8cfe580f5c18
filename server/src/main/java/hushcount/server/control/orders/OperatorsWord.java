package hushcount.server.control.orders;

import hushcount.formats.Minutes;
import hushcount.server.control.state.ControllerState;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Some orders answer a question that the cluster cannot: whether another run of it has published the minutes that it is about to. If the
 * answer is wrong, those days spend a second budget. So they stay on record, and no account that includes one is complete.
 */
final class OperatorsWord {
    private OperatorsWord() {}

    /** For an order that has just let the cluster go on. The other run may have lasted until now. */
    static ControllerState takenUntil(long nowMillis, ControllerState resumed) {
        int first = Minutes.day(resumed.progress().nextMinute());
        return onRecord(
                resumed,
                IntStream.rangeClosed(first, Minutes.day(Minutes.of(nowMillis)))
                        .boxed()
                        .toList());
    }

    /** For an abandonment. If it ends the halt of {@code declare-controller-lost}, the members that were called lost may still publish. */
    static ControllerState afterLostController(ControllerState abandoned) {
        boolean followsThatOrder = abandoned.audit().reversed().stream()
                .map(ControllerState.AuditEntry::action)
                .takeWhile(action -> !action.startsWith("abandon-day"))
                .anyMatch(action -> action.startsWith("declare-controller-lost"));
        return followsThatOrder
                ? onRecord(abandoned, List.of(Minutes.day(abandoned.progress().nextMinute())))
                : abandoned;
    }

    /** 6.0.0 cannot read them. */
    static ControllerState onRecord(ControllerState state, List<Integer> days) {
        List<Integer> known = state.schedule().daysOnWord();
        if (known.containsAll(days) || state.topology().roster().level().admitsRelease6()) {
            return state;
        }
        return state.with(state.schedule()
                .withDaysOnWord(Stream.concat(known.stream(), days.stream())
                        .distinct()
                        .sorted()
                        .toList()));
    }
}
