package hushcount.cli.setup;

import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import hushcount.server.identity.NodeAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Node addresses as operators write them: {@code HOST[:PORT][@ZONE]}. */
public final class Hosts {
    public static final String FORM = "HOST[:PORT][@ZONE]";
    public static final int DEFAULT_PORT = 7700;
    public static final int PORTS_APART = 10;
    public static final String LOOPBACK = "127.0.0.1";

    private static final int PORTS_USED = 3;

    private Hosts() {}

    /** Names the nodes n1, n2 and so on. */
    public static List<NodeAddress> parseAll(List<String> hosts) {
        List<NodeAddress> nodes = new ArrayList<>();
        for (String host : hosts) {
            if (!host.isBlank()) {
                nodes.add(parse("n" + (nodes.size() + 1), host, nodes));
            }
        }
        if (nodes.isEmpty()) {
            throw Failure.misuse("--hosts names no machine");
        }
        return nodes;
    }

    /** A host without a port gets the default one, or the next block after the other nodes on that host. */
    public static NodeAddress parse(String id, String text, Collection<NodeAddress> others) {
        String[] addressAndZone = text.strip().split("@", 2);
        URI address = authority(addressAndZone[0], text);
        // A name with a final dot, as Kubernetes gives them, can be neither a certificate's nor a TLS server's.
        String host = address.getHost().replaceAll("[\\[\\]]|\\.$", "").toLowerCase(Locale.ROOT);
        List<NodeAddress> neighbours =
                others.stream().filter(other -> other.host().equals(host)).toList();
        int port = address.getPort() >= 0
                ? address.getPort()
                : neighbours.stream()
                        .max(Comparator.comparingInt(NodeAddress::port))
                        .map(last -> last.port() + PORTS_APART)
                        .orElse(DEFAULT_PORT);
        NodeAddress node = new NodeAddress(id, host, port, addressAndZone.length > 1 ? addressAndZone[1] : "");
        for (NodeAddress other : neighbours) {
            if (overlap(node, other)) {
                throw Failure.misuse("%s and %s overlap on %s: a node keeps %d ports, from the one given"
                        .formatted(other.id(), id, host, PORTS_USED));
            }
        }
        if (others.stream().anyMatch(other -> isLoopback(other) != isLoopback(node))) {
            throw Failure.misuse(
                    "other machines cannot reach a loopback address: give every node an address that all can reach");
        }
        return node;
    }

    /** As {@link #parse} reads it. */
    public static String format(NodeAddress node) {
        return url(node, true).getAuthority() + (node.zone().isEmpty() ? "" : "@" + node.zone());
    }

    public static boolean overlap(NodeAddress one, NodeAddress other) {
        return one.host().equals(other.host()) && Math.abs(one.port() - other.port()) < PORTS_USED;
    }

    private static URI authority(String address, String text) {
        try {
            URI uri = new URI("//" + address).parseServerAuthority();
            if (uri.getHost() != null && address.equals(uri.getRawAuthority())) {
                if (uri.getHost().equals("0.0.0.0") || uri.getHost().equals("[::]")) {
                    throw Failure.misuse(
                            "'" + text + "' is no machine's address: give the one by which others reach it");
                }
                return uri;
            }
        } catch (URISyntaxException e) {
            // Reported below.
        }
        if (address.contains("_")) {
            throw Failure.misuse("'" + text + "': " + Connection.UNDERSCORE_IN_HOST);
        }
        throw Failure.misuse("'" + text + "' is not " + FORM + ", such as db1.example.com:7700@east or [fd00::1]");
    }

    public static boolean isLoopback(NodeAddress node) {
        return NodeAddress.isLoopback(node.host());
    }

    public static URI url(NodeAddress node, boolean plainHttp) {
        return URI.create((plainHttp ? "http://" : "https://") + node.authority());
    }
}
