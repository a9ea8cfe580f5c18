package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.Hosts;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Status;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.Role;
import hushcount.server.settings.Durations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes to the set of nodes, made both in the cluster and in its operator's folder. */
final class Membership {
    private static final int LEAST_NODES_AFTER_DRAIN = 3;

    private final Connection connection;
    private final Api api;
    private final List<NodeAddress> members = new ArrayList<>();
    private String clusterId = "";

    Membership(Connection connection) throws IOException {
        this.connection = connection;
        api = connection.api(Role.OPERATOR);
    }

    private void askCluster() {
        Status status = api.status();
        clusterId = status.cluster();
        members.clear();
        status.nodes().forEach(node -> members.add(new NodeAddress(node.id(), node.host(), node.port(), node.zone())));
    }

    void add(List<String> hosts, @Nullable String chosenId) throws IOException {
        askCluster();
        if (chosenId != null
                && hosts.size() == 1
                && readmitsForgotten(Hosts.parse(chosenId, hosts.getFirst(), othersThan(chosenId)))) {
            return;
        }
        Joining done = join("add-node", hosts, chosenId);
        // Two nodes may share a machine, so once it is carried out, the same order means another node.
        done.forget(directory());
    }

    /** Such a node keeps the folder that it runs from. */
    private boolean readmitsForgotten(NodeAddress node) {
        boolean isForgotten = api.status().problems().contains(Status.forgettingOf(node));
        if (isForgotten) {
            api.admin(new AdminRequest.AddNode(node));
            System.out.println(node.id() + " is a member again.");
        }
        return isForgotten;
    }

    /** Checks every host, and the authority's key, before it adds any. */
    private Joining join(String purpose, List<String> hosts, @Nullable String chosenId) throws IOException {
        ClusterDirectory directory = directory();
        var _ = directory.authority();
        List<String> order = Stream.concat(Stream.of(purpose, Objects.toString(chosenId, "")), hosts.stream())
                .toList();
        Set<String> removed = api.removedNodes();
        Joining begun = Joining.find(order, directory).orElse(new Joining(order, List.of(), 0));
        List<NodeAddress> kept = begun.standing(members, removed);
        List<NodeAddress> nodes = plan(hosts, kept, chosenId, directory, removed);
        for (int added = Math.min(begun.added(), kept.size()); added < nodes.size(); added++) {
            new Joining(order, nodes, added).save(directory);
            admit(nodes.get(added), directory);
        }
        Joining done = new Joining(order, nodes, nodes.size());
        done.save(directory);
        return done;
    }

    /** A node for each host. Those of the first hosts are given. */
    private List<NodeAddress> plan(
            List<String> hosts,
            List<NodeAddress> kept,
            @Nullable String chosenId,
            ClusterDirectory directory,
            Set<String> removed)
            throws IOException {
        List<String> named = hosts.stream().filter(host -> !host.isBlank()).toList();
        if (named.isEmpty() || (chosenId != null && named.size() > 1)) {
            throw Failure.misuse(
                    named.isEmpty() ? "name a machine" : "--id names one node, so give one machine with it");
        }
        // Leaving out a member of this id lets its folder be written again.
        List<NodeAddress> planned = new ArrayList<>(othersThan(chosenId));
        int firstNew = planned.size();
        planned.addAll(kept);
        int number = highestNumber(planned, directory, removed);
        for (String host : named.subList(kept.size(), named.size())) {
            NodeAddress node = Hosts.parse(chosenId == null ? "n" + ++number : chosenId, host, planned);
            if (Files.exists(directory.node(node.id()).config())) {
                throw new Failure(directory.node(node.id()).root() + " holds a node already. Give another --id.");
            }
            planned.add(node);
        }
        return planned.subList(firstNew, planned.size());
    }

    private List<NodeAddress> othersThan(@Nullable String id) {
        return members.stream().filter(member -> !member.id().equals(id)).toList();
    }

    private void admit(NodeAddress node, ClusterDirectory directory) throws IOException {
        api.admin(new AdminRequest.AddNode(node));
        if (!members.contains(node)) {
            members.add(node);
        }
        if (!Files.exists(directory.node(node.id()).config())) {
            directory.addNode(node, members);
        }
        directory.recordMembers(members);
        System.out.printf(
                "Added %s, on ports %d to %d. Move %s to %s and run 'hushcount node --dir FOLDER' there.%n",
                node.id(),
                node.port(),
                node.peerPort(),
                directory.node(node.id()).root(),
                node.host());
    }

    /**
     * Each node is an id or a host. With {@code allBut}, they are those that stay, and a machine that joins during the wait must leave too.
     *
     * @param patience null for no wait
     */
    void drain(List<String> named, boolean allBut, @Nullable Duration patience) throws IOException {
        askCluster();
        List<NodeAddress> before = List.copyOf(members);
        Set<String> leaving = new LinkedHashSet<>(startDrains(named, allBut));
        refreshJoinSecret();
        if (patience == null) {
            return;
        }
        Deadline deadline = Deadline.after(patience);
        while (!haveLeft(leaving, allBut ? named : null)) {
            if (deadline.passed()) {
                throw new Failure("the drain has not ended within " + Durations.format(patience)
                        + ", and goes on. 'hushcount status' says what it waits for.");
            }
        }
        if (!allBut) {
            requireNoneBack(before, leaving);
        }
        System.out.println(
                leaving.isEmpty() ? "No node is to leave." : String.join(", ", leaving) + " can be stopped.");
    }

    /** A new member at a drained node's address is not drained unasked, since it may be that node's replacement. */
    private void requireNoneBack(List<NodeAddress> before, Set<String> drained) {
        List<String> returns = before.stream()
                .filter(old -> drained.contains(old.id()))
                .flatMap(old -> members.stream()
                        .filter(now -> !before.contains(now) && isNamed(now, old.host()) && now.port() == old.port())
                        .map(now -> "the machine of " + old.id() + " has joined again as " + now.id()))
                .toList();
        if (!returns.isEmpty()) {
            throw new Failure("the drain has ended, but " + String.join(", and ", returns)
                    + ". Drain each new id before you wipe its disk.");
        }
    }

    /** If those that stay are given, it first drains any newcomer that is not among them, and adds it to the leaving. */
    private boolean haveLeft(Set<String> leaving, @Nullable List<String> staying) throws IOException {
        Deadline.sleep(AdminCommand.POLL_PAUSE);
        try {
            askCluster();
            if (staying != null && !leaving.containsAll(allBut(staying))) {
                members.removeIf(member -> leaving.contains(member.id()));
                for (String newcomer : allBut(staying)) {
                    startDrain(newcomer);
                    leaving.add(newcomer);
                }
                return false;
            }
            return members.stream().noneMatch(member -> leaving.contains(member.id()));
        } catch (Failure e) {
            if (!e.mayPass()) {
                throw e;
            }
            return false;
        }
    }

    private List<String> allBut(List<String> named) {
        return members.stream()
                .filter(member -> named.stream().noneMatch(name -> isNamed(member, name)))
                .map(NodeAddress::id)
                .toList();
    }

    /** Returns the ids that leave. */
    private List<String> startDrains(List<String> named, boolean allBut) throws IOException {
        List<String> leaving = allBut
                ? allBut(named)
                : named.stream().map(this::idOf).distinct().toList();
        if (leaving.size() > 1 && members.size() - leaving.size() < LEAST_NODES_AFTER_DRAIN) {
            throw new Failure("a drain must leave three nodes, and this one would leave "
                    + (members.size() - leaving.size()) + ". None is drained.");
        }
        for (String id : leaving) {
            startDrain(id);
        }
        return leaving;
    }

    void revoke(List<String> named, SecretChange change) throws IOException {
        var _ = givenDirectory().authority();
        SecretChange.distrustUnfinished(givenDirectory());
        askCluster();
        startDrains(named, false);
        System.out.println("Stop those nodes now, so that they do not get the new secret.");
        change.run(api, directory(), members);
    }

    void changeSecret(SecretChange change, boolean resumes) throws IOException {
        askCluster();
        if (resumes) {
            change.resume(api, directory());
        } else {
            change.run(api, directory(), members);
        }
    }

    private String idOf(String name) {
        List<NodeAddress> found =
                members.stream().filter(member -> isNamed(member, name)).toList();
        if (found.size() != 1) {
            throw new Failure((found.isEmpty() ? "there is no node " : "several nodes run on ") + name
                    + "; 'hushcount status' lists their ids");
        }
        return found.getFirst().id();
    }

    private static boolean isNamed(NodeAddress member, String name) {
        return member.id().equals(name.strip()) || member.host().equalsIgnoreCase(name.strip());
    }

    private void startDrain(String id) throws IOException {
        api.admin(new AdminRequest.Drain(id));
        members.removeIf(member -> member.id().equals(id));
        if (connection.dir() != null) {
            directory().recordMembers(members);
        }
        System.out.printf(
                "Draining %s. Once 'hushcount status --wait 1h' succeeds, stop it and delete its folder.%n", id);
    }

    void replace(String old, String host, @Nullable String chosenId) throws IOException {
        askCluster();
        if (othersThan(old).size() == members.size()) {
            throw new Failure("there is no node " + old + "; 'hushcount status' lists them");
        }
        if (old.equals(chosenId)) {
            throw new Failure(
                    "the id " + old + " is refused for good once that node is replaced. Give another --id, or none.");
        }
        // The drain would be refused, with the new node already added.
        if (members.size() < LEAST_NODES_AFTER_DRAIN) {
            throw new Failure(
                    "a drain must leave three nodes. Use 'admin add-node' until there are four, then 'admin drain'.");
        }
        join("replace " + old, List.of(host), chosenId);
        startDrain(old);
        refreshJoinSecret();
    }

    /** A new machine finds the cluster only through the members that its file names, and all of those may leave. */
    private void refreshJoinSecret() throws IOException {
        if (connection.dir() != null && directory().nameInJoinSecret(members)) {
            System.out.printf(
                    "%s now names the nodes that stay. Give it to every node that runs with --join, and to new ones.%n",
                    directory().joinSecretFile());
        }
    }

    /** Does without the cluster if need be, since expired certificates keep it from answering. */
    void renewCertificates(List<String> named) throws IOException {
        try {
            askCluster();
        } catch (Failure silent) {
            System.err.printf("Going by the folder alone, without the cluster: %s%n", silent.getMessage());
            Renewal.offline(givenDirectory(), named);
            return;
        }
        new Renewal(directory(), members).renew(named);
    }

    private static int highestNumber(List<NodeAddress> nodes, ClusterDirectory directory, Set<String> removed)
            throws IOException {
        Stream<String> folders = directory.nodes().stream()
                .map(node -> String.valueOf(node.root().getFileName()));
        return NodeAddress.highestNumber(Stream.of(nodes.stream().map(NodeAddress::id), folders, removed.stream())
                .flatMap(ids -> ids));
    }

    private ClusterDirectory givenDirectory() {
        Path dir = connection.dir();
        if (dir == null) {
            throw new Failure("give --dir, the folder that 'init' or 'up' wrote: its key must sign the certificate");
        }
        return new ClusterDirectory(dir);
    }

    private ClusterDirectory directory() {
        ClusterDirectory directory = givenDirectory();
        if (!directory.template().genesis().clusterId().equals(clusterId)) {
            throw new Failure(directory.root() + " belongs to another cluster than " + clusterId + ", which answered");
        }
        return directory;
    }
}
