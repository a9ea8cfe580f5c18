package hushcount.cli.admin;

import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.PrivateFiles;
import hushcount.formats.Json;
import hushcount.server.identity.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The ids and ports that an order chose for new nodes. They are noted before the cluster hears of them, so that the same
 * order, given again, finishes the work and adds no others.
 *
 * @param added how many of the nodes are in the cluster and have had their folders written
 */
record Joining(List<String> order, List<NodeAddress> nodes, int added) {
    static Optional<Joining> last(ClusterDirectory directory) throws IOException {
        Path file = file(directory);
        return Files.exists(file) ? Optional.of(Json.read(Files.readAllBytes(file), Joining.class)) : Optional.empty();
    }

    static void forget(ClusterDirectory directory) throws IOException {
        Files.delete(file(directory));
    }

    void save(ClusterDirectory directory) throws IOException {
        PrivateFiles.writeJson(file(directory), this);
    }

    private static Path file(ClusterDirectory directory) {
        return directory.admin().resolve("joining.json");
    }
}
