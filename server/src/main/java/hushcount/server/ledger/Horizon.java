package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.formats.Minutes;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.View;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tells a copy without a leader which days are over. It goes by the time that most clocks of the shard or of the controller
 * have reached. While too few answer, it carries the last such time on by the monotonic clock, but never beyond the
 * node's own wall clock. So one wrong clock cannot end a day.
 */
final class Horizon {
    private final Clock own;
    private final ClusterClock cluster;
    /** The last agreed time, less the monotonic clock's reading then. */
    private OptionalLong leadMillis = OptionalLong.empty();

    /**
     * All that erasure needs of the view.
     *
     * @param groups whose clocks to ask, in this order
     */
    record Outlook(NavigableMap<Integer, Long> latenessMillisByDay, List<List<String>> groups) {
        static Outlook of(View view, List<List<String>> shards) {
            NavigableMap<Integer, Long> lateness = new TreeMap<>();
            view.schedule()
                    .days()
                    .forEach(day -> lateness.put(day.number(), day.lateness().toMillis()));
            List<String> controller = view.topology().roster().controller().members();
            return new Outlook(
                    lateness,
                    Stream.concat(shards.stream(), Stream.of(controller))
                            .distinct()
                            .toList());
        }

        int firstKeptDay(OptionalLong now) {
            var today = now.isPresent() ? latenessMillisByDay.floorEntry(dayOf(now.getAsLong())) : null;
            return today == null ? 0 : dayOf(now.getAsLong() - today.getValue());
        }
    }

    Horizon(Clock own, ClusterClock cluster) {
        this.own = own;
        this.cluster = cluster;
    }

    /** The first day whose listeners may be kept; 0 while that is not known. */
    int firstKeptDay(View view, List<String> members) {
        Outlook outlook = Outlook.of(view, List.of(members));
        return outlook.firstKeptDay(trustedMillis(outlook));
    }

    /** For a node that has restarted: the true time has reached this, since an earlier process trusted it. */
    void resumeFrom(long trustedMillis) {
        leadMillis = OptionalLong.of(trustedMillis - steadyMillis());
    }

    OptionalLong trustedMillis(Outlook outlook) {
        OptionalLong agreed = outlook.groups().stream()
                .filter(group -> group.size() > 1)
                .flatMapToLong(group -> cluster.agreedMillis(group).stream())
                .findFirst();
        long steadyMillis = steadyMillis();
        if (agreed.isPresent()) {
            leadMillis = OptionalLong.of(agreed.getAsLong() - steadyMillis);
            return agreed;
        }
        return leadMillis.stream()
                .map(lead -> Math.min(steadyMillis + lead, own.currentTimeMillis()))
                .findFirst();
    }

    private long steadyMillis() {
        return Math.floorDiv(own.nanoTime(), 1_000_000);
    }

    private static int dayOf(long millis) {
        return Minutes.day(Minutes.of(millis));
    }
}
