package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.Hosts;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Status;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes to the set of nodes, made both in the cluster and in its operator's folder. */
final class Membership {
    private static final int LEAST_NODES_AFTER_DRAIN = 3;

    private final Connection connection;
    private final Api api;
    private final String clusterId;
    private final List<NodeAddress> members = new ArrayList<>();

    Membership(Connection connection) throws IOException {
        this.connection = connection;
        api = connection.api(Role.OPERATOR);
        Status status = api.status();
        clusterId = status.cluster();
        status.nodes().forEach(node -> members.add(new NodeAddress(node.id(), node.host(), node.port(), node.zone())));
    }

    /** Checks every host before it adds any. */
    void add(List<String> hosts, @Nullable String chosenId) throws IOException {
        List<String> named = hosts.stream().filter(host -> !host.isBlank()).toList();
        if (named.isEmpty() || (chosenId != null && named.size() > 1)) {
            throw new Failure(named.isEmpty() ? "name a machine" : "--id names one node, so give one machine with it");
        }
        ClusterDirectory directory = directory();
        // Leaving out a member of this id lets a run that failed halfway be repeated.
        members.removeIf(member -> member.id().equals(chosenId));
        List<NodeAddress> planned = new ArrayList<>(members);
        int number = highestNumber(directory);
        for (String host : named) {
            planned.add(Hosts.parse(chosenId == null ? "n" + ++number : chosenId, host, planned));
        }
        for (NodeAddress node : planned.subList(members.size(), planned.size())) {
            add(node, directory);
        }
    }

    private void add(NodeAddress node, ClusterDirectory directory) throws IOException {
        Path folder = directory.node(node.id()).root();
        if (Files.exists(directory.node(node.id()).config())) {
            throw new Failure(folder + " holds a node already. Give another --id.");
        }
        api.admin(new AdminRequest.AddNode(node));
        members.add(node);
        directory.addNode(node, members);
        directory.recordMembers(members);
        System.out.printf(
                "Added %s. Move %s to %s and run 'hushcount node --dir FOLDER' there.%n",
                node.id(), folder, node.host());
    }

    void drain(String id) throws IOException {
        api.admin(new AdminRequest.Drain(id));
        members.removeIf(member -> member.id().equals(id));
        if (connection.dir() != null) {
            directory().recordMembers(members);
        }
        System.out.printf(
                "Draining %s. Once 'hushcount status --wait 1h' succeeds, stop it and delete its folder.%n", id);
    }

    void replace(String old, String host, @Nullable String chosenId) throws IOException {
        member(old);
        // The drain would be refused, with the new node already added.
        if (members.size() < LEAST_NODES_AFTER_DRAIN) {
            throw new Failure(
                    "a drain must leave three nodes. Use 'admin add-node' until there are four, then 'admin drain'.");
        }
        add(List.of(host), chosenId);
        drain(old);
    }

    void renewCertificates(List<String> ids) throws IOException {
        ClusterDirectory directory = directory();
        for (NodeAddress node :
                ids.isEmpty() ? members : ids.stream().map(this::member).toList()) {
            System.out.printf("%s  ->  %s%n", directory.renewCertificate(node), node.host());
        }
        System.out.println("Copy each folder's files into that node's tls folder. No restart is needed.");
    }

    private NodeAddress member(String id) {
        return members.stream()
                .filter(member -> member.id().equals(id))
                .findAny()
                .orElseThrow(() -> new Failure("there is no node " + id + "; 'hushcount status' lists them"));
    }

    private int highestNumber(ClusterDirectory directory) throws IOException {
        Stream<String> folders = directory.nodes().stream()
                .map(node -> String.valueOf(node.root().getFileName()));
        Stream<String> removed = api.removedNodes().stream();
        return Stream.of(members.stream().map(NodeAddress::id), folders, removed)
                .flatMap(ids -> ids)
                .filter(id -> id.matches("n\\d{1,8}"))
                .mapToInt(id -> Integer.parseInt(id.substring(1)))
                .reduce(0, Math::max);
    }

    private ClusterDirectory directory() {
        Path dir = connection.dir();
        if (dir == null) {
            throw new Failure("give --dir, the folder that 'init' or 'up' wrote: its key must sign the certificate");
        }
        ClusterDirectory directory = new ClusterDirectory(dir);
        if (!directory.template().genesis().clusterId().equals(clusterId)) {
            throw new Failure(dir + " belongs to another cluster than " + clusterId + ", which answered");
        }
        return directory;
    }
}
