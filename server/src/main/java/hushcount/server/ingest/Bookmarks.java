package hushcount.server.ingest;

import static java.util.function.Predicate.not;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.server.admin.Refusal;
import hushcount.server.backup.BackedUpBookmarks;
import hushcount.server.identity.NodeAddress;
import hushcount.server.ingest.BookmarkFile.Entries;
import hushcount.server.ingest.BookmarkFile.Entry;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Placement;
import hushcount.server.view.Roster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Remembers how far each connector has read its source. Kafka forgets that when a group is idle for a week or its topic is made
 * again, and the connector could then not tell deleted records that it never read from those before its time.
 *
 * <p>A bookmark is written to the controller's nodes and read from a majority of them, but it is no part of the controller's log: it
 * changes every few seconds, and an old one only makes a connector report too large a gap. So a node {@linkplain #catchUp catches up} before
 * it joins the controller, and after each start.
 */
public final class Bookmarks implements BackedUpBookmarks {
    public static final String HTTP_PATH = "/v1/ingest/bookmarks";

    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
    private static final Duration REST = Duration.ofMinutes(10);
    private static final Duration SHORT_REST = Duration.ofSeconds(10);
    private static final int TRIES_BEFORE_JOINING = 5;
    private static final int MOST_NAME_CHARS = 64;

    private static final byte[] EVERY_READER = {};
    private static final byte[] SAVED = {};
    private static final byte[] NO_ROOM = {1};

    /**
     * Where a reader stands in one partition.
     *
     * @param reader a name that the connector chooses, for itself and its source
     * @param log tells a partition from an earlier one of its name
     * @param offset the first that was not read
     */
    public record Place(String reader, int partition, String log, long offset) {
        public Place {
            if (Math.max(reader.length(), log.length()) > MOST_NAME_CHARS) {
                throw new IllegalArgumentException("a reader and a log have at most 64 characters");
            }
        }
    }

    public record Places(List<Place> places) {
        public Places {
            places = List.copyOf(places);
        }
    }

    private final Environment env;
    private final Peers peers;
    private final Supplier<Roster> roster;
    private final BookmarkFile own;

    Bookmarks(Environment env, Peers peers, Supplier<Roster> roster, Path file) {
        this.env = env;
        this.peers = peers;
        this.roster = roster;
        own = new BookmarkFile(file);
        peers.register(
                PeerMethod.SAVE_BOOKMARKS,
                request -> CompletableFuture.supplyAsync(
                        () -> own.add(Json.read(request, Entries.class)) ? SAVED : NO_ROOM, env::spawn));
        peers.register(
                PeerMethod.READ_BOOKMARKS,
                request -> CompletableFuture.supplyAsync(
                        () -> Json.write(
                                Arrays.equals(request, EVERY_READER)
                                        ? own.all()
                                        : own.of(Json.read(request, String.class))),
                        env::spawn));
    }

    /** Returns once most of the controller's nodes have synced them. */
    public void save(Places places) {
        long now = env.currentTimeMillis();
        List<Entry> entries =
                places.places().stream().map(place -> new Entry(place, now)).toList();
        Placement controller = roster.get().controller();
        Answers answers = ask(controller.holders(), PeerMethod.SAVE_BOOKMARKS, Json.write(new Entries(entries)));
        if (answers.byNode().values().stream().anyMatch(answer -> Arrays.equals(answer, NO_ROOM))) {
            throw new Refusal(
                    409,
                    "The cluster has the bookmarks of " + BookmarkFile.MOST_ENTRIES + " groups, which is the limit.");
        }
        answers.requireMostOf(controller);
    }

    /** Asks every node, since the controller may have moved under a release that left the bookmarks behind. */
    public Places of(String reader) {
        Roster nodes = roster.get();
        Answers answers = ask(idsOf(nodes), PeerMethod.READ_BOOKMARKS, Json.write(reader));
        answers.requireMostOf(nodes.controller());
        return new Places(answers.newestEntries().stream().map(Entry::place).toList());
    }

    @Override
    public Optional<JsonNode> backUp() {
        Roster nodes = roster.get();

        // A controller that has lost most of its members for good needs its backup most of all.
        Answers answers = ask(nodes.controller().holders(), PeerMethod.READ_BOOKMARKS, EVERY_READER);
        if (answers.byNode().isEmpty()) {
            throw Answers.tooFew();
        }
        return Optional.of(answers.newestEntries())
                .filter(entries -> !entries.isEmpty())
                .map(entries -> Json.MAPPER.valueToTree(new Entries(entries)));
    }

    /** It needs no majority, so that it cannot keep revocations from being restored. Reads and catching up ask this node too. */
    @Override
    public void restore(JsonNode backup) {
        List<String> holders = roster.get().controller().holders();
        List<Entry> present =
                ask(holders, PeerMethod.READ_BOOKMARKS, EVERY_READER).newestEntries();
        List<Entry> both = new ArrayList<>(present);
        both.addAll(Json.MAPPER.treeToValue(backup, Entries.class).entries());
        List<Entry> later = BookmarkFile.newestOfEach(both).stream()
                .filter(not(Set.copyOf(present)::contains))
                .toList();
        own.merge(later);
        ask(holders, PeerMethod.SAVE_BOOKMARKS, Json.write(new Entries(later)));
    }

    /** It gives up in the end, since a controller that has lost most of its members for good must be able to get new ones. */
    public void catchUpToJoin(Roster nodes) throws InterruptedException {
        for (int tries = 1; !catchUp(nodes) && tries < TRIES_BEFORE_JOINING; tries++) {
            env.sleep(RETRY_PAUSE);
        }
    }

    /** Mends what a member has missed while it was down, or lost with its disk. Returns how long to rest. */
    public Duration keepUp(Roster nodes) {
        return !nodes.controller().heldBy(peers.self()) || catchUp(nodes) ? REST : SHORT_REST;
    }

    /** Takes what the other nodes have, and tells whether there is no more to wait for. */
    private boolean catchUp(Roster nodes) {

        Answers answers = ask(idsOf(nodes), PeerMethod.READ_BOOKMARKS, EVERY_READER);
        own.merge(answers.newestEntries());
        return answers.areOfMost(nodes.controller());
    }

    private static List<String> idsOf(Roster nodes) {
        return nodes.nodes().stream().map(NodeAddress::id).toList();
    }

    private Answers ask(List<String> asked, int method, byte[] request) {
        Map<String, CompletableFuture<byte @Nullable []>> calls = new LinkedHashMap<>();
        for (String node : asked) {
            calls.put(
                    node,
                    peers.call(Peers.Lane.REQUESTS, node, method, request, TIMEOUT)
                            .<byte @Nullable []>handle((answer, _) -> answer));
        }
        Map<String, byte[]> answers = new LinkedHashMap<>();
        calls.forEach((node, call) -> Optional.ofNullable(call.join()).ifPresent(answer -> answers.put(node, answer)));
        return new Answers(answers);
    }

    /** Those that came. */
    private record Answers(Map<String, byte[]> byNode) {
        boolean areOfMost(Placement controller) {
            return 2 * controller.members().stream().filter(byNode::containsKey).count()
                    > controller.members().size();
        }

        void requireMostOf(Placement controller) {
            if (!areOfMost(controller)) {
                throw tooFew();
            }
        }

        static Refusal tooFew() {
            return new Refusal(503, "Too few of the controller's nodes answer for connectors' bookmarks. Try again.");
        }

        List<Entry> newestEntries() {
            return BookmarkFile.newestOfEach(byNode.values().stream()
                    .flatMap(answer -> Json.read(answer, Entries.class).entries().stream())
                    .toList());
        }
    }
}
