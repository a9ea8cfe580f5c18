package hushcount.server.controller;

import hushcount.server.cluster.AdminRequest;
import hushcount.server.cluster.NodeReport;
import tools.jackson.databind.JsonNode;

/** The controller's methods and messages, all in JSON. A node that does not lead fails the leader's methods. */
final class Protocol {
    /** To the leader: a {@link Heartbeat}. */
    static final int REPORT = 70;
    /** To the leader: a view's version, answered with a packed {@link ViewPatch} once there is a newer one, or after a while. */
    static final int WATCH = 71;
    /** To the leader: a view's version, answered with a packed {@link ViewPatch} to the present view. */
    static final int FRESH_VIEW = 72;
    /** To the leader. */
    static final int STATUS = 73;
    /** To the leader: an {@link Order}, answered with an {@link Outcome}. */
    static final int ADMIN = 74;
    /** To any node: a minute, answered with the newest that its witness file holds once it holds that one. */
    static final int WITNESS = 75;
    /** To any node: a roster's version, answered with the newest roster that it knows if that is newer. */
    static final int ROSTER = 76;
    /** To any node: its wall clock. */
    static final int CLOCK = 77;

    /** To any node: what it knows of a ledger shard that is to be rescued. See {@link Inquest}. */
    static final int TESTIFY = 78;

    /** To the leader: a {@link Restoration}, answered with an {@link Outcome}. */
    static final int RESTORE_DAY = 79;

    /** To any replica: a view's version. It fails unless the replica's whole log is applied and leads to that view. */
    static final int VOUCH = 69;

    static final byte[] NOTHING = new byte[0];

    /** The newest release and view that a node has seen show whether the controller was rolled back. */
    record Heartbeat(NodeReport report, int seenMinute, long seenVersion) {}

    record Order(String operator, AdminRequest request) {}

    /** It is no {@link AdminRequest}, since only a node that has opened a backup may vouch for a day. */
    record Restoration(String operator, ClosedDay day) {}

    /** @param status an HTTP status; unless it is 200, the body is the text of the refusal */
    record Outcome(int status, JsonNode body) {}

    private Protocol() {}
}
