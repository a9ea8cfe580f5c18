package hushcount.cli.setup;

import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.rpc.RpcConnection;
import hushcount.rpc.RpcException;
import hushcount.server.control.orders.Joins;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.placement.Placements;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.peer.PeerMethod;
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
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out which member a node with an empty folder is, and has the cluster add one if none has its address. */
final class Applicant implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Applicant.class);
    private static final Duration FOR_ANSWER = Duration.ofSeconds(5);
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);
    private static final int ASKED_AT_ONCE = 5;

    private final JoinSecret secret;
    private final Joins.Request address;
    private final Path scratch;
    private final SSLContext tls;
    private final Map<NodeAddress, RpcConnection> connections = new HashMap<>();
    private Roster roster;
    private String obstacle = "";

    Applicant(JoinSecret secret, Joins.Request address, Path scratch) throws IOException {
        this.secret = secret;
        this.address = address;
        this.scratch = scratch;
        secret.authority().issue(scratch, Joins.APPLICANT, List.of(address.host()));
        tls = TlsFiles.load(scratch);
        roster = Placements.firstRoster(secret.genesis());
    }

    /**
     * Waits for as long as it takes. One of the first nodes does not wait, since the cluster may need it to begin. It has no
     * founding permit, so a cluster that such nodes form takes no events until the operator has spoken.
     */
    NodeConfig join() {
        while (true) {
            findNewestRoster();
            Optional<NodeAddress> self =
                    roster.nodeAt(address.host(), address.port()).or(this::apply);
            if (self.isPresent()) {
                return new NodeConfig(self.get(), roster.nodes(), secret.plainHttp(), secret.genesis());
            }
            Deadline.sleep(BETWEEN_TRIES);
        }
    }

    @Override
    public void close() throws IOException {
        connections.values().forEach(RpcConnection::close);
        Directories.deleteTree(scratch);
    }

    private void findNewestRoster() {
        List<NodeAddress> known = Stream.concat(roster.nodes().stream(), secret.members().stream())
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(known);
        for (byte[] answer : ask(known.stream().limit(ASKED_AT_ONCE), PeerMethod.ROSTER, roster.version(), _ -> {})) {
            Roster offered = answer.length == 0 ? roster : Json.read(answer, Roster.class);
            roster = offered.version() > roster.version() ? offered : roster;
        }
    }

    /** Only the controller's leader answers. */
    private Optional<NodeAddress> apply() {
        Stream<NodeAddress> controller =
                roster.controller().holders().stream().flatMap(node -> roster.node(node).stream());
        List<String> failures = new ArrayList<>();
        for (byte[] answer : ask(controller, PeerMethod.JOIN, address, failures::add)) {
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
            LOG.warn("Waiting to join the cluster: {}", reason);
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
