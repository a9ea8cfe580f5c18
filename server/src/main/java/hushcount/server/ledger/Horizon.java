package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.formats.Minutes;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.View;
import java.util.List;
import java.util.OptionalLong;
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

    Horizon(Clock own, ClusterClock cluster) {
        this.own = own;
        this.cluster = cluster;
    }

    /** The first day whose listeners may be kept; 0 while that is not known. */
    int firstKeptDay(View view, List<String> members) {
        OptionalLong now = trustedMillis(view, members);
        return view.schedule().days().reversed().stream()
                .filter(day -> now.isPresent() && day.number() <= dayOf(now.getAsLong()))
                .findFirst()
                .map(day -> dayOf(now.getAsLong() - day.lateness().toMillis()))
                .orElse(0);
    }

    private OptionalLong trustedMillis(View view, List<String> members) {
        OptionalLong agreed = Stream.of(
                        members, view.topology().roster().controller().members())
                .filter(group -> group.size() > 1)
                .flatMapToLong(group -> cluster.agreedMillis(group).stream())
                .findFirst();
        long steadyMillis = Math.floorDiv(own.nanoTime(), 1_000_000);
        if (agreed.isPresent()) {
            leadMillis = OptionalLong.of(agreed.getAsLong() - steadyMillis);
            return agreed;
        }
        return leadMillis.stream()
                .map(lead -> Math.min(steadyMillis + lead, own.currentTimeMillis()))
                .findFirst();
    }

    private static int dayOf(long millis) {
        return Minutes.day(Minutes.of(millis));
    }
}
