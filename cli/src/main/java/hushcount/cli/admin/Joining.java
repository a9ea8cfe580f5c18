package hushcount.cli.admin;

import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.Hosts;
import hushcount.cli.setup.PrivateFiles;
import hushcount.formats.Json;
import hushcount.server.identity.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The ids and ports that an order chose for new nodes. They are noted before the cluster hears of them, so that the same
 * order, given again, finishes the work and adds no others, whatever orders came between.
 *
 * @param added how many of the nodes are in the cluster and have had their folders written
 */
record Joining(List<String> order, List<NodeAddress> nodes, int added) {
    static Optional<Joining> find(List<String> order, ClusterDirectory directory) throws IOException {
        return all(directory).stream()
                .filter(noted -> noted.order.equals(order))
                .findFirst();
    }

    /**
     * The first of its nodes that still stand: up to one that was removed, or whose id or ports a later order has given to
     * another. Those that an unfinished order has added stand in any case.
     */
    List<NodeAddress> standing(List<NodeAddress> members, Set<String> removed) {
        int kept = added < nodes.size() ? added : 0;
        while (kept < nodes.size() && !removed.contains(nodes.get(kept).id()) && !clashes(nodes.get(kept), members)) {
            kept++;
        }
        return nodes.subList(0, kept);
    }

    private static boolean clashes(NodeAddress node, List<NodeAddress> members) {
        return !members.contains(node)
                && members.stream()
                        .anyMatch(member -> member.id().equals(node.id())
                                ? !Hosts.overlap(member, node)
                                : Hosts.overlap(member, node));
    }

    void forget(ClusterDirectory directory) throws IOException {
        PrivateFiles.writeJson(file(directory), others(directory));
    }

    void save(ClusterDirectory directory) throws IOException {
        List<Joining> noted = new ArrayList<>(others(directory));
        noted.add(this);
        PrivateFiles.writeJson(file(directory), noted);
    }

    private List<Joining> others(ClusterDirectory directory) throws IOException {
        return all(directory).stream()
                .filter(noted -> !noted.order.equals(order))
                .toList();
    }

    private static List<Joining> all(ClusterDirectory directory) throws IOException {
        Path file = file(directory);
        return Files.exists(file) ? List.of(Json.read(Files.readAllBytes(file), Joining[].class)) : List.of();
    }

    private static Path file(ClusterDirectory directory) {
        return directory.admin().resolve("joining.json");
    }
}
