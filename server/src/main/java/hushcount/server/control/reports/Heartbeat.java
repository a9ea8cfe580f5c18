package hushcount.server.control.reports;

import hushcount.server.admin.NodeReport;

/**
 * The newest release and view that a node has seen show whether the controller was rolled back.
 *
 * @param run random, for each start of the node
 * @param serial rises within a run, since one that went through another head may overtake it
 */
public record Heartbeat(NodeReport report, int seenMinute, long seenVersion, long run, long serial) {}
