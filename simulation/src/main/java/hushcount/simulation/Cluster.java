package hushcount.simulation;

import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.ControllerClient;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Status;
import hushcount.server.admin.Ticket;
import hushcount.server.control.orders.DeadNodes;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.peer.PeerMethod;
import hushcount.server.settings.SettingsToml;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The nodes of a run, and its operator's dealings with them. */
final class Cluster {
    /** For an order to be carried out, or for the cluster to settle. A node is given up after one of these minutes. */
    static final Duration PATIENCE = Duration.ofMinutes(5);

    static final Token OPERATOR = Token.of("operator", Role.OPERATOR, "operator");

    final Genesis genesis;

    /** Those that belong to the cluster now. */
    final List<SimulatedNode> nodes = new ArrayList<>();

    final List<SimulatedNode> everyNode = new ArrayList<>();

    private final World world;
    private final Consumer<View> watcher;

    Cluster(World world, Consumer<View> watcher) {
        this.world = world;
        this.watcher = watcher;
        Scenario scenario = world.scenario;
        Supplier<Genesis.HashKey> keys = () -> new Genesis.HashKey(world.random.nextLong(), world.random.nextLong());
        genesis = new Genesis(
                "simulated",
                keys.get(),
                keys.get(),
                keys.get(),
                scenario.counterShards(),
                IntStream.range(0, scenario.nodes()).mapToObj(this::address).toList(),
                SettingsToml.parse(scenario.settings()),
                List.of(Token.of("producer", Role.INGEST, SimulatedNode.PRODUCER_TOKEN), OPERATOR),
                scenario.testClock() ? scenario.start().toEpochMilli() : null);
        genesis.nodes().forEach(address -> nodes.add(create(address, genesis.nodes())));
    }

    SimulatedNode any() {
        return world.pick(nodes);
    }

    SimulatedNode named(String id) {
        return everyNode.stream()
                .filter(node -> node.id().equals(id))
                .findFirst()
                .orElseThrow();
    }

    static List<String> ids(Collection<SimulatedNode> some) {
        return some.stream().map(SimulatedNode::id).toList();
    }

    Optional<Status> status() {
        return any().tryAsk(api -> api.services().link.status().get());
    }

    /** Asks one node after another until one has the present view. */
    View freshView() throws InterruptedException {
        return insist("a fresh view", () -> any().ask(api -> api.releases().freshView()));
    }

    JsonNode order(AdminRequest request) throws InterruptedException {
        return insist(request.toString(), () -> orderOnce(request));
    }

    /** Throws {@link Refusal}. */
    JsonNode orderOnce(AdminRequest request) {
        return any().ask(api -> give(api.services().link, request).get());
    }

    static CompletableFuture<JsonNode> give(ControllerClient controller, AdminRequest request) {
        return request.subject().isEmpty()
                ? controller.admin("operator", request, null)
                : controller.freshView().thenCompose(view -> controller.admin("operator", request, Ticket.at(view, 0)));
    }

    /** Tries again after each refusal. If they do not end, the run does. */
    <T> T insist(String what, Supplier<T> attempt) throws InterruptedException {
        long deadlineNanos = world.scheduler.nowNanos() + PATIENCE.toNanos();
        while (true) {
            try {
                return attempt.get();
            } catch (Refusal refusal) {
                if (world.scheduler.nowNanos() > deadlineNanos) {
                    throw new Stuck(what + ": " + refusal.getMessage());
                }
                world.sleep(Duration.ofMillis(500));
            }
        }
    }

    /** Waits until every copy is in its place and whole, so that any one may be lost. */
    void settle() throws InterruptedException {
        insist("the cluster does not settle", () -> {
            Status status = any().ask(api -> api.services().link.status().get());
            if (!status.settled()
                    || status.problems().stream().anyMatch(problem -> !problem.startsWith(Status.DAY_IS_ABANDONED))
                    || status.nodes().size() != nodes.size()) {
                throw new Refusal(503, status.toString());
            }
            return status;
        });
    }

    /** As the command does, until every group has a leader. */
    void declareDead(SimulatedNode dead) throws InterruptedException {
        insist("going on without " + dead.id(), () -> {
            nodes.forEach(node -> node.tell(PeerMethod.DECLARE_DEAD, new DeadNodes(List.of(dead.id()), false)));
            return status().filter(status -> status.leaderlessShards() == 0)
                    .orElseThrow(() -> new Refusal(503, "some group has no leader"));
        });
    }

    void addNode() throws InterruptedException {
        NodeAddress address = address(everyNode.size());
        SimulatedNode node =
                create(address, nodes.stream().map(old -> old.config.self()).toList());
        order(new AdminRequest.AddNode(address));
        node.start();
        nodes.add(node);
    }

    /** Returns as soon as some copy is on its way, or else once it is plain that none will be. */
    void awaitMove() throws InterruptedException {
        world.await(
                Duration.ofSeconds(30),
                () -> status().filter(status -> status.movingShards() > 0).isPresent());
    }

    /** Drains a node, which may be dead, and switches it off. */
    void remove(SimulatedNode node) throws InterruptedException {
        nodes.remove(node);
        insist("the drain of " + node.id(), () -> {
            View view = any().ask(api -> api.releases().freshView());
            if (view.topology().roster().node(node.id()).isPresent()) {
                orderOnce(new AdminRequest.Drain(node.id()));
                throw new Refusal(503, status().toString());
            }
            return view;
        });
        node.kill();
    }

    private SimulatedNode create(NodeAddress address, List<NodeAddress> seeds) {
        SimulatedNode node = new SimulatedNode(world, new NodeConfig(address, seeds, false, genesis), watcher);
        everyNode.add(node);
        return node;
    }

    private NodeAddress address(int index) {
        return new NodeAddress(
                "n" + (index + 1),
                "host" + (index + 1),
                7700,
                world.scenario.fleet() == null ? "" : "z" + index % Fleet.ZONES);
    }
}
