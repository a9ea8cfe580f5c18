package hushcount.bench.faults;

import hushcount.bench.faults.history.Answer;
import hushcount.bench.faults.load.Nodes;
import hushcount.cli.admin.AdminCommand;
import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.identity.Role;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** The members of a local cluster, as its operator configures, adds, drains and watches them. */
final class Fleet implements AutoCloseable {
    /** A status may be older than a restart, so one good answer proves nothing. */
    private static final Duration CALM = Duration.ofSeconds(2);

    private final LocalCluster cluster;
    private final Trial trial;
    private final List<LocalNode> members;
    private final List<LocalNode> everyNode;

    Fleet(LocalCluster cluster, Trial trial) {
        this.cluster = cluster;
        this.trial = trial;
        this.members = new ArrayList<>(cluster.nodes());
        this.everyNode = new ArrayList<>(members);
    }

    List<LocalNode> members() {
        return List.copyOf(members);
    }

    Optional<LocalNode> controller() {
        return trial.nodes.status().flatMap(status -> named(status.path("controller")));
    }

    Optional<LocalNode> leaderOfMostLedgers() {
        return trial.nodes.status().stream()
                .flatMap(status -> status.required("nodes").valueStream())
                .max(Comparator.comparingInt(
                        node -> node.required("ledgers_led").asInt()))
                .flatMap(node -> named(node.required("id")));
    }

    private Optional<LocalNode> named(JsonNode id) {
        return members.stream().filter(node -> node.id().equals(id.asString())).findAny();
    }

    /** Edits the settings, as their file has them, and returns the day from which that holds. */
    LocalDate configure(LocalNode through, Consumer<ObjectNode> edit) {
        Api operator = cluster.api(through, Role.OPERATOR);
        Settings present = Json.MAPPER.treeToValue(
                operator.admin(new AdminRequest.ShowConfig()).required("settings"), Settings.class);
        ObjectNode file = TomlMapper.shared().readValue(SettingsToml.format(present), ObjectNode.class);
        edit.accept(file);
        Settings next = SettingsToml.parse(TomlMapper.shared().writeValueAsString(file));
        return LocalDate.parse(operator.admin(new AdminRequest.ApplyConfig(next))
                .required("from_day")
                .asString());
    }

    void storeCatalogue(LocalNode through, Path csv) throws IOException {
        cluster.api(through, Role.OPERATOR).order("/v1/catalogue", csv, Map.of("Content-Type", "text/csv"));
    }

    void awaitRebuiltWithout(LocalNode dead) {
        Predicate<JsonNode> deadHoldsCopies =
                node -> node.required("id").asString().equals(dead.id())
                        && node.required("ledger_copies").asInt()
                                        + node.required("counter_copies").asInt()
                                > 0;
        trial.expect(
                "the copies of " + dead.id() + " are rebuilt",
                () -> trial.nodes
                        .status()
                        .filter(status -> status.required("nodes").valueStream().noneMatch(deadHoldsCopies))
                        .isPresent());
    }

    void awaitMove() {
        trial.expect(
                "a shard moves",
                () -> trial.nodes
                        .status()
                        .filter(status -> status.required("moving_shards").asInt() > 0)
                        .isPresent());
    }

    void add() {
        enrol().start();
    }

    /** Adds a node, which is yet to be started. */
    LocalNode enrol() {
        String id = "n" + (everyNode.size() + 1);
        int next = everyNode.getLast().address().port() + 10;
        int port = FreePorts.claim(next, 1) ? next : FreePorts.find(1);
        int code = new CommandLine(AdminCommand.class)
                .setOut(new PrintWriter(Writer.nullWriter()))
                .execute("add-node", "127.0.0.1:" + port, "--id=" + id, "--dir=" + cluster.directory());
        if (code != 0) {
            throw new Failure("could not add " + id);
        }
        LocalNode node = new LocalNode(
                new NodeDirectory(cluster.directory().resolve("nodes").resolve(id)),
                members.size() + 1,
                List.of(LocalCluster.QUICK_START));
        everyNode.add(node);
        members.add(node);
        return node;
    }

    /** Starts a stopped member with other options for its JVM, which may name another class path. */
    LocalNode restartWith(int index, List<String> javaOptions) {
        LocalNode stopped = members.get(index);
        LocalNode node = new LocalNode(stopped.directory(), members.size(), javaOptions);
        members.set(index, node);
        everyNode.set(everyNode.indexOf(stopped), node);
        node.start();
        return node;
    }

    void beginDraining(LocalNode node) {
        String request = "{\"node\": \"" + node.id() + "\"}";
        trial.expect("the cluster agrees to drain " + node.id(), () -> {
            Answer answer =
                    trial.nodes.ask(trial.nodes.any(), Role.OPERATOR, "/v1/admin/drain", request, Nodes.READ_PATIENCE);
            return !answer.meansTryAgain();
        });
    }

    /** Returns once the node has left the cluster and stopped. */
    void finishDraining(LocalNode node) {
        members.remove(node);
        trial.expect(node.id() + " is drained", this::isSettled);
        node.kill();
    }

    void drain(LocalNode node) {
        beginDraining(node);
        finishDraining(node);
    }

    /** Waits until every copy has caught up, so that any node may lose its data next. */
    boolean awaitSettled() {
        trial.expect(
                "every node is up",
                () -> hasCrashed() || (isSettled() && !Deadline.after(CALM).await(this::isUnsettledAfterPause)));
        members.stream()
                .filter(node -> !node.isAlive())
                .forEach(node -> trial.history.stalls.add(node.id() + " exited by itself:\n" + node.logTail()));
        return trial.history.stalls.isEmpty();
    }

    /** On a busy machine, a JVM's start can outlast a fault. */
    void awaitListening(List<LocalNode> started) {
        trial.expect("the restarted nodes listen", () -> started.stream().allMatch(node -> answers(node, "/healthz")));
    }

    private boolean hasCrashed() {
        return !members.stream().allMatch(LocalNode::isAlive);
    }

    private boolean isUnsettledAfterPause() {
        Deadline.sleep(CALM.dividedBy(8));
        return !isSettled();
    }

    private boolean isSettled() {
        return members.stream().allMatch(node -> answers(node, "/readyz"))
                && trial.nodes.status().filter(this::showsAllWell).isPresent();
    }

    private boolean answers(LocalNode node, String path) {
        return trial.nodes
                        .ask(node.url(), Role.ANALYST, path, null, Nodes.READ_PATIENCE)
                        .status()
                == 200;
    }

    private boolean showsAllWell(JsonNode status) {
        Set<String> states = status.required("nodes")
                .valueStream()
                .map(node -> node.required("id").asString() + " "
                        + node.required("state").asString())
                .collect(Collectors.toSet());
        return states.equals(members.stream().map(node -> node.id() + " up").collect(Collectors.toSet()))
                && status.required("moving_shards").asInt() == 0
                && !status.hasNonNull("withheld");
    }

    @Override
    public void close() {
        everyNode.forEach(LocalNode::kill);
    }
}
