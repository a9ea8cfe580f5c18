package hushcount.cli.setup;

import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.rpc.RpcConnection;
import hushcount.rpc.RpcException;
import hushcount.server.control.link.RosterKeeper;
import hushcount.server.control.orders.Joins;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.placement.Placements;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.PeerNetwork;
import hushcount.server.store.Directories;
import hushcount.server.tls.TlsFiles;
import hushcount.server.view.Roster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out which member a node with an empty folder is, and has the cluster add one if none has its address. */
final class Applicant implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Applicant.class);
    private static final Duration FOR_ANSWER = Duration.ofSeconds(5);
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);
    private static final int ASKED_AT_ONCE = 5;

    private final JoinSecret secret;
    private final NodeAddress address;
    private final Path scratch;
    private final SSLContext tls;
    private final Map<NodeAddress, RpcConnection> connections = new HashMap<>();
    private volatile Roster roster;
    private @Nullable PeerNetwork listener;
    private String obstacle = "";

    Applicant(JoinSecret secret, NodeAddress address, Path scratch) throws IOException {
        this.secret = secret;
        this.address = address;
        this.scratch = scratch;
        secret.authority().issue(scratch, Joins.APPLICANT, List.of(address.host()));
        tls = TlsFiles.load(scratch);
        roster = Placements.firstRoster(secret.genesis());
    }

    /**
     * Waits until the secret is replaced, and is then empty. One of the first nodes does not wait, since the cluster may need it to begin. It has no
     * founding permit, so a cluster that such nodes form takes no events until the operator has spoken.
     */
    Optional<NodeConfig> join(String listenOn, BooleanSupplier isSecretCurrent) throws IOException {
        do {
            Optional<NodeAddress> self =
                    newestRoster().nodeAt(address.host(), address.port()).or(this::apply);
            if (self.isPresent()) {
                return Optional.of(new NodeConfig(self.get(), roster.nodes(), secret.plainHttp(), secret.genesis()));
            }
            listenForOffers(listenOn);
            Deadline.sleep(BETWEEN_TRIES);
        } while (isSecretCurrent.getAsBoolean());
        return Optional.empty();
    }

    /** All the nodes that the secret names may be gone. If this address is a member's, the controller calls it. */
    private void listenForOffers(String host) throws IOException {
        InetSocketAddress own = new InetSocketAddress(host, address.peerPort());
        if (listener == null && !own.isUnresolved()) {
            listener = new PeerNetwork(Joins.APPLICANT, own, tls);
            RosterKeeper.takeOffers(listener, this::consider);
        }
    }

    synchronized void consider(Roster offered) {
        if (offered.version() > roster.version()) {
            roster = offered;
        }
    }

    @Override
    public void close() throws IOException {
        connections.values().forEach(RpcConnection::close);
        Optional.ofNullable(listener).ifPresent(PeerNetwork::close);
        Directories.deleteTree(scratch);
    }

    /** Asks some nodes of the newest roster so far, and some others that the secret names. */
    Roster newestRoster() {
        Roster known = roster;
        Stream<NodeAddress> asked =
                Stream.concat(someOf(known.nodes().stream()), someOf(secret.membersUnknownTo(known)));
        for (byte[] answer : ask(asked, PeerMethod.ROSTER, known.version(), _ -> {})) {
            if (answer.length > 0) {
                consider(Json.read(answer, Roster.class));
            }
        }
        return roster;
    }

    private static Stream<NodeAddress> someOf(Stream<NodeAddress> nodes) {
        List<NodeAddress> shuffled = nodes.collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(shuffled);
        return shuffled.stream().limit(ASKED_AT_ONCE);
    }

    /** Only the controller's leader answers. */
    private Optional<NodeAddress> apply() {
        Stream<NodeAddress> controller =
                roster.controller().holders().stream().flatMap(node -> roster.node(node).stream());
        Joins.Request request = new Joins.Request(address.host(), address.port(), address.zone());
        List<String> failures = new ArrayList<>();
        for (byte[] answer : ask(controller, PeerMethod.JOIN, request, failures::add)) {
            Protocol.Outcome outcome = Json.read(answer, Protocol.Outcome.class);
            if (outcome.status() == 200) {
                return Optional.of(Json.MAPPER.treeToValue(outcome.body(), NodeAddress.class));
            }
            failures.clear();
            failures.add(outcome.body().asString());
        }
        String reason = String.join("; ", failures);
        if (!reason.equals(obstacle)) {
            obstacle = reason;
            LOG.warn(
                    "Waiting to join the cluster. If all the nodes that its join secret names have left, it needs a newer file. {}",
                    reason);
        }
        return Optional.empty();
    }

    private List<byte[]> ask(Stream<NodeAddress> nodes, int method, Object request, Consumer<String> onFailure) {
        List<CompletableFuture<byte[]>> calls = nodes.map(
                        node -> connectionTo(node).call(method, Json.write(request), FOR_ANSWER))
                .toList();
        List<byte[]> answers = new ArrayList<>();
        for (CompletableFuture<byte[]> call : calls) {
            try {
                answers.add(call.join());
            } catch (CompletionException e) {
                if (RpcException.is(RpcException.Kind.UNAUTHORIZED, e)) {
                    throw new Failure(
                            "the cluster has retired this join secret. Give the node the newest admin/join-secret.json.");
                }
                onFailure.accept(RpcException.describe(e));
            }
        }
        return answers;
    }

    private RpcConnection connectionTo(NodeAddress node) {
        return connections.computeIfAbsent(
                node, _ -> new RpcConnection(InetSocketAddress.createUnresolved(node.host(), node.peerPort()), tls));
    }
}
