package hushcount.cli.local;

import hushcount.cli.api.Failure;
import hushcount.cli.setup.Hosts;
import hushcount.server.identity.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback ports below the range that the system hands to outgoing connections. */
public final class FreePorts {
    private static final int LOWEST = 24_000;
    private static final int HIGHEST = 32_000;
    private static final int TRIES = 100;

    /** The last port of each block that was handed out. Holding it keeps other processes away while a node is down. */
    private static final List<ServerSocket> CLAIMS = new CopyOnWriteArrayList<>();

    private FreePorts() {}

    /** The first port of a free block for this many nodes. */
    public static int find(int nodes) {
        return ThreadLocalRandom.current()
                .ints(TRIES, LOWEST / Hosts.PORTS_APART, HIGHEST / Hosts.PORTS_APART - nodes)
                .map(block -> block * Hosts.PORTS_APART)
                .filter(first -> claim(first, nodes))
                .findFirst()
                .orElseThrow(() -> new Failure("found no free ports from " + LOWEST + " to " + HIGHEST));
    }

    /** Takes the block for this process, if it is free. */
    public static boolean claim(int first, int nodes) {
        try {
            for (int node = 1; node <= nodes; node++) {
                CLAIMS.add(new ServerSocket(first + node * Hosts.PORTS_APART - 1, 1, InetAddress.getLoopbackAddress()));
            }
        } catch (IOException taken) {
            return false;
        }
        return areFree(first, nodes);
    }

    public static boolean areFree(int first, int nodes) {
        return IntStream.range(0, nodes * Hosts.PORTS_APART)
                .filter(offset -> (offset + 1) % Hosts.PORTS_APART != 0)
                .allMatch(offset -> isFree(first + offset));
    }

    static void require(NodeAddress node) {
        for (int port : List.of(node.port(), node.ingestPort(), node.peerPort())) {
            if (!isFree(port)) {
                throw new Failure(
                        "node " + node.id() + " cannot listen on port " + port + ": is another program using it?");
            }
        }
    }

    private static boolean isFree(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
