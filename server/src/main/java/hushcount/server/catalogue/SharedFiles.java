package hushcount.server.catalogue;

import hushcount.env.Environment;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.store.Directories;
import hushcount.server.store.FileCopier;
import hushcount.server.view.Cells;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Roster;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files that are too large for the view, which names each by its SHA-256. They never change, so they need no consensus: a
 * majority of the controller's nodes syncs one before the view names it, and then every node copies it from any other.
 */
public final class SharedFiles implements LocalFiles, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SharedFiles.class);
    private static final String KIND = "shared";
    private static final int VERSION = 1;
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(90);
    private static final Duration REST = Duration.ofMinutes(1);
    private static final Duration AFTER_MISS = Duration.ofSeconds(1);

    /** A file outlives its naming by this long, for the readers of an older view and for a change that is under way. */
    private static final Duration GRACE = Duration.ofMinutes(10);

    /** A cell's heads may still be copying the file themselves. */
    private static final int TRIES_WITHIN_CELL = 5;

    private final Environment env;
    private final Path root;
    private final Path drafts;
    private final ClusterView views;
    private final Peers peers;
    private final FileCopier copier;
    private final Worker worker;
    private final Map<String, MemorySegment> held = new ConcurrentHashMap<>();
    private final Map<String, Long> wantedNanos = new ConcurrentHashMap<>();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final Map<String, Integer> misses = new HashMap<>();
    private final AtomicLong draftCount = new AtomicLong();

    public SharedFiles(Environment env, Path directory, ClusterView views, Peers peers, FileCopier copier)
            throws IOException {
        this.env = env;
        this.views = views;
        this.peers = peers;
        this.copier = copier;
        root = Directories.create(directory.resolve("files"));
        drafts = directory.resolve("drafts");
        Directories.deleteTree(drafts);
        Directories.create(drafts);
        copier.serve(KIND, id -> new FileCopier.Offer(root, List.of(pathOf(id))));
        peers.register(PeerMethod.KEEP_SHARED_FILE, this::keep);
        worker = new Worker(env, "shared-files", this::followView);
        views.onChange(() -> {
            View view = views.current();
            if (view != null && !held.keySet().containsAll(view.sharedFiles())) {
                worker.wake();
            }
        });
        worker.start();
    }

    @Override
    public Optional<MemorySegment> content(String id) {
        return Optional.ofNullable(held.get(id));
    }

    /** The listener must not block. */
    public void onArrival(Runnable listener) {
        listeners.add(listener);
    }

    /** A new name for a file on its way to {@link #add}. The caller deletes what is left there. */
    public Path draft() {
        return drafts.resolve(Long.toString(draftCount.incrementAndGet()));
    }

    /** Moves a draft in, durably, and returns its id. */
    public String add(Path draft) throws IOException {
        MemorySegment content = map(draft);
        String id = idOf(content);
        Directories.sync(draft);
        hold(id, draft, content);
        return id;
    }

    /** Completes once that node has synced a copy of a file that is here. */
    public CompletableFuture<byte[]> copyTo(String node, String id) {
        ByteWriter request = new ByteWriter().writeByte(VERSION).writeString(id).writeString(peers.self());
        return peers.call(Peers.Lane.FILES, node, PeerMethod.KEEP_SHARED_FILE, request.toByteArray(), COPY_TIMEOUT);
    }

    @Override
    public void close() {
        worker.close();
    }

    static MemorySegment map(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
        }
    }

    private CompletableFuture<byte[]> keep(byte[] bytes) {
        ByteReader request = new ByteReader(bytes);
        request.expectVersion(VERSION, "a shared file's offer");
        String id = request.readString();
        String holder = request.readString();
        wantedNanos.put(id, env.nanoTime());
        return CompletableFuture.supplyAsync(
                () -> {
                    if (!held.containsKey(id) && !fetch(id, holder)) {
                        throw new IllegalStateException(peers.self() + " could not copy the file");
                    }
                    return new byte[0];
                },
                env::spawn);
    }

    private Duration followView() throws IOException {
        View view = views.current();
        if (view == null) {
            return AFTER_MISS;
        }
        List<String> named = view.sharedFiles();
        misses.keySet().retainAll(named);
        boolean whole = true;
        for (String id : named) {
            if (!held.containsKey(id) && !load(id) && holders(view, id).stream().noneMatch(node -> fetch(id, node))) {
                whole = false;
                if (misses.merge(id, 1, Integer::sum) == 2 * TRIES_WITHIN_CELL) {
                    LOG.warn("No node that answers has the shared file {}. Releases or reads may wait for it.", id);
                }
            }
        }
        // A controller that was rolled back may have forgotten a file.
        if (!view.progress().halted()) {
            deleteAllBut(Set.copyOf(named));
        }
        return whole ? REST : AFTER_MISS;
    }

    /** Whether the file is on the disk, and sound. */
    private boolean load(String id) throws IOException {
        try {
            MemorySegment content = map(pathOf(id));
            if (idOf(content).equals(id)) {
                announce(id, content);
                return true;
            }
            LOG.warn("{} is damaged, and will be copied again", pathOf(id));
            Files.delete(pathOf(id));
            return false;
        } catch (NoSuchFileException notCopiedYet) {
            return false;
        }
    }

    /** The controller's nodes are sure to have the file, but a cell's heads spare them in a large cluster. */
    private List<String> holders(View view, String id) {
        Roster roster = view.topology().roster();
        List<String> heads = Cells.of(roster).heads(peers.self());
        List<String> controller = new ArrayList<>(roster.controller().members());
        Collections.shuffle(controller, env.random());
        Stream<String> rest =
                heads.isEmpty() || heads.contains(peers.self()) || misses.getOrDefault(id, 0) >= TRIES_WITHIN_CELL
                        ? Stream.concat(
                                controller.stream(), roster.nodes().stream().map(NodeAddress::id))
                        : Stream.empty();
        return Stream.concat(heads.stream(), rest)
                .distinct()
                .filter(node -> !node.equals(peers.self()))
                .toList();
    }

    private boolean fetch(String id, String node) {
        Path folder = draft();
        try {
            try {
                copier.fetch(node, KIND, id, folder);
                MemorySegment content = map(folder.resolve(id));
                boolean sound = idOf(content).equals(id);
                if (sound) {
                    hold(id, folder.resolve(id), content);
                }
                return sound;
            } finally {
                Directories.deleteTree(folder);
            }
        } catch (IOException e) {
            LOG.debug("The shared file {} did not come from {}", id, node, e);
            return false;
        }
    }

    private synchronized void hold(String id, Path synced, MemorySegment content) throws IOException {
        wantedNanos.put(id, env.nanoTime());
        Directories.move(synced, pathOf(id));
        announce(id, content);
    }

    private void announce(String id, MemorySegment content) {
        held.put(id, content);
        listeners.forEach(Runnable::run);
    }

    private synchronized void deleteAllBut(Set<String> named) throws IOException {
        long now = env.nanoTime();
        for (Path file : Directories.list(root)) {
            String id = String.valueOf(file.getFileName());
            long wanted = wantedNanos.merge(id, now, (last, _) -> named.contains(id) ? now : last);
            if (now - wanted > GRACE.toNanos()) {
                held.remove(id);
                wantedNanos.remove(id);
                Directories.deleteTree(file);
            }
        }
    }

    private Path pathOf(String id) throws IOException {
        if (!id.matches("[0-9a-f]{64}")) {
            throw new IOException("that is not the id of a shared file");
        }
        return root.resolve(id);
    }

    private static String idOf(MemorySegment content) {
        try {
            MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
            sha256.update(content.asByteBuffer());
            return HexFormat.of().formatHex(sha256.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
