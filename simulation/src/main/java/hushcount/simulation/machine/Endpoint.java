package hushcount.simulation.machine;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.rpc.RpcException;
import hushcount.rpc.RpcHandler;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.Peers;
import hushcount.wire.Crc;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A process's connections. As on real ones, the requests of a lane arrive in their order, handlers and answers share a
 * thread, and a call that fails may have been handled all the same.
 */
public final class Endpoint implements Peers {
    /** How long a real connection takes to notice that its other end is gone. */
    private static final long SILENCE_NANOS = Duration.ofSeconds(4).toNanos();

    private static final int LANES = Lane.values().length;

    final int machineNumber;

    private final Scheduler scheduler;
    private final Network network;
    private final SimulatedProcess process;
    private final int number;
    private final Executor thread;
    private final Map<Integer, RpcHandler.WithToken> handlers = new HashMap<>();
    private final Set<Integer> openToAnyone = new HashSet<>();
    private final Set<Call> serving = new LinkedHashSet<>();

    /** For each other endpoint and lane. */
    private long[] lastArrivalNanos = new long[0];

    private Predicate<String> isMember = _ -> true;
    private Predicate<String> isKnown = _ -> true;
    private @Nullable Executor handshakes;
    private long handshakesDoneNanos;
    private State state = State.OPEN;

    private enum State {
        OPEN,
        /** The process is gone, and its machine says so. */
        REFUSING,
        SILENT
    }

    private final class Call extends CompletableFuture<byte[]> {
        final int method;
        final Environment.Alarm alarm;

        Call(int method, Duration timeout) {
            this.method = method;
            alarm = scheduler.after(
                    timeout.toNanos(),
                    () -> thread.execute(() -> completeExceptionally(
                            new RpcException(RpcException.Kind.TIMEOUT, "no answer in " + timeout))));
        }

        Endpoint caller() {
            return Endpoint.this;
        }

        void failAfter(long nanos, RpcException.Kind kind, String why) {
            endAfter(nanos, () -> completeExceptionally(new RpcException(kind, why)));
        }

        void endAfter(long nanos, Runnable ending) {
            scheduler.after(
                    nanos,
                    () -> thread.execute(() -> {
                        alarm.cancel();
                        ending.run();
                    }));
        }
    }

    Endpoint(Scheduler scheduler, Network network, SimulatedProcess process, int number, int machineNumber) {
        this.machineNumber = machineNumber;
        this.scheduler = scheduler;
        this.network = network;
        this.process = process;
        this.number = number;
        thread = process.serialExecutor("network", Urgency.RELEASE);
    }

    /** Serves exactly these members from now on, and can call them and the others. */
    public void know(List<NodeAddress> present, List<NodeAddress> others) {
        Set<String> members = present.stream().map(NodeAddress::id).collect(Collectors.toUnmodifiableSet());
        isMember = members::contains;
        isKnown = isMember.or(id -> others.stream().anyMatch(other -> other.id().equals(id)));
    }

    /** Sent and received by its machine. */
    public long messages() {
        return process.machine().traffic.messages();
    }

    /** How many other machines its own has exchanged messages with. */
    public int peers() {
        return process.machine().traffic.peers();
    }

    /** A process that dies has its connections reset. A machine that loses power just falls silent. */
    public void close(boolean machineIsUp) {
        state = machineIsUp ? State.REFUSING : State.SILENT;
        serving.forEach(call -> refuse(call));
        serving.clear();
    }

    @Override
    public String self() {
        return process.machine().name;
    }

    @Override
    public void register(int method, RpcHandler handler) {
        registerForNamedMembers(method, (_, request) -> handler.handle(request));
    }

    @Override
    public void registerForNamedMembers(int method, RpcHandler.WithToken handler) {
        handlers.put(method, handler);
    }

    @Override
    public void registerForAnyCertificate(int method, RpcHandler handler) {
        register(method, handler);
        openToAnyone.add(method);
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        Call call = new Call(method, timeout);
        Endpoint server = network.find(node);
        if (state != State.OPEN || server == null || !(isKnown.test(node) || server.equals(this))) {
            call.failAfter(
                    process.machine().costs.message(), RpcException.Kind.UNREACHABLE, node + " is not a known node");
        } else if (network.losesCall(self(), node, method)) {
            call.failAfter(SILENCE_NANOS, RpcException.Kind.UNREACHABLE, node + " does not answer");
        } else {
            byte[] copy = request.clone();
            scheduler.after(inOrder(server, lane, send(server, method, copy)), () -> server.arrive(call, method, copy));
        }
        return call;
    }

    @SuppressWarnings("EnumOrdinal") // Only a place in this array depends on it.
    private long inOrder(Endpoint server, Lane lane, long delayNanos) {
        int link = server.number * LANES + lane.ordinal();
        if (link >= lastArrivalNanos.length) {
            lastArrivalNanos = Arrays.copyOf(lastArrivalNanos, link + link / 2 + 1);
        }
        if (lastArrivalNanos[link] == 0 && !server.equals(this) && server.state == State.OPEN) {
            lastArrivalNanos[link] = Math.max(shakeHands(), server.shakeHands());
        }
        lastArrivalNanos[link] = Math.max(lastArrivalNanos[link], scheduler.nowNanos() + delayNanos);
        return lastArrivalNanos[link] - scheduler.nowNanos();
    }

    /** Handshakes take turns on a thread of their own. Returns when this one will be done. */
    private long shakeHands() {
        Machine machine = process.machine();
        long cost = machine.costs.handshake();
        if (cost > 0) {
            handshakes = handshakes == null ? process.serialExecutor("handshakes", Urgency.BULK) : handshakes;
            handshakes.execute(() -> process.work(cost));
            handshakesDoneNanos = Math.max(handshakesDoneNanos, scheduler.nowNanos()) + (long) (cost / machine.speed);
        }
        return handshakesDoneNanos;
    }

    private void arrive(Call call, int method, byte[] request) {
        if (state != State.OPEN) {
            refuse(call);
            return;
        }
        serving.add(call);
        thread.execute(() -> {
            account(call.caller(), method, request);
            var _ = handle(call.caller(), method, request)
                    .whenComplete((answer, failure) -> answer(call, answer, failure));
        });
    }

    private CompletableFuture<byte[]> handle(Endpoint caller, int method, byte[] request) {
        RpcHandler.WithToken handler = handlers.get(method);
        if (handler == null
                || !(isMember.test(caller.self()) || openToAnyone.contains(method) || caller.equals(this))) {
            return CompletableFuture.failedFuture(
                    new IOException("method " + method + " is not served to " + caller.self()));
        }
        try {
            return handler.handle(caller.self(), request);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void answer(Call call, byte @Nullable [] answer, Throwable failure) {
        Endpoint caller = call.caller();
        if (!serving.remove(call)) {
            return;
        }
        if (network.loses(self(), caller.self())) {
            call.failAfter(SILENCE_NANOS, RpcException.Kind.UNREACHABLE, self() + " does not answer");
        } else if (answer == null) {
            call.failAfter(
                    send(caller, call.method, new byte[0]), RpcException.Kind.REMOTE, RpcException.describe(failure));
        } else {
            byte[] copy = answer.clone();
            call.endAfter(send(caller, call.method, copy), () -> {
                caller.account(this, call.method, copy);
                call.complete(copy);
            });
        }
    }

    private void refuse(Call call) {
        String caller = call.caller().self();
        boolean heard = state == State.REFUSING && !network.loses(self(), caller);
        call.failAfter(
                heard ? network.transitNanos(self(), caller, 0) : SILENCE_NANOS,
                RpcException.Kind.UNREACHABLE,
                "the connection to " + self() + " is closed");
    }

    /** Returns how long the message takes, from the moment at which the sending thread was last run. */
    private long send(Endpoint to, int method, byte[] message) {
        scheduler.record(Crc.of(message, 0, message.length));
        return account(to, method, message) + network.transitNanos(self(), to.self(), message.length);
    }

    private long account(Endpoint other, int method, byte[] message) {
        if (other.equals(this)) {
            return process.charge(0);
        }
        Machine machine = process.machine();
        machine.countMessage(other.machineNumber, method);
        return process.charge(machine.costs.message() + machine.costs.messageByte() * message.length);
    }
}
