package hushcount.wire;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * All that a producer needs to send events.
 *
 * @param version grows with each change, but begins again in a cluster that was made anew
 * @param fields the fields that every event needs
 * @param shards in the order of their ranges, which tile the hash space
 * @param cells sets of nodes whose requests should share {@link Envelope}s; none in a small cluster
 * @param lastRescue the last version before an operator let some shard go on from one surviving replica; 0 if none has, or if the
 *     node's release does not tell
 */
public record RouteTable(
        long version,
        IdHasher hasher,
        List<String> fields,
        List<Shard> shards,
        List<List<Node>> cells,
        long lastRescue) {
    /** Where a node serves {@link #encode} over HTTP, to the ingest role. */
    public static final String HTTP_PATH = "/v1/ingest/route";

    /** What a client that can read a table with cells accepts over HTTP. */
    public static final String WITH_CELLS = "application/vnd.hushcount.route.v2";

    /** The same for {@link #lastRescue}. */
    public static final String WITH_RESCUE = "application/vnd.hushcount.route.v3";

    public static final int FORMAT = 1;
    public static final int FORMAT_WITH_CELLS = 2;
    public static final int FORMAT_WITH_RESCUE = 3;

    /** A node and the address of its binary ingest port. */
    public record Node(String id, String host, int port) {
        public Node {
            if (port < 0 || port > 65_535) {
                throw new MalformedException(port + " is not a port");
            }
        }

        public InetSocketAddress address() {
            return InetSocketAddress.createUnresolved(host, port);
        }
    }

    /** A ledger shard. Its first replica is the preferred leader. */
    public record Shard(int id, HashRange range, List<Node> replicas) {
        public Shard {
            replicas = List.copyOf(replicas);
            if (replicas.isEmpty()) {
                throw new MalformedException("shard " + id + " has no replica");
            }
        }
    }

    public RouteTable {
        fields = List.copyOf(fields);
        shards = List.copyOf(shards);
        cells = cells.stream().map(List::copyOf).toList();
        if (cells.stream().anyMatch(List::isEmpty)) {
            throw new MalformedException("a cell has no node");
        }
        Set<Integer> ids = new HashSet<>();
        long next = 0;
        for (Shard shard : shards) {
            if (shard.range.first() != next || (next == 0 && !ids.isEmpty()) || !ids.add(shard.id)) {
                throw new MalformedException("shard " + shard.id + " repeats another or leaves a gap");
            }
            next = shard.range.last() + 1;
        }
        if (shards.isEmpty() || next != 0) {
            throw new MalformedException("the shards do not cover every listener");
        }
    }

    /** One without cells. */
    public RouteTable(long version, IdHasher hasher, List<String> fields, List<Shard> shards) {
        this(version, hasher, fields, shards, List.of(), 0);
    }

    public RouteTable withCells(List<List<Node>> others) {
        return new RouteTable(version, hasher, fields, shards, others, lastRescue);
    }

    /** Without what a client cannot read that knows no later format. */
    public RouteTable forFormat(int newest) {
        return new RouteTable(
                version,
                hasher,
                fields,
                shards,
                newest >= FORMAT_WITH_CELLS ? cells : List.of(),
                newest >= FORMAT_WITH_RESCUE ? lastRescue : 0);
    }

    /**
     * Whether acknowledged events may have been dropped since an earlier table was current. A shard's id goes only when a day is
     * abandoned, since a split keeps it.
     */
    public boolean showsWriteOffSince(RouteTable earlier) {
        Set<Integer> ids = new HashSet<>();
        shards.forEach(shard -> ids.add(shard.id));
        return (lastRescue != 0 && lastRescue >= earlier.version)
                || !earlier.shards.stream().allMatch(shard -> ids.contains(shard.id));
    }

    /** Every node that holds a replica. */
    public List<Node> nodes() {
        return shards.stream()
                .flatMap(shard -> shard.replicas.stream())
                .distinct()
                .toList();
    }

    public byte[] encode() {
        int format = lastRescue != 0 ? FORMAT_WITH_RESCUE : cells.isEmpty() ? FORMAT : FORMAT_WITH_CELLS;
        ByteWriter out = new ByteWriter().writeByte(format).writeLong(version);
        out.writeLong(hasher.listenerK0()).writeLong(hasher.listenerK1());
        out.writeLong(hasher.eventK0()).writeLong(hasher.eventK1());
        EventBatch.writeFields(out, fields);
        out.writeVarint(shards.size());
        for (Shard shard : shards) {
            out.writeVarint(shard.id).writeLong(shard.range.first()).writeLong(shard.range.last());
            writeNodes(out, shard.replicas);
        }
        if (format >= FORMAT_WITH_CELLS) {
            out.writeVarint(cells.size());
            cells.forEach(cell -> writeNodes(out, cell));
        }
        if (format >= FORMAT_WITH_RESCUE) {
            out.writeLong(lastRescue);
        }
        return out.writeInt(Crc.of(out.array(), 0, out.size())).toByteArray();
    }

    public static RouteTable decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        int format = bytes.length > 0 && bytes[0] > FORMAT && bytes[0] <= FORMAT_WITH_RESCUE ? bytes[0] : FORMAT;
        in.expectVersion(format, "the route table");
        long version = in.readLong();
        IdHasher hasher = new IdHasher(in.readLong(), in.readLong(), in.readLong(), in.readLong());
        List<String> fields = EventBatch.readFields(in);
        Map<Node, Node> known = new HashMap<>();
        List<Shard> shards = new ArrayList<>();
        for (int left = in.readCount(); left > 0; left--) {
            shards.add(new Shard(in.readVarint(), new HashRange(in.readLong(), in.readLong()), readNodes(in, known)));
        }
        List<List<Node>> cells = new ArrayList<>();
        for (int left = format >= FORMAT_WITH_CELLS ? in.readCount() : 0; left > 0; left--) {
            cells.add(readNodes(in, known));
        }
        long lastRescue = format >= FORMAT_WITH_RESCUE ? in.readLong() : 0;
        if (Crc.of(bytes, 0, in.position()) != in.readInt()) {
            throw new MalformedException("the route table has a wrong checksum");
        }
        in.expectEnd();
        return new RouteTable(version, hasher, fields, shards, cells, lastRescue);
    }

    private static void writeNodes(ByteWriter out, List<Node> nodes) {
        out.writeVarint(nodes.size());
        nodes.forEach(node -> out.writeString(node.id).writeString(node.host).writeVarint(node.port));
    }

    /** Equal nodes become one object, which makes them quick to compare. */
    private static List<Node> readNodes(ByteReader in, Map<Node, Node> known) {
        List<Node> nodes = new ArrayList<>();
        for (int left = in.readCount(); left > 0; left--) {
            nodes.add(known.computeIfAbsent(new Node(in.readString(), in.readString(), in.readVarint()), node -> node));
        }
        return nodes;
    }
}
