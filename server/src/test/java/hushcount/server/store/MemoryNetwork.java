package hushcount.server.store;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.rpc.RpcException;
import hushcount.rpc.RpcHandler;
import hushcount.server.peer.Peers;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Nodes in one process, with links that a test can cut. As over TCP, one lane's calls arrive in order. */
public final class MemoryNetwork {
    private final Map<Integer, Long> callsByMethod = new ConcurrentHashMap<>();
    private final Map<String, Node> nodes = new ConcurrentHashMap<>();
    private volatile BiPredicate<String, String> cut = (_, _) -> false;
    private final Environment env;
    private volatile BiPredicate<Peers.Lane, String> dropped = (_, _) -> false;
    private volatile Set<String> mute = Set.of();

    public MemoryNetwork() {
        this(Environment.SYSTEM);
    }

    public MemoryNetwork(Environment env) {
        this.env = env;
    }

    /** Replaces any earlier node of that name, which then neither sends nor receives. */
    public Peers join(String id) {
        var node = new Node(id);
        nodes.put(id, node);
        return node;
    }

    public void leave(String id) {
        nodes.remove(id);
    }

    /** Has the first node see its connection to the second break. */
    public void breakConnection(String from, String to) {
        Objects.requireNonNull(nodes.get(from)).breakListener.accept(to);
    }

    /** Silently drops what goes from the first node to the second. */
    public void cut(BiPredicate<String, String> fromTo) {
        cut = fromTo;
    }

    public void isolate(String id) {
        cut((from, to) -> from.equals(id) || to.equals(id));
    }

    public void dropLane(Peers.Lane lane) {
        dropCalls((used, _) -> used == lane);
    }

    /** As a firewall does: these calls are lost, while the called node's own still get their answers. */
    public void dropCalls(BiPredicate<Peers.Lane, String> laneTo) {
        dropped = laneTo;
    }

    /** These nodes' own calls are lost, while they still answer. */
    public void dropCallsFrom(String... ids) {
        mute = Set.of(ids);
    }

    public long callsOf(int method) {
        return callsByMethod.getOrDefault(method, 0L);
    }

    public void heal() {
        dropCallsFrom();
        dropCalls((_, _) -> false);
        cut((_, _) -> false);
    }

    private final class Node implements Peers {
        private final String id;
        private final Map<Integer, RpcHandler> handlers = new ConcurrentHashMap<>();
        private final Map<String, Executor> lanes = new ConcurrentHashMap<>();
        private volatile Consumer<String> breakListener = _ -> {};

        Node(String id) {
            this.id = id;
        }

        @Override
        public String self() {
            return id;
        }

        @Override
        public CompletableFuture<byte[]> call(Lane lane, String to, int method, byte[] request, Duration timeout) {
            callsByMethod.merge(method, 1L, Long::sum);
            Node target = nodes.get(to);
            RpcHandler handler = target == null ? null : target.handlers.get(method);
            if (handler == null) {
                return CompletableFuture.failedFuture(new RpcException(RpcException.Kind.UNREACHABLE, to + " is down"));
            }
            var answer = new CompletableFuture<byte[]>();
            if (!dropped.test(lane, to) && !mute.contains(id) && reaches(target)) {
                Executor inOrder = lanes.computeIfAbsent(lane + to, _ -> env.pool("lane", Urgency.BULK, 1));
                var _ = CompletableFuture.completedFuture(request)
                        .thenComposeAsync(handler::handle, inOrder)
                        .whenComplete((reply, failure) -> {
                            if (target.reaches(this)) {
                                finish(answer, reply, failure);
                            }
                        });
            }
            return env.within(timeout, answer);
        }

        @Override
        public void register(int method, RpcHandler handler) {
            handlers.put(method, handler);
        }

        @Override
        public void whenBroken(Consumer<String> listener) {
            breakListener = listener;
        }

        private boolean reaches(Node other) {
            return equals(nodes.get(id)) && !cut.test(id, other.id);
        }

        private static void finish(CompletableFuture<byte[]> answer, byte[] reply, Throwable failure) {
            if (failure == null) {
                answer.complete(reply);
            } else {
                answer.completeExceptionally(
                        new RpcException(RpcException.Kind.REMOTE, RpcException.describe(failure)));
            }
        }
    }
}
