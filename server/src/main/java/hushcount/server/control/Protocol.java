package hushcount.server.control;

import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.NodeReport;
import hushcount.server.identity.Token;
import hushcount.server.peer.PeerMethod;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The messages of the controller's {@link PeerMethod}s, all in JSON. A node that does not lead fails the leader's methods. */
final class Protocol {
    static final byte[] NOTHING = new byte[0];

    /**
     * The newest release and view that a node has seen show whether the controller was rolled back.
     *
     * @param run random, for each start of the node
     * @param serial rises within a run, since one that went through another head may overtake it
     */
    record Heartbeat(NodeReport report, int seenMinute, long seenVersion, long run, long serial) {}

    record Order(String operator, AdminRequest request) {}

    /**
     * It is no {@link AdminRequest}, since only a node that has opened a backup may vouch for a day.
     *
     * @param shardsAreIn each counter shard was seen to have two archives that reach the day's last release
     */
    record Restoration(String operator, ClosedDay day, boolean shardsAreIn) {}

    record ControllerRestoration(Token caller, boolean keepOwnToken, ControllerBackup backup) {}

    /** See {@link hushcount.server.catalogue.CatalogueStore#store}. Only a node that has shared the file may ask. */
    record NewCatalogue(
            String operator, String file, @Nullable Instant restoredFrom) {}

    /** @param status an HTTP status; unless it is 200, the body is the text of the refusal */
    record Outcome(int status, JsonNode body) {}

    private Protocol() {}
}
