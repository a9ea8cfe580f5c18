package hushcount.bench.faults.machine;

import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalNode;
import java.io.IOException;
import java.net.NetworkInterface;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Drops calls between local nodes. It takes root, nftables, and a network namespace with only loopback, so that the
 * machine's own rules are left alone. Nodes share one address, so a caller is told by its process's group id.
 */
public final class Firewall implements AutoCloseable {
    private static final String TABLE = "ip hushcount";

    public Firewall() throws IOException {
        if (!hasOnlyLoopback()) {
            throw new Failure("dropping calls takes a network of its own: run it through bench/ordeals or bench/day");
        }
        Disks.run("nft", "add table " + TABLE + " { chain calls { type filter hook output priority 0; }; }");
    }

    private static boolean hasOnlyLoopback() throws IOException {
        return NetworkInterface.networkInterfaces()
                .allMatch(card -> card.getName().equals("lo"));
    }

    /** The launcher under which a node's calls can be told from others'. */
    public static List<String> marking(LocalNode node) {
        return List.of("setpriv", "--keep-groups", "--regid=" + groupOf(node));
    }

    public void dropCallsTo(LocalNode callee) throws IOException {
        drop("", callee);
    }

    /** The caller must run under its {@link #marking}. */
    public void dropCalls(LocalNode caller, LocalNode callee) throws IOException {
        drop("meta skgid " + groupOf(caller), callee);
    }

    /** Parts these nodes from all others and from clients. They must run under their {@link #marking}s. */
    public void cutOff(List<LocalNode> nodes) throws IOException {
        String groups = setOf(nodes, node -> String.valueOf(groupOf(node)));
        String ports = setOf(
                nodes, node -> node.address().port() + "-" + node.address().peerPort());
        drop("meta skgid != " + groups + " tcp dport " + ports);
        drop("meta skgid " + groups + " tcp dport != " + ports + " tcp sport != " + ports);
    }

    private static String setOf(List<LocalNode> nodes, Function<LocalNode, String> element) {
        return nodes.stream().map(element).collect(Collectors.joining(", ", "{ ", " }"));
    }

    @Override
    public void close() throws IOException {
        Disks.run("nft", "delete table " + TABLE);
    }

    private static void drop(String match, LocalNode callee) throws IOException {
        drop(match + " tcp dport " + callee.address().peerPort());
    }

    private static void drop(String match) throws IOException {
        Disks.run("nft", "add rule " + TABLE + " calls " + match + " drop");
    }

    private static int groupOf(LocalNode node) {
        return node.address().port();
    }
}
