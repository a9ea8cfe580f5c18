package hushcount.cli.setup;

import hushcount.cli.api.Access;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.server.control.witness.FoundingPermit;
import hushcount.server.identity.Ceiling;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.settings.Settings;
import hushcount.server.store.Directories;
import hushcount.server.tls.Certificates;
import hushcount.server.tls.DelegateAuthority;
import hushcount.wire.EventRules;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * What {@code init} and {@code up} write: {@code nodes/ID} for each machine, and {@code admin}, which no node needs.
 * That holds the tokens, the certificate authority and the pattern for further nodes.
 */
public record ClusterDirectory(Path root) {
    public Path admin() {
        return root.resolve("admin");
    }

    public NodeDirectory node(String id) {
        return new NodeDirectory(nodesFolder().resolve(id));
    }

    public boolean exists() {
        return Files.exists(admin()) || Files.exists(nodesFolder());
    }

    /** The node folders that are still here, n2 before n10. */
    public List<NodeDirectory> nodes() throws IOException {
        return Directories.list(nodesFolder()).stream()
                .sorted(Comparator.comparingInt(path -> path.toString().length()))
                .map(NodeDirectory::new)
                .filter(node -> Files.exists(node.config()))
                .toList();
    }

    /** What every node's configuration has but for its own address. Its seeds are the members as last recorded. */
    public NodeConfig template() {
        return readConfig(templateFile());
    }

    public static NodeConfig readConfig(Path file) {
        try {
            return Json.read(Files.readAllBytes(file), NodeConfig.class);
        } catch (JacksonException e) {
            throw new Failure(file + " is damaged: " + e.getOriginalMessage());
        } catch (IOException e) {
            throw new Failure("cannot read the cluster's files", e);
        }
    }

    public void create(
            List<NodeAddress> nodes,
            Settings settings,
            @Nullable Ceiling ceiling,
            @Nullable Instant testClock,
            boolean plainHttp)
            throws IOException {
        create(nodes, settings, testClock, plainHttp, genesis -> genesis.under(ceiling));
    }

    public void create(
            List<NodeAddress> nodes,
            Settings settings,
            @Nullable Instant testClock,
            boolean plainHttp,
            UnaryOperator<Genesis> finish)
            throws IOException {
        if (exists()) {
            throw new Failure(
                    root + " holds a cluster already, and its keys are never overwritten. Give another --dir.");
        }
        if (testClock != null && EventRules.checkTime(testClock.toEpochMilli()) != null) {
            throw Failure.misuse("--test-clock must be in the years 1971 to 2999, as the times of events are");
        }
        Access.Tokens secrets = new Access.Tokens(Token.newSecret(), Token.newSecret(), Token.newSecret());
        List<Token> tokens = Stream.of(Role.INGEST, Role.ANALYST, Role.OPERATOR)
                .map(role -> Token.of(role.name().toLowerCase(Locale.ROOT), role, secrets.of(role)))
                .toList();
        Genesis genesis = finish.apply(
                Genesis.create(nodes, settings, tokens, testClock == null ? null : testClock.toEpochMilli()));

        // Written aside, so that an interrupted run leaves no half of a cluster.
        ClusterDirectory draft = new ClusterDirectory(root.resolve(".draft"));
        Directories.deleteTree(draft.root());
        Certificates authority = Certificates.create(genesis.clusterId());
        authority.save(PrivateFiles.createDirectories(draft.admin()));
        List<URI> urls = nodes.stream().map(node -> Hosts.url(node, plainHttp)).toList();
        PrivateFiles.writeJson(Access.file(draft.root()), new Access(urls, secrets));
        PrivateFiles.writeJson(draft.templateFile(), new NodeConfig(nodes.getFirst(), nodes, plainHttp, genesis));
        for (NodeAddress node : nodes) {
            draft.writeNode(new NodeConfig(node, nodes, plainHttp, genesis), authority);
            if (genesis.onTestClock() && !Hosts.isLoopback(node)) {
                FoundingPermit.issueForCopiesToo(draft.node(node.id()));
            } else {
                FoundingPermit.issue(draft.node(node.id()));
            }
        }
        Directories.syncTree(draft.root());
        Directories.move(draft.admin(), admin());
        Directories.move(draft.nodesFolder(), nodesFolder());
        Files.delete(draft.root());
    }

    /** Once copies of the folders have begun, the originals that are still here must not begin again. */
    public void spendPermits() throws IOException {
        for (NodeDirectory node : nodes()) {
            new FoundingPermit(node).spend();
        }
    }

    /** Fails if the authority's key is not here. */
    public Certificates authority() throws IOException {
        return Certificates.load(admin());
    }

    public Path joinSecretFile() {
        return admin().resolve("join-secret.json");
    }

    /** Takes the place of any earlier one here. The cluster retires secrets by their dates, so it is dated after the last, whatever the clock says. */
    public void writeJoinSecret(List<NodeAddress> members, Instant now) throws IOException {
        Instant date = lastSecretsDate()
                .map(last -> last.plusSeconds(1))
                .filter(next -> next.isAfter(now) && next.isBefore(now.plus(Certificates.BACKDATING)))
                .orElse(now);
        NodeConfig template = template();
        DelegateAuthority delegate = authority().delegate(date);
        PrivateFiles.write(secretsDateFile(), delegate.written().toString());
        PrivateFiles.writeJson(
                joinSecretFile(), new JoinSecret(template.genesis(), members, template.plainHttp(), delegate));
    }

    /** It is noted apart, since the operator may move the secret away. 4.0.0 left no note. */
    private Optional<Instant> lastSecretsDate() throws IOException {
        if (Files.exists(secretsDateFile())) {
            return Optional.of(Instant.parse(Files.readString(secretsDateFile()).strip()));
        }
        return Files.exists(joinSecretFile())
                ? Optional.of(JoinSecret.read(joinSecretFile()).authority().written())
                : Optional.empty();
    }

    private Path secretsDateFile() {
        return admin().resolve("join-secret.date");
    }

    /** Has the join secret, if it is here, name these members. Returns whether any of them is new to it. */
    public boolean nameInJoinSecret(List<NodeAddress> members) throws IOException {
        if (!Files.exists(joinSecretFile())) {
            return false;
        }
        JoinSecret old = JoinSecret.read(joinSecretFile());
        if (old.members().containsAll(members)) {
            return false;
        }
        PrivateFiles.writeJson(
                joinSecretFile(), new JoinSecret(old.genesis(), members, old.plainHttp(), old.authority()));
        return true;
    }

    /** For a new cluster whose nodes make their own folders. */
    public void replaceFoldersByJoinSecret() throws IOException {
        writeJoinSecret(template().seeds(), Instant.now());
        Directories.deleteTree(nodesFolder());
    }

    /** Writes the folder of a node that joins these members. */
    public void addNode(NodeAddress node, List<NodeAddress> members) throws IOException {
        NodeConfig template = template();
        writeNode(new NodeConfig(node, members, template.plainHttp(), template.genesis()), authority());
    }

    /** Makes {@code --dir} reach these nodes from now on, and know them while they are down. */
    public void recordMembers(List<NodeAddress> members) throws IOException {
        NodeConfig template = template();
        boolean plainHttp = template.plainHttp();
        PrivateFiles.writeJson(templateFile(), new NodeConfig(template.self(), members, plainHttp, template.genesis()));
        List<URI> urls =
                members.stream().map(node -> Hosts.url(node, plainHttp)).toList();
        PrivateFiles.writeJson(
                Access.file(root), new Access(urls, Access.read(root).tokens()));
    }

    /** The members as last recorded, and then the other nodes that have a folder here, the last first. */
    public List<NodeAddress> knownNodes() throws IOException {
        Map<String, NodeAddress> known = new LinkedHashMap<>();
        template().seeds().forEach(node -> known.put(node.id(), node));
        for (NodeDirectory folder : nodes().reversed()) {
            NodeAddress node = readConfig(folder.config()).self();
            known.putIfAbsent(node.id(), node);
        }
        return List.copyOf(known.values());
    }

    /** Writes a fresh key and certificate, and returns their folder. */
    public Path renewCertificate(NodeAddress node) throws IOException {
        return issue(node, authority());
    }

    private void writeNode(NodeConfig config, Certificates authority) throws IOException {
        NodeDirectory directory = node(config.self().id());
        issue(config.self(), authority);
        PrivateFiles.createDirectories(directory.data());
        PrivateFiles.writeJson(directory.config(), config);
    }

    private Path issue(NodeAddress node, Certificates authority) throws IOException {
        Path tls = PrivateFiles.createDirectories(node(node.id()).tls());
        authority.issue(tls, node.id(), List.of(node.host()));
        return tls;
    }

    private Path nodesFolder() {
        return root.resolve("nodes");
    }

    private Path templateFile() {
        return admin().resolve("node-template.json");
    }
}
