package hushcount.server.control.reports;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hushcount.server.admin.NodeReport;

/**
 * The newest release and view that a node has seen show whether the controller was rolled back.
 *
 * @param run random, for each start of the node
 * @param serial rises within a run, since one that went through another head may overtake it
 * @param fenced the node gives no verdicts until there is a newer view; never below level 6
 */
public record Heartbeat(
        NodeReport report,
        int seenMinute,
        long seenVersion,
        long run,
        long serial,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean fenced) {
    public Heartbeat(NodeReport report, int seenMinute, long seenVersion, long run, long serial) {
        this(report, seenMinute, seenVersion, run, serial, false);
    }
}
