package hushcount.server.peer;

import hushcount.server.identity.NodeAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** Learns whom a node serves, and whom it can call. */
public interface AddressBook {
    /** In {@code certifiedFrom}, it stands for the join secrets that certificates are signed with. No node's id has a space. */
    String JOIN_SECRETS = "join secrets";

    /**
     * Takes the place of all that was known before.
     *
     * @param members exactly these are served from now on
     * @param others are only called, since they may know a newer roster
     * @param certifiedFrom for some nodes, the time before which their certificates are refused, also on open connections
     */
    void know(List<NodeAddress> members, List<NodeAddress> others, Map<String, Instant> certifiedFrom);
}
