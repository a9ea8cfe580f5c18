package hushcount.bench.client;

import hushcount.bench.Figures;
import hushcount.bench.Processes;
import hushcount.client.EventBuffer;
import hushcount.client.HushcountClient;
import hushcount.generator.Event;
import hushcount.generator.EventText;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Quirks;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import hushcount.rpc.RpcConnection;
import hushcount.rpc.TrustedCertificates;
import hushcount.server.store.Directories;
import hushcount.server.tls.Certificates;
import hushcount.server.tls.TlsFiles;
import hushcount.wire.Verdict;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Each figure is the second of two equal runs, and counts the CPU time of the whole process. */
@Command(name = "client", description = "The CPU that the Java client and the RPC layer use, over TLS.")
public final class ClientBenchmark implements Callable<Integer> {
    private static final int DISTINCT_EVENTS = 1 << 16;
    private static final int BUFFERS_PER_SECOND = 500;
    private static final int IDLE_CONNECTIONS = 500;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Option(names = "--nodes", description = "Stand-in nodes, with three shards each.")
    private int nodes = 3;

    @Option(names = "--rate", description = "Events a second.")
    private int rate = 1_500_000;

    @Option(names = "--seconds", description = "The length of a run of events.")
    private int seconds = 10;

    private final Figures figures = new Figures();
    private final byte[] texts = new byte[DISTINCT_EVENTS * EventText.LENGTH];

    @Override
    public Integer call() throws Exception {
        spellEvents();
        Path dir = Files.createTempDirectory("hushcount-client-bench");
        Certificates.create("bench").issue(dir, "n1", List.of(StandInNodes.HOST));
        Process standIn = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        StandInNodes.class.getName(),
                        dir.toString(),
                        Integer.toString(nodes))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (Scanner ports = new Scanner(standIn.inputReader())) {
            Path authority = dir.resolve(TlsFiles.AUTHORITY);
            String url = "https://" + StandInNodes.HOST + ":" + ports.nextInt();
            try (HushcountClient client = HushcountClient.builder()
                    .url(url)
                    .token("any")
                    .trust(authority)
                    .connect()) {
                sendEvents(client);
                sendEvents(client);
            }
            measureRpc(
                    InetSocketAddress.createUnresolved(StandInNodes.HOST, ports.nextInt()),
                    TrustedCertificates.context(authority),
                    standIn.toHandle());
        } finally {
            standIn.destroy();
            Directories.deleteTree(dir);
        }
        figures.print();
        return 0;
    }

    /** Spelled ahead, so that the generator's time is left out. */
    private void spellEvents() {
        Model model = new Model(Shape.REALISTIC, 1);
        Traffic traffic = new Traffic(model, Pace.steady(1_500_000, Duration.ofMinutes(5)), Quirks.NONE, 0);
        EventText text = new EventText(model);
        Event event = new Event();
        for (int index = 0; index < DISTINCT_EVENTS; index++) {
            traffic.read(index, event);
            System.arraycopy(text.spell(event), 0, texts, index * EventText.LENGTH, EventText.LENGTH);
        }
    }

    private void sendEvents(HushcountClient client) throws InterruptedException {
        int perBuffer = Math.max(1, rate / BUFFERS_PER_SECOND);
        long total = (long) rate * seconds / perBuffer * perBuffer;
        LongAdder counted = new LongAdder();
        Histogram waits = new ConcurrentHistogram(2);
        long cpuBefore = cpuNanos(ProcessHandle.current());
        long start = System.nanoTime();
        for (long sent = 0; sent < total; sent += perBuffer) {
            long due = start + (long) (sent * 1e9 / rate);
            LockSupport.parkNanos(due - System.nanoTime());
            var _ = client.send(fill(client.newBuffer(perBuffer), sent, perBuffer))
                    .thenAccept(verdicts -> {
                        counted.add(verdicts.count(Verdict.COUNTED));
                        waits.recordValue(Math.max(0, System.nanoTime() - due));
                    });
        }
        client.flush();
        if (counted.sum() != total) {
            throw new IllegalStateException(counted + " of " + total + " events were counted");
        }
        figures.put("events_per_s", total * 1e9 / (System.nanoTime() - start))
                .put("cpu_ns_per_event", (double) (cpuNanos(ProcessHandle.current()) - cpuBefore) / total)
                .put("verdict_p50_ms", waits.getValueAtPercentile(50) / 1e6)
                .put("verdict_p99_ms", waits.getValueAtPercentile(99) / 1e6);
    }

    private EventBuffer fill(EventBuffer buffer, long first, int count) {
        int track = buffer.column("track");
        int region = buffer.column("region");
        long now = System.currentTimeMillis();
        for (long index = first; index < first + count; index++) {
            int at = (int) (index % DISTINCT_EVENTS) * EventText.LENGTH;
            buffer.set(EventBuffer.EVENT_ID, texts, at + EventText.ID_OFFSET, EventText.UUID_LENGTH)
                    .set(EventBuffer.USER, texts, at + EventText.USER_OFFSET, EventText.UUID_LENGTH)
                    .set(track, texts, at + EventText.TRACK_OFFSET, EventText.TRACK_LENGTH)
                    .set(region, texts, at + EventText.REGION_OFFSET, EventText.REGION_LENGTH)
                    .add(now - (texts[at] << 4));
        }
        return buffer;
    }

    private void measureRpc(InetSocketAddress address, SSLContext tls, ProcessHandle server) {
        try (RpcConnection connection = new RpcConnection(address, tls, "any")) {
            for (int run = 0; run < 2; run++) {
                figures.put("small_call_us", call(connection, server, 100, 30_000, 1e3));
                figures.put("bulk_ns_per_byte", call(connection, server, 1 << 20, 1_500, 1 << 20));
            }
        }
        long heapBefore = liveHeapBytes();
        List<RpcConnection> idle = new ArrayList<>();
        while (idle.size() < IDLE_CONNECTIONS) {
            idle.add(new RpcConnection(address, tls, "any"));
            idle.getLast()
                    .call(StandInNodes.DISCARD_METHOD, new byte[100_000], TIMEOUT)
                    .join();
        }
        figures.put("idle_connection_bytes", (liveHeapBytes() - heapBefore) / IDLE_CONNECTIONS);
        idle.forEach(RpcConnection::close);
    }

    /** One call at a time, so that every call pays for waking both ends. */
    private static Figures call(RpcConnection connection, ProcessHandle server, int bytes, int calls, double unit) {
        byte[] request = new byte[bytes];
        long callerBefore = cpuNanos(ProcessHandle.current());
        long serverBefore = cpuNanos(server);
        for (int i = 0; i < calls; i++) {
            connection.call(StandInNodes.DISCARD_METHOD, request, TIMEOUT).join();
        }
        return new Figures()
                .put("caller_cpu", (cpuNanos(ProcessHandle.current()) - callerBefore) / unit / calls)
                .put("server_cpu", (cpuNanos(server) - serverBefore) / unit / calls);
    }

    private static long cpuNanos(ProcessHandle process) {
        return Processes.of(process).cpu().toNanos();
    }

    private static long liveHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
