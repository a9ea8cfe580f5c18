package hushcount.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.rpc.RpcHandler;
import hushcount.server.identity.NodeAddress;
import hushcount.server.ingest.Bookmarks.Place;
import hushcount.server.ingest.Bookmarks.Places;
import hushcount.server.peer.Peers;
import hushcount.server.view.Placement;
import hushcount.server.view.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Five nodes, of which three run the controller. */
class BookmarksTest {
    private static final List<String> NODES = List.of("n1", "n2", "n3", "n4", "n5");
    private static final Place FIRST = new Place("group", 0, "topic", 3);
    private static final Place SECOND = new Place("group", 1, "topic", 7);

    private final Map<String, RpcHandler> handlers = new HashMap<>();
    private final Map<String, Bookmarks> nodes = new HashMap<>();
    private List<String> controller = List.of("n1", "n2", "n3");
    private Set<String> down = Set.of();

    @TempDir
    Path folder;

    @BeforeEach
    void start() {
        for (String id : NODES) {
            nodes.put(id, new Bookmarks(Environment.SYSTEM, new Network(id), this::roster, folder.resolve(id)));
        }
    }

    private Roster roster() {
        List<NodeAddress> addresses =
                NODES.stream().map(id -> new NodeAddress(id, id, 7700, "")).toList();
        return new Roster(1, addresses, Placement.on(controller));
    }

    @Test
    void theyOutlastEveryNodeThatSavedThem() throws InterruptedException {
        nodes.get("n1").save(new Places(List.of(FIRST)));
        nodes.get("n4").catchUpToJoin(roster());
        controller = List.of("n4", "n5");
        down = Set.of("n1", "n2", "n3");

        assertThat(nodes.get("n5").of("group").places()).containsExactly(FIRST);
    }

    @Test
    void aMemberWithAnEmptyDiskCatchesUp() throws IOException {
        nodes.get("n1").save(new Places(List.of(FIRST)));
        for (String member : controller) {
            Files.delete(folder.resolve(member));
            nodes.get(member).keepUp(roster());
        }

        assertThat(nodes.get("n5").of("group").places()).containsExactly(FIRST);
    }

    @Test
    void aRestoreBringsBackWhatIsLostAndUndoesNothingLater() throws IOException {
        var old =
                new BookmarkFile.Entries(List.of(new BookmarkFile.Entry(FIRST, 1), new BookmarkFile.Entry(SECOND, 1)));
        new BookmarkFile(folder.resolve("n1")).add(old);
        JsonNode backup = nodes.get("n4").backUp().orElseThrow();
        Files.delete(folder.resolve("n1"));
        Place later = new Place("group", 0, "topic", 1);
        nodes.get("n1").save(new Places(List.of(later)));

        nodes.get("n5").restore(backup);

        assertThat(nodes.get("n2").of("group").places()).containsExactlyInAnyOrder(later, SECOND);
    }

    @Test
    void oldPartitionsMakeRoomForANewReaderButNoReaderIsForgotten() {
        var full = new BookmarkFile.Entries(IntStream.range(0, BookmarkFile.MOST_ENTRIES)
                .mapToObj(n -> new BookmarkFile.Entry(new Place(n < 2 ? "oldest" : "wide", n, "topic", 1), n))
                .toList());
        var later = new BookmarkFile.Entries(
                List.of(new BookmarkFile.Entry(FIRST, 100_000), new BookmarkFile.Entry(SECOND, 100_000)));
        var file = new BookmarkFile(folder.resolve("n1"));
        file.add(full);

        assertThat(file.add(later)).isTrue();

        assertThat(file.of("group")).isEqualTo(later);
        assertThat(file.of("oldest").entries()).hasSize(1);
        assertThat(file.all().entries()).hasSize(BookmarkFile.MOST_ENTRIES);
    }

    @Test
    void aReaderPastTheLimitIsRefusedAndCostsNoOtherItsPlace() {
        nodes.get("n1").save(new Places(List.of(FIRST)));
        Places many = new Places(IntStream.range(0, BookmarkFile.MOST_ENTRIES)
                .mapToObj(reader -> new Place("reader" + reader, 0, "topic", 0))
                .toList());

        assertThatThrownBy(() -> nodes.get("n1").save(many)).hasMessageContaining("the limit");
        assertThat(nodes.get("n1").of("group").places()).containsExactly(FIRST);
    }

    @Test
    void eachMembersPlacesAreReadWhicheverNodeIsDownAndAfterARestart() {
        down = Set.of("n1");
        nodes.get("n4").save(new Places(List.of(FIRST, new Place("other", 0, "topic", 9))));
        down = Set.of("n2");
        nodes.get("n5").save(new Places(List.of(SECOND)));
        start();
        down = Set.of("n3");

        assertThat(nodes.get("n1").of("group").places()).containsExactlyInAnyOrder(FIRST, SECOND);
    }

    @Test
    void aMinorityNeitherSavesNorCallsAGroupNew() {
        down = Set.of("n1", "n2");

        assertThatThrownBy(() -> nodes.get("n3").save(new Places(List.of(FIRST))))
                .hasMessageContaining("Too few");
        assertThatThrownBy(() -> nodes.get("n3").of("group")).hasMessageContaining("Too few");
    }

    @Test
    void theyOutlastAMoveOfTheControllerAndADamagedCopy() throws IOException {
        nodes.get("n1").save(new Places(List.of(FIRST)));
        controller = List.of("n3", "n4", "n5");
        Files.writeString(folder.resolve("n3"), "rot");

        assertThat(nodes.get("n5").of("group").places()).containsExactly(FIRST);
    }

    @Test
    void theLaterPlaceWinsThoughItIsFurtherBack() {
        BookmarkFile.Entry rewound = new BookmarkFile.Entry(new Place("group", 0, "topic", 1), 20);

        assertThat(BookmarkFile.newestOfEach(List.of(new BookmarkFile.Entry(FIRST, 10), rewound)))
                .containsExactly(rewound);
    }

    @Test
    void aPlaceThatAWrongClockDatedAheadIsReplacedByTheNextOne() {
        var ahead = new BookmarkFile.Entries(List.of(new BookmarkFile.Entry(FIRST, Long.MAX_VALUE / 2)));
        controller.forEach(node -> new BookmarkFile(folder.resolve(node)).add(ahead));
        Place next = new Place("group", 0, "topic", 500);

        down = Set.of("n1");
        nodes.get("n4").save(new Places(List.of(next)));
        down = Set.of("n2");

        assertThat(nodes.get("n4").of("group").places()).containsExactly(next);
    }

    private final class Network implements Peers {
        private final String self;

        Network(String self) {
            this.self = self;
        }

        @Override
        public String self() {
            return self;
        }

        @Override
        public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
            return down.contains(node)
                    ? CompletableFuture.failedFuture(new IOException("down"))
                    : handlers.get(node + "/" + method).handle(request);
        }

        @Override
        public void register(int method, RpcHandler handler) {
            handlers.put(self + "/" + method, handler);
        }
    }
}
