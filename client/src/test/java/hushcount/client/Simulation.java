package hushcount.client;

import hushcount.rpc.RpcException;
import hushcount.rpc.RpcException.Kind;
import hushcount.wire.Envelope;
import hushcount.wire.Ingest;
import hushcount.wire.Payload;
import hushcount.wire.RouteTable;
import hushcount.wire.RouteTable.Node;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** A dispatcher and {@link FakeLedgers} on a seeded network with a clock of its own. */
final class Simulation implements Transport {
    static final int FIRST_MINUTE = 29_000_000;

    private static final int DOOR_MILLIS = 400;

    final SplittableRandom random;
    final List<Node> nodes;
    final FakeLedgers ledgers;
    final Dispatcher dispatcher;
    final Set<Node> killed = new HashSet<>();
    final Set<Node> paused = new HashSet<>();
    /** Nodes that the producer cannot reach, though the others can. */
    final Set<Node> cutFromProducer = new HashSet<>();
    /** Pairs of nodes that cannot reach each other. */
    final Set<Set<Node>> cutLinks = new HashSet<>();
    /** One for each envelope with letters. */
    final List<Node> doors = new ArrayList<>();

    ToIntFunction<Ingest.Part> latencyMillis = _ -> 20;
    double lostAnswers;
    int requests;
    int steps;
    int eventsOnTheWire;
    long heldBytes;
    long now;

    private final TreeMap<Long, List<Runnable>> agenda = new TreeMap<>();
    private final Queue<Runnable> inbox = new ArrayDeque<>();
    private final BlockPool blocks = new BlockPool(FakeLedgers.HASHER);
    private final Map<Long, Map<Integer, CompletableFuture<byte[]>>> untold = new HashMap<>();
    private long nextStepMillis;
    private int eventsMade;

    Simulation(long seed, int nodeCount, int shardCount, Duration deadline) {
        this(seed, nodeCount, shardCount, deadline, null);
    }

    Simulation(long seed, int nodeCount, int shardCount, Duration deadline, Duration stuckAfter) {
        random = new SplittableRandom(seed);
        nodes = IntStream.range(0, nodeCount)
                .mapToObj(i -> new Node("n" + i, "simulated", i))
                .toList();
        ledgers = new FakeLedgers(nodes, shardCount);
        dispatcher = new Dispatcher(
                this, ledgers.route(), new Limits(1, deadline, stuckAfter), seed, inbox::add, () -> now, () -> now);
    }

    void formCells(int size) {
        ledgers.formCells(size);
        dispatcher.offer(ledgers.route());
    }

    /** The nth event made has the minute {@code FIRST_MINUTE + n}, so a verdict shows which event it was for. */
    Submission send(int events) {
        EventBuffer buffer = buffer(false, "track", "region");
        for (int i = 0; i < events; i++, eventsMade++) {
            buffer.set(EventBuffer.EVENT_ID, "e" + eventsMade).set(EventBuffer.USER, "u" + random.nextInt(500));
            buffer.set(2, "t").set(3, "US").add((FIRST_MINUTE + eventsMade) * 60_000L);
        }
        return send(buffer);
    }

    EventBuffer buffer(boolean followsRoute, String... fields) {
        return new EventBuffer(dispatcher.shards(), blocks, List.of(fields), followsRoute, 0);
    }

    Submission send(EventBuffer buffer) {
        EventBuffer.Contents contents = buffer.contents();
        buffer.markSent();
        int charge = (int) Submission.memoryBytes(contents);
        heldBytes += charge;
        Submission submission = new Submission(contents, now, charge, freed -> heldBytes -= freed);
        inbox.add(() -> dispatcher.accept(submission, contents));
        return submission;
    }

    void after(long millis, Runnable task) {
        agenda.computeIfAbsent(now + Math.max(1, millis), _ -> new ArrayList<>())
                .add(task);
    }

    void run(long millis) {
        for (long end = now + millis; now < end; now++) {
            while (!agenda.isEmpty() && agenda.firstKey() <= now) {
                agenda.pollFirstEntry().getValue().forEach(Runnable::run);
            }
            if (dispatcher.isIdle() ? !inbox.isEmpty() || now % 1000 == 0 : now >= nextStepMillis) {
                while (!inbox.isEmpty()) {
                    inbox.remove().run();
                }
                dispatcher.step();
                steps++;
                nextStepMillis = now + (dispatcher.isIdle() ? 0 : dispatcher.nextSleepMillis());
            }
        }
    }

    /** Runs until the submission is done, and returns how long it took. */
    long await(Submission submission) {
        while (!submission.result.isDone()) {
            if (now - submission.sentMillis > 120_000) {
                throw new AssertionError("no verdict after two minutes");
            }
            run(1);
        }
        return now - submission.sentMillis;
    }

    @Override
    public CompletableFuture<byte[]> ingest(Node node, Payload pieces, Duration timeout) {
        requests++;
        return cutFromProducer.contains(node) ? silence(timeout) : carry(node, pieces.toByteArray(), timeout);
    }

    private CompletableFuture<byte[]> silence(Duration timeout) {
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        after(timeout.toMillis(), () -> answer.completeExceptionally(new RpcException(Kind.TIMEOUT, "timed out")));
        return answer;
    }

    @Override
    public CompletableFuture<byte[]> relay(Node door, Payload bytes, Duration timeout) {
        Envelope envelope = Envelope.decode(bytes.toByteArray());
        if (!envelope.letters().isEmpty()) {
            doors.add(door);
        }
        CompletableFuture<byte[]> answer = silence(timeout);
        if (killed.contains(door)) {
            answer.completeExceptionally(new RpcException(Kind.UNREACHABLE, "refused"));
        } else if (!cutFromProducer.contains(door)) {
            open(door, envelope, answer);
        }
        return answer;
    }

    private void open(Node door, Envelope envelope, CompletableFuture<byte[]> answer) {
        if (paused.contains(door)) {
            after(100, () -> open(door, envelope, answer));
            return;
        }
        long ticket = envelope.ticket() == 0 ? untold.size() + 1 : envelope.ticket();
        Map<Integer, CompletableFuture<byte[]>> letters = untold.computeIfAbsent(ticket, _ -> new TreeMap<>());
        for (Envelope.Letter letter : envelope.letters()) {
            Node node = nodes.get(Integer.parseInt(letter.node().substring(1)));
            Duration timeout = Duration.ofMillis(letter.timeoutMillis());
            boolean cut = !node.equals(door) && cutLinks.contains(Set.of(door, node));
            letters.put(
                    letters.size(),
                    cut ? silence(timeout) : carry(node, letter.request().toByteArray(), timeout));
        }
        CompletableFuture<Void> due = CompletableFuture.allOf(letters.values().toArray(CompletableFuture<?>[]::new));
        after(DOOR_MILLIS, () -> due.complete(null));
        var _ = due.whenComplete((_, _) -> {
            List<Envelope.Reply> replies = letters.entrySet().stream()
                    .filter(letter -> letter.getValue().isDone())
                    .map(letter -> letter.getValue()
                            .handle((body, failure) -> new Envelope.Reply(
                                    letter.getKey(), failure == null, failure == null ? body : new byte[0]))
                            .join())
                    .toList();
            replies.forEach(reply -> letters.remove(reply.letter()));
            answer.complete(new Envelope.Answer(letters.isEmpty() ? 0 : ticket, replies).encode());
        });
    }

    private CompletableFuture<byte[]> carry(Node node, byte[] request, Duration timeout) {
        int latency = 1;
        for (Ingest.Part part : Ingest.decodeRequest(request)) {
            eventsOnTheWire += part.batch().count();
            latency = Math.max(latency, part.batch().count() == 0 ? 1 : latencyMillis.applyAsInt(part));
        }
        if (killed.contains(node)) {
            return CompletableFuture.failedFuture(new RpcException(Kind.UNREACHABLE, "refused"));
        }
        CompletableFuture<byte[]> answer = silence(timeout);
        after(latency, () -> deliver(node, request, answer));
        return answer;
    }

    private void deliver(Node node, byte[] request, CompletableFuture<byte[]> answer) {
        if (paused.contains(node)) {
            after(100, () -> deliver(node, request, answer));
            return;
        }
        byte[] bytes = ledgers.answer(node, request);
        if (killed.contains(node) || random.nextDouble() < lostAnswers) {
            answer.completeExceptionally(new RpcException(Kind.UNREACHABLE, "reset"));
        } else {
            answer.complete(bytes);
        }
    }

    @Override
    public CompletableFuture<RouteTable> fetchRoute() {
        CompletableFuture<RouteTable> route = new CompletableFuture<>();
        after(5, () -> route.complete(RouteTable.decode(ledgers.route().encode())));
        return route;
    }
}
