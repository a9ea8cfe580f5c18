package hushcount.client;

import hushcount.wire.Payload;
import hushcount.wire.RouteTable;
import hushcount.wire.RouteTable.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** The way to each node: through the {@link Door} of its cell if the route names one, and else straight to it. */
final class Doors {
    /** About 500 events. Passing them on costs a door more than a message of their own costs the node; see journal/cells.md. */
    private static final int DIRECT_BYTES = 24 << 10;

    /**
     * Passing on so many bytes costs about as much as a handshake. After a short stall every producer has one large request for
     * the node, and hundreds of handshakes would stall it again.
     */
    private static final long BYTES_WORTH_CONNECTING = 256 << 10;

    private final Transport transport;
    private final Executor inbox;
    private final LongSupplier clockMillis;
    private final long producer;
    private final Map<Node, Door> byNode = new HashMap<>();

    /** The bytes of each node's large requests in a row, until they are worth connecting. */
    private final Map<Node, Long> largeBytes = new HashMap<>();

    private List<Door> doors = List.of();

    Doors(Transport transport, Executor inbox, LongSupplier clockMillis, long producer) {
        this.transport = transport;
        this.inbox = inbox;
        this.clockMillis = clockMillis;
        this.producer = producer;
    }

    /** Returns how many places requests go to. A cell keeps its door for as long as that node stays in it. */
    int follow(RouteTable route) {
        List<Door> left = new ArrayList<>(doors);
        doors = new ArrayList<>();
        byNode.clear();
        for (List<Node> cell : route.cells()) {
            Door door = left.stream()
                    .filter(old -> cell.contains(old.home()))
                    .findFirst()
                    .orElseGet(() -> new Door(transport, inbox, clockMillis, transport.firstDoor(producer, cell)));
            left.remove(door);
            door.serve(cell);
            doors.add(door);
            cell.forEach(node -> byNode.put(node, door));
        }
        left.forEach(Door::abandonLetters);
        largeBytes.keySet().retainAll(byNode.keySet());
        return doors.size()
                + (int) route.nodes().stream()
                        .filter(node -> !byNode.containsKey(node))
                        .count();
    }

    boolean isBehindDoor(Node node) {
        return byNode.containsKey(node);
    }

    /** Nodes with the same one share their requests. */
    Node entranceOf(Node node) {
        Door door = byNode.get(node);
        return door == null ? node : door.home();
    }

    /** As {@link Transport#ingest}, but it may wait for the next {@link #flush}, and fail with {@link Door.Lost}. */
    CompletableFuture<byte[]> ingest(Node node, Payload request, Duration timeout) {
        Door door = byNode.get(node);
        return door == null || bypassesDoor(node, request.size())
                ? transport.ingest(node, request, timeout)
                : door.post(node, request, timeout);
    }

    private boolean bypassesDoor(Node node, int bytes) {
        if (bytes < DIRECT_BYTES) {
            largeBytes.computeIfPresent(node, (same, sent) -> sent >= BYTES_WORTH_CONNECTING ? sent : null);
            return false;
        }
        return largeBytes.merge(node, (long) bytes, Long::sum) >= BYTES_WORTH_CONNECTING;
    }

    void flush(long now) {
        for (Door door : doors) {
            door.flush(now);
        }
    }
}
