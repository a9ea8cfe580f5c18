import hushcount.server.config.NodeAddress;
import hushcount.server.peer.PeerNetwork;
import hushcount.server.peer.Peers;
import hushcount.server.store.Directories;
import hushcount.server.tls.Certificates;
import hushcount.server.tls.TlsFiles;

/**
 * What carrying the rows costs one node, directly and through a grid of relays. Only the carrying is real: TLS, frames
 * and the relay's regrouping. Every peer is this process, so it pays for both ends, as a node of a real cluster does.
 */
static final int METHOD = 1;
static final int PORT = 25_900;
static final int COPIES = 3;
/** 170,000 rows of 29 bytes, which is what a node's three counter copies get at 56,000 events a second and node. */
static final int BYTES_PER_SECOND = 170_000 * 29;

PeerNetwork peers;

void main() throws Exception {
    Path tls = Files.createTempDirectory("two-hop");
    Certificates.create("two-hop").issue(tls, "n0", List.of("127.0.0.1"));
    peers = new PeerNetwork("n0", new InetSocketAddress("127.0.0.1", PORT + 2), TlsFiles.load(tls));
    peers.know(IntStream.rangeClosed(0, 8000).mapToObj(i -> new NodeAddress("n" + i, "127.0.0.1", PORT, "")).toList(), List.of());
    peers.register(METHOD, request -> CompletableFuture.completedFuture(new byte[ByteBuffer.wrap(request).getInt()]));
    IO.println("nodes  design   CPU ms a minute  CPU ms from the seal on");
    for (int nodes : new int[] {800, 48, 192, 800, 4000}) {
        // The product's rhythm: about 80 polls a second, three more rounds near the end, and what is left for the seal.
        double rounds = 60 / Math.clamp(nodes * 0.012, 1, 10) + 3;
        double left = 0.25 + 0.65 * Math.max(0.35, nodes * 0.0025);
        print(nodes, "direct", rounds * cpuMillis(() -> pull(nodes, 60 / rounds)), cpuMillis(() -> pull(nodes, left)));
        print(nodes, "two-hop", 63 * cpuMillis(() -> relay(nodes, 60.0 / 63)), cpuMillis(() -> relay(nodes, 0.5)));
    }
    Directories.deleteTree(tls);
}

/** A row crosses the first hop once, and the second once for each copy. */
void relay(int nodes, double seconds) {
    int side = (int) Math.ceil(Math.sqrt(nodes));
    List<byte[]> fromRow = pull(side, seconds / COPIES);
    for (int column = 0; column < side; column++) {
        ByteArrayOutputStream regrouped = new ByteArrayOutputStream();
        for (byte[] rows : fromRow) {
            regrouped.write(rows, column * (rows.length / side), rows.length / side);
        }
    }
    pull(side, seconds);
}

List<byte[]> pull(int nodes, double seconds) {
    byte[] request = ByteBuffer.allocate(60).putInt((int) (seconds * BYTES_PER_SECOND / nodes)).array();
    List<byte[]> answers = new ArrayList<>();
    // A few at a time, as real polls are spread out.
    IntStream.rangeClosed(1, nodes).boxed().gather(Gatherers.windowFixed(8)).forEach(some -> some.stream()
            .map(node -> peers.call(Peers.Lane.DELTAS, "n" + node, METHOD, request, Duration.ofMinutes(1)))
            .toList()
            .forEach(answer -> answers.add(answer.join())));
    return answers;
}

double cpuMillis(Runnable round) {
    int repeats = 20;
    round.run();
    Duration before = cpu();
    for (int i = 0; i < repeats; i++) {
        round.run();
    }
    return (double) cpu().minus(before).toMillis() / repeats;
}

Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
}

void print(int nodes, String design, double minute, double seal) {
    IO.println("%5d  %-7s  %15.0f  %23.1f".formatted(nodes, design, minute, seal));
}
