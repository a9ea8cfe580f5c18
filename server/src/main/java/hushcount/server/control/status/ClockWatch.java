package hushcount.server.control.status;

import hushcount.formats.Minutes;
import hushcount.server.admin.Status;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.ClusterClock;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells the operator when the controller's own clocks are the trouble, by which no release would ever be overdue. */
public final class ClockWatch {
    private static final long LONGEST_MINUTE_MILLIS = Minutes.MILLIS + 5000;

    private final ClusterClock clock;
    private int openMinute;
    private long openSinceMillis;

    public ClockWatch(ClusterClock clock) {
        this.clock = clock;
    }

    public void observe(ControllerState state, long steadyMillis) {
        int minute = state.progress().nextMinute();
        if (minute != openMinute || state.awaitsResumption() || !clock.flows()) {
            openMinute = minute;
            openSinceMillis = steadyMillis;
        }
    }

    /** For a minute that the clocks have not ended. Null unless it has lasted too long. */
    public Status.@Nullable Withheld withheld(ControllerState state, long steadyMillis) {
        observe(state, steadyMillis);
        return steadyMillis - openSinceMillis <= LONGEST_MINUTE_MILLIS
                ? null
                : new Status.Withheld(
                        Instant.ofEpochMilli(Minutes.startMillis(openMinute)),
                        "More than a minute has passed, but the clocks say that this one has not ended. Some are slow, or some were ahead and closed minutes early.",
                        List.of(),
                        "Set the clocks right, and bring back any node that is down. If they are right, releases go on once this minute has ended.",
                        false);
    }

    public Status addTo(Status status, List<String> nodes) {
        Instant now = status.clock();
        return now != null && clock.isDisputed(now.toEpochMilli(), nodes)
                ? status.withProblem("no majority of the clocks of " + String.join(", ", nodes)
                        + " agree with the cluster's time, so events that seem early or late get `retry`;"
                        + " set the clocks right, and check them all, since one that did not leap may be the wrong one."
                        + " If the nodes have just started, you can also confirm the time with `hushcount admin clock`")
                : status;
    }
}
