package hushcount.server.identity;

import java.util.stream.Stream;

/**
 * A node and where it listens.
 *
 * @param port the HTTP port; the next two serve binary ingest and other nodes
 * @param zone nodes that may fail together; empty if none was named
 */
public record NodeAddress(String id, String host, int port, String zone) {
    public NodeAddress {
        if (!id.matches("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}")) {
            throw new IllegalArgumentException("a node's id is up to 63 letters, digits, dots, dashes and underscores");
        }
        if (host.isBlank() || port < 1 || port > 65_533) {
            throw new IllegalArgumentException("node " + id + " needs a host, and a port from 1 to 65533");
        }
    }

    /** Among the ids of the usual form, such as n12; 0 if there is none. */
    public static int highestNumber(Stream<String> ids) {
        return ids.filter(id -> id.matches("n\\d{1,8}"))
                .mapToInt(id -> Integer.parseInt(id.substring(1)))
                .reduce(0, Math::max);
    }

    /** {@code HOST:PORT}, as in a URL. */
    public String authority() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }

    public int ingestPort() {
        return port + 1;
    }

    public int peerPort() {
        return port + 2;
    }

    /** Judged by the name alone, which need not resolve on this machine. */
    public static boolean isLoopback(String host) {
        return host.matches("localhost|127(\\.\\d+){3}|::1|\\[::1]");
    }
}
