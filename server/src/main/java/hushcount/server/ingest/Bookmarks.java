package hushcount.server.ingest;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.server.admin.Refusal;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Roster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how far each connector has read its source. Kafka forgets that when a group is idle for a week or its topic is made
 * again, and the connector could then not tell deleted records that it never read from those before its time.
 *
 * <p>A bookmark is written to the controller's nodes and read from a majority of them, but it is no part of the controller's log: it
 * changes every few seconds, and an old one only makes a connector report too large a gap.
 */
public final class Bookmarks {
    public static final String HTTP_PATH = "/v1/ingest/bookmarks";

    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int MOST_NAME_CHARS = 64;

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

    Bookmarks(Environment env, Peers peers, Supplier<Roster> roster, Path file) {
        this.env = env;
        this.peers = peers;
        this.roster = roster;
        BookmarkFile own = new BookmarkFile(file);
        peers.register(
                PeerMethod.SAVE_BOOKMARKS,
                request -> CompletableFuture.supplyAsync(
                        () -> {
                            own.add(Json.read(request, BookmarkFile.Entries.class));
                            return new byte[0];
                        },
                        env::spawn));
        peers.register(
                PeerMethod.READ_BOOKMARKS,
                request -> CompletableFuture.supplyAsync(
                        () -> Json.write(own.of(Json.read(request, String.class))), env::spawn));
    }

    /** Returns once most of the controller's nodes have synced them. */
    public void save(Places places) {
        long now = env.currentTimeMillis();
        BookmarkFile.Entries entries = new BookmarkFile.Entries(places.places().stream()
                .map(place -> new BookmarkFile.Entry(place, now))
                .toList());
        Roster nodes = roster.get();
        ask(nodes.controller().members(), nodes, PeerMethod.SAVE_BOOKMARKS, Json.write(entries));
    }

    /** Asks every node, since the controller may have moved while the reader was stopped. */
    public Places of(String reader) {
        Roster nodes = roster.get();
        List<String> all = nodes.nodes().stream().map(NodeAddress::id).toList();
        List<BookmarkFile.Entry> found = new ArrayList<>();
        for (byte[] answer : ask(all, nodes, PeerMethod.READ_BOOKMARKS, Json.write(reader))) {
            found.addAll(Json.read(answer, BookmarkFile.Entries.class).entries());
        }
        return new Places(BookmarkFile.newestOfEach(found).stream()
                .map(BookmarkFile.Entry::place)
                .toList());
    }

    /** The answers that came, if most of the controller's nodes gave one. */
    private List<byte[]> ask(List<String> asked, Roster nodes, int method, byte[] request) {
        Map<String, CompletableFuture<byte @Nullable []>> calls = new LinkedHashMap<>();
        for (String node : asked) {
            calls.put(
                    node,
                    peers.call(Peers.Lane.REQUESTS, node, method, request, TIMEOUT)
                            .<byte @Nullable []>handle((answer, _) -> answer));
        }
        List<String> controllers = nodes.controller().members();
        List<byte[]> answers = new ArrayList<>();
        int fromControllers = 0;
        for (var call : calls.entrySet()) {
            byte[] answer = call.getValue().join();
            if (answer != null) {
                answers.add(answer);
                fromControllers += controllers.contains(call.getKey()) ? 1 : 0;
            }
        }
        if (2 * fromControllers <= controllers.size()) {
            throw new Refusal(503, "Too few of the controller's nodes answer for connectors' bookmarks. Try again.");
        }
        return answers;
    }
}
