import hushcount.server.config.NodeAddress;
import hushcount.server.peer.PeerNetwork;
import hushcount.server.raft.RatisHost;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.store.FileCopier;
import hushcount.server.tls.Certificates;
import hushcount.server.tls.TlsFiles;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.*;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

// One of three nodes that replicate 12 groups over mutual TLS into a machine that does nothing.

static final int GROUPS = 12;
static final int WINDOW_MILLIS = 10_000;
static final List<String> NODES = List.of("n0", "n1", "n2");

record Phase(int bytes, int perSecond, boolean warmUp) {}

static final List<Phase> PHASES = List.of(
        new Phase(2_000, 200, true), new Phase(2_000, 200, true), new Phase(30_000, 100, true),
        new Phase(300_000, 15, true), new Phase(10_000, 20, true),
        new Phase(0, 0, false), new Phase(10_000, 20, false), new Phase(100_000, 20, false),
        new Phase(1_000_000, 5, false));

record Group(BooleanSupplier leads, Function<byte[], CompletableFuture<?>> propose) {}

void main(String[] args) throws Exception {
    Path dir = Path.of(args[1]);
    if (args[0].equals("certificates")) {
        var authority = Certificates.create("cost");
        for (String node : NODES) {
            authority.issue(Files.createDirectories(dir.resolve(node)), node, List.of("127.0.0.1"));
        }
        return;
    }
    int port = Integer.parseInt(args[2]);
    int self = Integer.parseInt(args[3]);
    long start = Long.parseLong(args[4]);
    Path home = dir.resolve(NODES.get(self));
    List<Group> groups = args[0].equals("grpc") ? grpc(home, port, self) : peers(home, port, self);
    for (Phase phase : PHASES) {
        measure(groups, phase, start);
        start += WINDOW_MILLIS;
    }
    failOver(groups, start + 1000);
    Runtime.getRuntime().halt(0);
}

void measure(List<Group> groups, Phase phase, long start) throws Exception {
    byte[] entry = new byte[phase.bytes()];
    new Random(1).nextBytes(entry);
    var latencies = new ConcurrentLinkedQueue<Long>();
    sleepUntil(start);
    long cpu = cpuMillis();
    int turns = phase.perSecond() * GROUPS * WINDOW_MILLIS / 1000;
    for (int turn = 0; turn < turns; turn++) {
        Group group = groups.get(turn % GROUPS);
        if (group.leads().getAsBoolean()) {
            sleepUntil(start + (long) turn * WINDOW_MILLIS / turns);
            long sent = System.nanoTime();
            group.propose().apply(entry).thenRun(() -> latencies.add(System.nanoTime() - sent));
        }
    }
    sleepUntil(start + WINDOW_MILLIS);
    if (!phase.warmUp()) {
        double nanos = latencies.stream().mapToLong(Long::longValue).sum();
        IO.println("phase %d %d %d %.1f".formatted(phase.bytes(), latencies.size(), cpuMillis() - cpu, nanos / 1e6));
    }
}

/** The first group's leader dies; the others print how long each of its groups took to acknowledge again. */
void failOver(List<Group> groups, long death) throws InterruptedException {
    sleepUntil(death);
    boolean dies = groups.getFirst().leads().getAsBoolean();
    var waiting = new ArrayList<>(groups.stream().filter(group -> !group.leads().getAsBoolean()).toList());
    while (!dies && System.currentTimeMillis() < death + 6000) {
        for (Group group : List.copyOf(waiting)) {
            if (group.leads().getAsBoolean() && waiting.remove(group)) {
                group.propose().apply(new byte[8]).thenRun(() -> IO.println("failover " + (System.currentTimeMillis() - death)));
            }
        }
        Thread.sleep(5);
    }
}

List<Group> peers(Path home, int port, int self) throws IOException {
    var addresses = IntStream.range(0, 3).mapToObj(i -> new NodeAddress(NODES.get(i), "127.0.0.1", port + 3 * i, "")).toList();
    var listenOn = new InetSocketAddress("127.0.0.1", addresses.get(self).peerPort());
    var network = new PeerNetwork(NODES.get(self), listenOn, TlsFiles.load(home));
    network.know(addresses);
    var host = new RatisHost(home.resolve("raft"), network, new FileCopier(network), new PrometheusRegistry());
    var nothing = new ReplicatedMachine() {
        public byte[] apply(long index, byte[] entry) { return new byte[8]; }
        public Remainder snapshot(Path directory) { return Remainder.NONE; }
        public void restore(Path directory) {}
        public void reset() {}
    };
    return IntStream.range(0, GROUPS).mapToObj(id -> {
        Replica replica = host.open(id, NODES, true, nothing);
        return new Group(replica::isLeader, replica::propose);
    }).toList();
}

/** Ratis's own transport, with the best settings that earlier trials found, and no restart gate. */
List<Group> grpc(Path home, int port, int self) throws IOException {
    var properties = new RaftProperties();
    for (String setting : """
            server.rpc.timeout.min=700ms server.rpc.timeout.max=933ms server.log.segment.size.max=4MB
            server.log.segment.cache.num.max=1 server.log.segment.cache.size.max=8MB
            server.log.appender.buffer.byte-limit=1MB server.log.write.buffer.size=1100KB server.log.queue.byte-limit=8MB
            server.write.byte-limit=8MB server.log.log-metadata.enabled=false server.log.append-entries.compose.enabled=false
            grpc.server.leader.outstanding.appends.max=128 grpc.server.heartbeat.channel=false
            server.leaderelection.leader.step-down.wait-time=933ms server.retrycache.expirytime=5s server.close.threshold=1000d
            server.snapshot.auto.trigger.enabled=true server.snapshot.auto.trigger.threshold=2000
            server.log.purge.upto.snapshot.index=true grpc.server.host=127.0.0.1""".split("\\s+")) {
        properties.set("raft." + setting.split("=")[0], setting.split("=")[1]);
    }
    properties.set("raft.server.storage.dir", home.resolve("raft").toString());
    GrpcConfigKeys.Server.setPort(properties, port + self);
    var parameters = new Parameters();
    GrpcConfigKeys.TLS.setConf(parameters, new GrpcTlsConfig(home.resolve(TlsFiles.KEY).toFile(),
            home.resolve(TlsFiles.CERTIFICATE).toFile(), home.resolve(TlsFiles.AUTHORITY).toFile(), true));
    var server = RaftServer.newBuilder().setServerId(RaftPeerId.valueOf(NODES.get(self)))
            .setProperties(properties).setParameters(parameters)
            .setStateMachineRegistry(_ -> new BaseStateMachine() {
                public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
                    transaction.getLogEntry().getStateMachineLogEntry().getLogData().toByteArray();
                    updateLastAppliedTermIndex(transaction.getLogEntry().getTerm(), transaction.getLogEntry().getIndex());
                    return CompletableFuture.completedFuture(Message.EMPTY);
                }
                public long takeSnapshot() { return getLastAppliedTermIndex().getIndex(); }
            }).build();
    server.start();
    var members = IntStream.range(0, 3)
            .mapToObj(i -> RaftPeer.newBuilder().setId(NODES.get(i)).setAddress("127.0.0.1:" + (port + i)).build()).toList();
    var client = ClientId.randomId();
    var calls = new AtomicLong();
    List<Group> groups = new ArrayList<>();
    for (int i = 0; i < GROUPS; i++) {
        var id = RaftGroupId.valueOf(new UUID(1, i));
        server.groupManagement(GroupManagementRequest.newAdd(client, server.getId(), 0, RaftGroup.valueOf(id, members), true));
        var division = server.getDivision(id);
        groups.add(new Group(() -> division.getInfo().isLeaderReady(), entry -> {
            try {
                return server.submitClientRequestAsync(RaftClientRequest.newBuilder().setClientId(client)
                        .setServerId(server.getId()).setGroupId(id).setCallId(calls.incrementAndGet())
                        .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                        .setType(RaftClientRequest.writeRequestType()).build())
                        .thenAccept(reply -> { if (!reply.isSuccess()) throw new IllegalStateException(); });
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
        }));
    }
    return groups;
}

/** Without the compilers, which are still busy after the warm-up and would swamp a ten-second window. */
long cpuMillis() throws IOException {
    long millis = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    for (File thread : new File("/proc/self/task").listFiles()) {
        try {
            if (Files.readString(thread.toPath().resolve("comm")).contains("CompilerThre")) {
                millis -= Long.parseLong(Files.readString(thread.toPath().resolve("schedstat")).split(" ")[0]) / 1_000_000;
            }
        } catch (IOException ended) {
            continue;
        }
    }
    return millis;
}

void sleepUntil(long millis) throws InterruptedException {
    Thread.sleep(Math.max(0, millis - System.currentTimeMillis()));
}
