package hushcount.cli.setup;

import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.tls.DelegateAuthority;
import hushcount.server.view.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;

/**
 * The one file that identical nodes are started with. It is worth as much as any node's folder.
 *
 * @param members whom to ask for the cluster, besides its first nodes
 */
public record JoinSecret(Genesis genesis, List<NodeAddress> members, boolean plainHttp, DelegateAuthority authority) {
    public static JoinSecret read(Path file) throws IOException {
        try {
            JoinSecret secret = Json.read(Files.readAllBytes(file), JoinSecret.class);
            if (secret.genesis() != null && secret.members() != null && secret.authority() != null) {
                return secret;
            }
        } catch (JacksonException e) {
            // Its message would quote the file.
        }
        throw new Failure(
                file
                        + " is not a join secret. 'hushcount init --join' or 'hushcount admin new-join-secret' writes one, as admin/join-secret.json.");
    }

    /** Those that may have joined since that roster was made. */
    Stream<NodeAddress> membersUnknownTo(Roster roster) {
        return members.stream().filter(node -> !roster.nodes().contains(node) && !roster.hasRemoved(node.id()));
    }
}
