package hushcount.cli.admin;

import java.util.Comparator;
import hushcount.server.control.orders.SurvivorCheck;
import hushcount.server.raft.LogEnd;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.formats.Json;
import hushcount.rpc.RpcConnection;
import hushcount.rpc.RpcException;
import hushcount.server.admin.Status;
import hushcount.server.control.link.RosterKeeper;
import hushcount.server.control.orders.DeadNodes;
import hushcount.server.control.orders.OfflineOrders;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.peer.PeerMethod;
import hushcount.server.settings.Durations;
import hushcount.server.tls.TlsFiles;
import hushcount.server.view.Roster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import javax.net.ssl.SSLContext;

/** Speaks to every node without the controller, under one node's certificate: it asks who is left, and repeats the operator's word. */
final class DeclareDead implements AutoCloseable {
    private static final Duration FOR_ANSWER = Duration.ofSeconds(3);
    /** A process's first handshakes can be slow. Connections to dead nodes fail long before this. */
    private static final Duration FOR_FIRST_ANSWER = Duration.ofSeconds(30);

    private static final Duration PAUSE = Duration.ofMillis(500);

    private final OfflineOrders audit;
    private final String self;
    private final Roster roster;
    private final SSLContext tls;
    private final Map<String, RpcConnection> nodes = new LinkedHashMap<>();
    private final Set<String> rejecting = new ConcurrentSkipListSet<>();

    DeclareDead(NodeDirectory folder) throws IOException {
        NodeConfig config = ClusterDirectory.readConfig(folder.config());
        audit = new OfflineOrders(folder);
        self = config.self().id();
        roster = RosterKeeper.load(config, folder.roster());
        tls = TlsFiles.load(folder.tls());
        connectTo(roster);
    }

    private void connectTo(Roster known) {
        for (NodeAddress node : known.nodes()) {
            nodes.computeIfAbsent(
                    node.id(),
                    _ -> new RpcConnection(InetSocketAddress.createUnresolved(node.host(), node.peerPort()), tls));
        }
    }

    /**
     * Who answers.
     *
     * @param silent the other nodes that do not
     * @param controllerHasMajority counting this node, even if it is stopped
     * @param rejecting the nodes that run, but cannot be asked under this folder's certificate
     */
    record RollCall(
            boolean controllerLeads,
            boolean selfRuns,
            List<String> silent,
            boolean controllerHasMajority,
            List<String> rejecting) {}

    RollCall callRoll() {
        Set<String> running = ask(nodes.keySet(), PeerMethod.ROSTER, roster.version(), FOR_FIRST_ANSWER)
                .keySet();
        List<String> silent = nodes.keySet().stream()
                .filter(node -> !running.contains(node) && !node.equals(self))
                .toList();
        List<String> controller = roster.controller().members();
        return new RollCall(
                status(running).isPresent(),
                running.contains(self),
                silent,
                2 * controller.stream().filter(silent::contains).count() < controller.size(),
                List.copyOf(rejecting));
    }

    /** Fails unless the controller has no leader, and no running node's copy of it reaches further than this stopped node's. */
    void requireFullestSurvivor(LogEnd own) {
        if (callRoll().controllerLeads()) {
            throw new Failure("the controller has a leader, so it is not lost. Start this node again.");
        }
        // A node that is behind may not know of members that have joined since.
        ask(nodes.keySet(), PeerMethod.ROSTER, roster.version()).values().stream()
                .filter(newer -> newer.length > 0)
                .forEach(newer -> connectTo(Json.read(newer, Roster.class)));
        Set<String> running = new TreeSet<>(
                ask(nodes.keySet(), PeerMethod.ROSTER, roster.version()).keySet());
        running.addAll(rejecting);
        Map<String, byte[]> reports =
                ask(running, PeerMethod.TESTIFY, SurvivorCheck.Question.ABOUT_THE_CONTROLLER, FOR_FIRST_ANSWER);
        running.removeAll(reports.keySet());
        if (!running.isEmpty()) {
            throw new Failure("these nodes run, but did not say how much of the controller they hold: "
                    + String.join(", ", running) + ". Nothing was changed. Try again, or stop them.");
        }
        reports.values().stream()
                .map(report -> Json.read(report, SurvivorCheck.CopyReport.class))
                .max(Comparator.comparing(SurvivorCheck.CopyReport::end))
                .filter(fullest -> fullest.end().compareTo(own) > 0)
                .ifPresent(fullest -> {
                    throw new Failure(
                            "%s holds more of the controller than %s does, so nothing was changed. Start %2$s again, stop %1$s, and give the order there."
                                    .formatted(fullest.node(), self));
                });
    }

    void run(List<String> dead, boolean moved, Duration patience) throws IOException {
        for (String node : dead) {
            if (!nodes.containsKey(node)) {
                throw new Failure("there is no node " + node + "; the nodes are " + String.join(", ", nodes.keySet()));
            }
        }
        List<String> others =
                nodes.keySet().stream().filter(node -> !dead.contains(node)).toList();
        Deadline deadline = Deadline.after(patience);
        for (boolean first = true; ; first = false) {
            Set<String> alive =
                    new TreeSet<>(ask(dead, PeerMethod.ROSTER, roster.version(), first ? FOR_FIRST_ANSWER : FOR_ANSWER)
                            .keySet());
            // A node that turns this folder's certificate away runs too.
            dead.stream().filter(rejecting::contains).forEach(alive::add);
            if (!alive.isEmpty()) {
                throw new Failure(String.join(", ", alive) + " answers, and so is not dead");
            }
            if (first) {
                audit.note(Instant.now(), self, "declare-dead " + String.join(",", dead) + (moved ? " --moved" : ""));
            }
            Set<String> told = ask(others, PeerMethod.DECLARE_DEAD, new DeadNodes(dead, moved))
                    .keySet();
            if (told.isEmpty()) {
                throw new Failure("no other node answers: start them first, on their own disks");
            }
            Optional<Status> status = status(told);
            if (status.filter(now -> now.leaderlessShards() == 0).isPresent()) {
                return;
            }
            if (deadline.passed()) {
                List<String> silent =
                        others.stream().filter(node -> !told.contains(node)).toList();
                throw new Failure("after " + Durations.format(patience) + ", " + remedy(status.isPresent(), silent));
            }
            Deadline.sleep(PAUSE);
        }
    }

    @Override
    public void close() {
        nodes.values().forEach(RpcConnection::close);
    }

    static String remedy(boolean controllerLeads, List<String> silent) {
        if (!silent.isEmpty()) {
            return String.join(", ", silent) + " did not answer either: start it, or name it too";
        }
        String tooFew = "a majority must be left, so both of two, and damaged copies and copied folders do not count. ";
        return controllerLeads
                ? "some ledger shards have no leader. Of a shard's copies " + tooFew
                        + "'hushcount status' names the shards. Bring the dead node back, or see --moved and 'hushcount admin declare-lost --help'"
                : "the controller has no leader. Of its copies " + tooFew
                        + "'hushcount status --url NODE' says what each waits for. Bring the dead node back, or see --moved and 'hushcount admin declare-controller-lost --help'";
    }

    /** Only the controller's leader answers. */
    private Optional<Status> status(Set<String> running) {
        List<String> asked =
                roster.controller().holders().stream().filter(running::contains).toList();
        return ask(asked, PeerMethod.STATUS, "").values().stream()
                .findFirst()
                .map(answer -> Json.read(answer, Status.class));
    }

    private Map<String, byte[]> ask(Collection<String> asked, int method, Object request) {
        return ask(asked, method, request, FOR_ANSWER);
    }

    /** The answers that came. */
    private Map<String, byte[]> ask(Collection<String> asked, int method, Object request, Duration timeout) {
        Map<String, CompletableFuture<Optional<byte[]>>> calls = new LinkedHashMap<>();
        nodes.forEach((node, connection) -> {
            if (asked.contains(node)) {
                calls.put(
                        node,
                        connection.call(method, Json.write(request), timeout).handle((answer, failure) -> {
                            if (failure != null && RpcException.isRejection(failure)) {
                                rejecting.add(node);
                            }
                            return Optional.ofNullable(answer);
                        }));
            }
        });
        Map<String, byte[]> answers = new LinkedHashMap<>();
        calls.forEach((node, call) -> call.join().ifPresent(answer -> answers.put(node, answer)));
        return answers;
    }
}
