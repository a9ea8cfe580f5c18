package hushcount.server.backup;

import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** How far the connectors have read. It goes into the controller's file, though the controller's log does not hold it. */
public interface BackedUpBookmarks {
    /** Nothing if there are none. */
    Optional<JsonNode> backUp();

    /** Of the backup's and the cluster's place in a partition, the later is kept. */
    void restore(JsonNode backup);
}
