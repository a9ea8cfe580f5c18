package hushcount.server.control.link;

import hushcount.formats.Json;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.placement.Placements;
import hushcount.server.control.reports.Silence;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.peer.AddressBook;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.view.Cells;
import hushcount.server.view.Placement;
import hushcount.server.view.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the controller without its help. The roster on disk is only a hint of whom to ask: the node takes the newest
 * that any node knows, and trusts it once most of the controller's members have had their say. It also takes one that
 * is {@linkplain RosterOffers offered}, unless it knows that the caller was removed.
 */
public final class RosterKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(RosterKeeper.class);
    private static final FileFormat FORMAT = new FileFormat("HCRO", 1);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final FileFormat ORDER_FORMAT = new FileFormat("HCCL", 1);
    /** Asking another node opens a connection, so a large cluster does it only every so many rounds. */
    private static final int NODES_PER_ROUND_WITHOUT_OTHER = 32;

    /** Five seconds, in which the nodes that a lone founder has forgotten make several offers. */
    private static final int ROUNDS_BEFORE_FOUNDING = 25;

    private static final int ROUNDS_PER_INTRODUCTION = 10;

    /** @param roster null until the node has said that it wants that version */
    private record Offer(long version, @Nullable Roster roster) {}

    private final Path file;
    private final Peers peers;
    private final NodeAddress self;
    private final List<NodeAddress> seeds;
    private final AddressBook addressBook;
    private final Set<String> answered = ConcurrentHashMap.newKeySet();
    private final Set<String> asking = ConcurrentHashMap.newKeySet();
    private final AtomicReference<Cells> current;
    private final AtomicInteger rounds = new AtomicInteger();
    private final Roster firstRoster;
    private final boolean startedBlank;
    private final SecondCluster secondCluster;
    private volatile boolean confirmed;
    private long savedVersion;
    private int nextOther;

    public RosterKeeper(NodeConfig config, Path file, Peers peers, AddressBook addressBook) throws IOException {
        this.file = file;
        this.peers = peers;
        self = config.self();
        this.seeds = config.seeds();
        this.addressBook = addressBook;
        secondCluster = new SecondCluster(peers.self(), file.resolveSibling("superseded"));
        firstRoster = Placements.firstRoster(config.genesis());
        Optional<Roster> saved = read(file);
        startedBlank = saved.isEmpty();
        current = new AtomicReference<>(Cells.of(saved.orElse(firstRoster)));
        savedVersion = saved.map(Roster::version).orElse(0L);
        announce(current());
        // Or all the nodes of a large cluster would ask the same one at once.
        nextOther = peers.self().hashCode();
        peers.registerForAnyCertificate(
                PeerMethod.ROSTER,
                request -> CompletableFuture.completedFuture(newerThan(Json.read(request, Long.class))));
        peers.registerWithCaller(
                PeerMethod.OFFER_ROSTER,
                (caller, request) -> CompletableFuture.completedFuture(
                        Json.write(consider(caller, Json.read(request, Offer.class)))));
    }

    /**
     * The operator's override for a controller whose majority is gone for good: when this stopped node starts, it is the
     * controller's only member.
     */
    public static void declareControllerLost(NodeConfig config, Path file) throws IOException {
        Roster old = load(config, file);
        String self = config.self().id();
        if (old.node(self).isEmpty()) {
            throw new IOException(self + " has left the cluster; the controller is on "
                    + String.join(", ", old.controller().holders()));
        }
        // Higher than any roster that the lost members made after this node last heard from them.
        Roster alone = old.withNodes(old.nodes(), Placement.on(List.of(self))).withVersion(old.version() + (1L << 31));
        AtomicFile.write(orderFile(file), ORDER_FORMAT, Json.write(alone.version()));
        AtomicFile.write(file, FORMAT, Json.write(alone));
    }

    /** For a folder that was made just now, and of which no copy can have run. As a lone founder it then waits for no others. */
    public static void noteNeverRun(NodeConfig config, Path file) throws IOException {
        AtomicFile.write(file, FORMAT, Json.write(Placements.firstRoster(config.genesis())));
    }

    /** For a node that has no folder yet: it takes every roster that is offered. */
    public static void takeOffers(Peers peers, Consumer<Roster> taker) {
        peers.registerForAnyCertificate(PeerMethod.OFFER_ROSTER, request -> {
            Optional.ofNullable(Json.read(request, Offer.class).roster()).ifPresent(taker);
            return CompletableFuture.completedFuture(Json.write(true));
        });
    }

    /** Whether {@link #declareControllerLost} made that roster on this node, and has yet to be obeyed. */
    public boolean isOrderedAlone(Roster roster) throws IOException {
        Path order = orderFile(file);
        return Files.exists(order) && Json.read(AtomicFile.read(order, ORDER_FORMAT), Long.class) == roster.version();
    }

    /** Obeying twice would drop the members that have joined since, with what only they hold. */
    public void forgetOrder() throws IOException {
        Directories.deleteTree(orderFile(file));
    }

    private static Path orderFile(Path rosterFile) {
        return rosterFile.resolveSibling("controller-lost");
    }

    /** The roster in that file, or else the first. */
    public static Roster load(NodeConfig config, Path file) throws IOException {
        return read(file).orElseGet(() -> Placements.firstRoster(config.genesis()));
    }

    private static Optional<Roster> read(Path file) throws IOException {
        try {
            if (Files.exists(file)) {
                return Optional.of(Json.read(AtomicFile.read(file, FORMAT), Roster.class));
            }
        } catch (DamagedFileException e) {
            LOG.warn("{} is damaged, so the first nodes are asked for the roster", file);
        }
        return Optional.empty();
    }

    /** Completes, with the reason, if this node must stop for good. */
    public CompletableFuture<String> stopped() {
        return secondCluster.stopped();
    }

    public Roster current() {
        return cells().roster();
    }

    /** Of the newest roster that this node knows. */
    public Cells cells() {
        return Objects.requireNonNull(current.get());
    }

    public Duration heartbeat() {
        return Silence.heartbeat(current().nodes().size());
    }

    /** The controller's nodes, as far as this node knows. */
    public List<String> controllerMembers() {
        return current().controller().members();
    }

    /** Some nodes that this one talks to even if it holds no shard: its cell's heads, or else the controller's. */
    public List<String> nearestGroup() {
        List<String> heads = cells().heads(peers.self());
        return heads.isEmpty() ? controllerMembers() : heads;
    }

    public boolean confirmed() {
        return confirmed;
    }

    /** Takes a roster that came from the controller itself. */
    public void adoptFromController(Roster roster) {
        adopt(roster);
        confirmed = true;
    }

    /**
     * Asks the controller's members, and one other node in turn in case they are all gone.
     *
     * @param heads if there are any, they are asked in the members' place, unless this node is a member itself
     */
    public void askAround(List<String> heads) {
        Roster roster = current();
        List<String> asked = new ArrayList<>(
                heads.isEmpty() || roster.controller().heldBy(peers.self())
                        ? roster.controller().holders()
                        : heads);
        if (rounds.incrementAndGet() % Math.ceilDiv(roster.nodes().size(), NODES_PER_ROUND_WITHOUT_OTHER) == 0) {
            List<NodeAddress> others = Stream.concat(outsiders(roster).stream(), roster.nodes().stream())
                    .toList();
            asked.add(others.get(Math.floorMod(nextOther++, others.size())).id());
        }
        if (rounds.get() % ROUNDS_PER_INTRODUCTION == 0
                && firstRoster.node(self.id()).isEmpty()) {
            asked.forEach(this::introduceSelfTo);
        }
        for (String node : asked) {
            if (asking.add(node)) {
                var _ = peers.call(Peers.Lane.CONTROL, node, PeerMethod.ROSTER, Json.write(roster.version()), TIMEOUT)
                        .thenAccept(
                                answer -> heard(node, answer.length == 0 ? roster : Json.read(answer, Roster.class)))
                        .whenComplete((_, _) -> asking.remove(node));
            }
        }
    }

    /** For {@link ForgottenNodes}. */
    private void introduceSelfTo(String node) {
        var _ = peers.call(Peers.Lane.CONTROL, node, PeerMethod.INTRODUCE, Json.write(self), TIMEOUT);
    }

    void offerTo(String node) {
        Roster roster = current();
        if (roster.version() > firstRoster.version()) {
            var _ = offer(node, new Offer(roster.version(), null)).thenAccept(wanted -> {
                if (wanted) {
                    var _ = offer(node, new Offer(roster.version(), roster));
                }
            });
        }
    }

    private CompletableFuture<Boolean> offer(String node, Offer offer) {
        return peers.call(Peers.Lane.CONTROL, node, PeerMethod.OFFER_ROSTER, Json.write(offer), TIMEOUT)
                .thenApply(answer -> Json.read(answer, Boolean.class));
    }

    /** Returns whether it wants that version. */
    private synchronized boolean consider(String caller, Offer offer) {
        boolean blank = startedBlank && !confirmed;
        boolean suspect = current().version() > firstRoster.version()
                && (caller.isEmpty() || current().mayHaveRemoved(caller));
        if (offer.version() <= current().version() || suspect) {
            return false;
        }
        Roster roster = offer.roster();
        if (roster != null && (blank || !isLoneFounder())) {
            adopt(roster);
        } else if (roster != null && !roster.controller().members().equals(controllerMembers())) {
            secondCluster.noteFound();
        }
        return true;
    }

    private boolean isLoneFounder() {
        return current().version() == firstRoster.version()
                && controllerMembers().equals(List.of(peers.self()));
    }

    public void save() throws IOException {
        secondCluster.stopIfFound();
        Roster roster = current();
        if (roster.version() != savedVersion && (confirmed || roster.version() > firstRoster.version())) {
            AtomicFile.write(file, FORMAT, Json.write(roster));
            savedVersion = roster.version();
        }
    }

    private byte[] newerThan(long version) {
        Roster roster = current();
        return roster.version() > version ? Json.write(roster) : Protocol.NOTHING;
    }

    private synchronized void heard(String node, Roster roster) {
        adopt(roster);
        if (startedBlank && isLoneFounder() && rounds.get() < ROUNDS_BEFORE_FOUNDING) {
            return;
        }
        answered.add(node);
        List<String> members = current().controller().members();
        if (members.stream().filter(answered::contains).count() > members.size() / 2) {
            confirmed = true;
        }
    }

    private synchronized void adopt(Roster roster) {
        if (roster.version() > current().version()) {
            announce(roster);
            current.set(Cells.of(roster));
            if (roster.node(peers.self()).isEmpty()) {
                LOG.warn(
                        "This node is not in version {} of the roster, so the others do not serve it",
                        roster.version());
            }
        }
    }

    private void announce(Roster roster) {
        addressBook.know(roster.nodes(), outsiders(roster), roster.certifiedFrom());
    }

    /** The seeds that may be newer than a roster. One that names this node is not older, so a seed it lacks was removed. */
    private List<NodeAddress> outsiders(Roster roster) {
        return roster.node(peers.self()).isPresent()
                ? List.of()
                : seeds.stream()
                        .filter(seed -> roster.node(seed.id()).isEmpty())
                        .toList();
    }
}
