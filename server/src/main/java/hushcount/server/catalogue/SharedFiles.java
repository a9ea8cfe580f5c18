package hushcount.server.catalogue;

import hushcount.env.Environment;
import hushcount.privacy.Prices;
import hushcount.server.admin.PriceCheck;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.FileCopier;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Roster;
import hushcount.server.view.StoredCatalogue;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
    private static final Duration REST = Duration.ofSeconds(1);
    private static final int SCRUBBED_BYTES_PER_STEP = 1 << 20;

    /** A file outlives its naming by this long, for the readers of an older view and for a change that is under way. */
    private static final Duration GRACE = Duration.ofMinutes(10);

    /** Of one large file. A few copies that end soon become sources themselves, where many at once would all end late. */
    private static final int MOST_BORROWERS = 2;

    /** A large file may take about so many tries to reach the last of hundreds of nodes. */
    private static final int MISSES_TO_WARN = 60;

    /** Such a file, like the empty catalogue that removes a large one, is taken even by a disk at its reserve. */
    public static final long SMALL_BYTES = 1 << 20;

    /** What waits for a file. Only releases are worth the disk's reserve, without which ingest stops. */
    public enum Need {
        READS,
        RELEASES
    }

    /** How the search for a file has ended. */
    private enum Search {
        NOT_FOUND,
        NO_ANSWER,
        NOT_COPIED,
        HERE
    }

    private final Environment env;
    private final Path root;
    private final Path drafts;
    private final ClusterView views;
    private final Peers peers;
    private final FileCopier copier;
    private final DiskGuard disk;
    private final Worker worker;
    private final StoredPrices prices = new StoredPrices(this::pathOf);
    private final Map<String, CheckedFile> held = new ConcurrentHashMap<>();
    private final Map<String, Long> wantedNanos = new ConcurrentHashMap<>();
    /** Those that the view has named since they were last offered, so that no change that is under way needs them. */
    private final Set<String> onceNamed = ConcurrentHashMap.newKeySet();

    private final Set<String> lost = ConcurrentHashMap.newKeySet();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final Map<String, Integer> misses = new HashMap<>();
    private final AtomicLong draftCount = new AtomicLong();
    private final PriceKeeper priceKeeper;
    private volatile List<String> followed = List.of();

    public SharedFiles(
            Environment env, Path directory, ClusterView views, Peers peers, FileCopier copier, DiskGuard disk)
            throws IOException {
        this.env = env;
        this.views = views;
        this.peers = peers;
        this.copier = copier;
        this.disk = disk;
        root = Directories.create(directory.resolve("files"));
        drafts = directory.resolve("drafts");
        Directories.deleteTree(drafts);
        Directories.create(drafts);
        copier.serve(KIND, this::offer);
        peers.register(PeerMethod.KEEP_SHARED_FILE, this::keep);
        priceKeeper = new PriceKeeper(env, prices);
        worker = new Worker(env, "shared-files", this::followView);
        views.onChange(() -> {
            View view = views.current();
            if (view != null && !view.sharedFiles().equals(followed)) {
                worker.wake();
            }
        });
        worker.start();
    }

    @Override
    public Optional<CheckedFile> content(String id) {
        return Optional.ofNullable(held.get(id)).filter(file -> !file.isDamaged());
    }

    @Override
    public boolean isLost(String id) {
        return lost.contains(id) && content(id).isEmpty();
    }

    @Override
    public Optional<Prices> priceTable(String file) {
        return prices.table(file);
    }

    public @Nullable PriceCheck priceCheck() {
        return priceKeeper.result();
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
        Directories.sync(draft);
        CheckedFile content = open(draft);
        hold(draft, content);
        return content.id();
    }

    /** The same for a small file's bytes. */
    public String add(byte[] content) throws IOException {
        Path draft = draft();
        try {
            return add(Files.write(draft, content));
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Completes once that node has synced a copy of a file that is here. */
    public CompletableFuture<byte[]> copyTo(String node, String id, Need need) {
        ByteWriter request = new ByteWriter()
                .writeByte(VERSION)
                .writeString(id)
                .writeString(peers.self())
                .writeBoolean(need == Need.RELEASES);
        return peers.call(Peers.Lane.FILES, node, PeerMethod.KEEP_SHARED_FILE, request.toByteArray(), COPY_TIMEOUT);
    }

    @Override
    public void close() {
        worker.close();
        List.copyOf(held.keySet()).forEach(this::release);
    }

    private CheckedFile open(Path file) throws IOException {
        return CheckedFile.open(file, worker::wake);
    }

    /** Empty if the file is missing, cannot be read, or has other bytes. */
    private Optional<CheckedFile> openIfSound(Path file, String id) {
        try {
            CheckedFile content = open(file);
            if (content.id().equals(id)) {
                return Optional.of(content);
            }
            content.close();
        } catch (IOException e) {
            LOG.debug("{} cannot be read", file, e);
        }
        return Optional.empty();
    }

    private CompletableFuture<byte[]> keep(byte[] bytes) {
        ByteReader request = new ByteReader(bytes);
        request.expectVersion(VERSION, "a shared file's offer");
        String id = request.readString();
        String holder = request.readString();
        Need need = request.readBoolean() ? Need.RELEASES : Need.READS;
        noteOffer(id);
        return CompletableFuture.supplyAsync(
                () -> {
                    inspect(id, need);
                    if (content(id).isEmpty() && fetch(id, holder, need) != Search.HERE) {
                        throw new IllegalStateException(peers.self() + " could not copy the file");
                    }
                    return new byte[0];
                },
                env::spawn);
    }

    private Duration followView() throws IOException {
        View view = views.current();
        if (view == null) {
            return REST;
        }
        List<String> named = view.sharedFiles();
        followed = named;

        // A catalogue can take minutes, which releases must not wait for.
        for (Need need : List.of(Need.RELEASES, Need.READS)) {
            for (String id : named) {
                if (needOf(id, view) == need) {
                    seek(view, id, need);
                }
            }
        }
        lost.retainAll(named);
        onceNamed.addAll(named);
        List<String> ofClosedDays =
                view.priceTables().filter(id -> !named.contains(id)).toList();
        priceKeeper.step(
                view, ofClosedDays, id -> noteWhether(fetchFromAny(view, id, Need.RELEASES) == Search.HERE, id));
        ofClosedDays.forEach(this::release);
        Set<String> kept = Stream.concat(named.stream(), ofClosedDays.stream()).collect(Collectors.toSet());
        misses.keySet().retainAll(kept);
        // A controller that was rolled back may have forgotten a file.
        if (!view.progress().halted()) {
            deleteAllBut(kept);
        }
        return REST;
    }

    private void seek(View view, String id, Need need) throws IOException {
        inspect(id, need);
        Search search = content(id).isPresent() || load(id) ? Search.HERE : fetchFromAny(view, id, need);
        noteWhether(search == Search.HERE, id);
        if (search == Search.NOT_FOUND) {
            lost.add(id);
        } else {
            lost.remove(id);
        }
    }

    /** Most of the controller's nodes had the file, so it is not given up until most have said that they lack it. */
    private Search fetchFromAny(View view, String id, Need need) {
        Roster roster = view.topology().roster();
        Map<String, Search> answers = new HashMap<>(Map.of(peers.self(), Search.NOT_FOUND));
        for (String node : FileSources.toAsk(roster, peers.self(), misses.getOrDefault(id, 0), env.random())) {
            answers.put(node, fetch(id, node, need));
            if (answers.get(node) == Search.HERE) {
                return Search.HERE;
            }
        }
        if (answers.containsValue(Search.NOT_COPIED)) {
            return Search.NOT_COPIED;
        }
        List<String> keepers = roster.controller().members();
        long denials = keepers.stream()
                .filter(node -> answers.get(node) == Search.NOT_FOUND)
                .count();
        return 2 * denials > keepers.size() ? Search.NOT_FOUND : Search.NO_ANSWER;
    }

    private void noteWhether(boolean isHere, String id) {
        if (!isHere && misses.merge(id, 1, Integer::sum) == MISSES_TO_WARN) {
            LOG.warn(
                    "No node that answers has the shared file {}, or this disk has no room for it. Releases or reads may wait.",
                    id);
        }
    }

    /** Afterwards the file has content here only if it is on the disk. One that has lost its name is written anew. */
    private void inspect(String id, Need need) {
        content(id).ifPresent(file -> {
            try {
                if (file.isAt(pathOf(id))) {
                    file.scrub(SCRUBBED_BYTES_PER_STEP);
                } else {
                    LOG.warn("{} was deleted or replaced, and will be written again", pathOf(id));
                    writeAnew(file, need);
                }
            } catch (IOException | CheckedFile.UnreadableException e) {
                LOG.debug("This copy of the shared file {} is given up", id, e);
                if (held.remove(id, file)) {
                    file.close();
                }
            }
        });
    }

    /** The mapping may be the cluster's last copy. */
    private void writeAnew(CheckedFile mapped, Need need) throws IOException {
        if (!fits(mapped.size(), need)) {
            throw new IOException("the disk has no room");
        }
        Directories.create(drafts);
        Path draft = draft();
        try {
            Files.copy(mapped.stream(), draft);
            add(draft);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** No release needs a catalogue, even a frozen one. A node without it only leaves the leading to others. */
    private static Need needOf(String id, View view) {
        StoredCatalogue stored = view.schedule().catalogue();
        boolean isCatalogue = (stored != null && stored.file().equals(id))
                || view.schedule().frozenCatalogues().contains(id);
        return isCatalogue ? Need.READS : Need.RELEASES;
    }

    /** Whether the file is on the disk, and sound. */
    private synchronized boolean load(String id) throws IOException {
        Optional<CheckedFile> sound = content(id).or(() -> openIfSound(pathOf(id), id));
        if (sound.isPresent()) {
            announce(sound.get());
        } else if (Files.exists(pathOf(id)) && !misses.containsKey(id)) {
            LOG.warn("{} is damaged, and will be copied again", pathOf(id));
        }
        return sound.isPresent();
    }

    /** Until the view names a file, only the controller's nodes copy it, and they have nobody else to ask. */
    private FileCopier.Offer offer(String id) throws IOException {
        Path file = pathOf(id);
        View view = views.current();
        return Files.size(file) > SMALL_BYTES
                        && view != null
                        && view.sharedFiles().contains(id)
                ? new FileCopier.Offer(root, List.of(file), MOST_BORROWERS)
                : new FileCopier.Offer(root, List.of(file));
    }

    private Search fetch(String id, String node, Need need) {
        Path folder = draft();
        var isOffered = new AtomicBoolean();
        try {
            try {
                copier.fetch(node, KIND, id, folder, bytes -> {
                    isOffered.set(true);
                    lost.remove(id);
                    return fits(bytes, need);
                });
                Optional<CheckedFile> sound = openIfSound(folder.resolve(id), id);
                if (sound.isPresent()) {
                    hold(folder.resolve(id), sound.get());
                }
                return sound.isPresent() ? Search.HERE : Search.NOT_FOUND;
            } finally {
                Directories.deleteTree(folder);
            }
        } catch (IOException e) {
            LOG.debug("The shared file {} did not come from {}", id, node, e);
            return isOffered.get() ? Search.NOT_COPIED : FileCopier.isDenial(e) ? Search.NOT_FOUND : Search.NO_ANSWER;
        }
    }

    private boolean fits(long bytes, Need need) {
        return bytes < (need == Need.RELEASES || bytes <= SMALL_BYTES ? disk.freeBytes() : disk.roomBytes());
    }

    private synchronized void noteOffer(String id) {
        wantedNanos.put(id, env.nanoTime());
        onceNamed.remove(id);
    }

    private synchronized void hold(Path synced, CheckedFile content) throws IOException {
        try {
            Directories.create(root);
            Directories.move(synced, pathOf(content.id()));
        } catch (IOException e) {
            content.close();
            throw e;
        }
        noteOffer(content.id());
        announce(content);
    }

    private void announce(CheckedFile content) {
        CheckedFile replaced = held.put(content.id(), content);
        if (replaced != null && !replaced.equals(content)) {
            replaced.close();
        }
        listeners.forEach(Runnable::run);
    }

    /** A mapping would keep a deleted file's space. */
    private void release(String id) {
        Optional.ofNullable(held.remove(id)).ifPresent(CheckedFile::close);
    }

    private synchronized void deleteAllBut(Set<String> named) throws IOException {
        long now = env.nanoTime();
        for (Path file : Directories.list(root)) {
            String id = String.valueOf(file.getFileName());
            long wanted = wantedNanos.merge(id, now, (last, _) -> named.contains(id) ? now : last);
            boolean inTheWay = !named.contains(id) && onceNamed.contains(id) && !disk.hasRoom();
            if (inTheWay || now - wanted > GRACE.toNanos()) {
                release(id);
                onceNamed.remove(id);
                wantedNanos.remove(id);
                Directories.deleteTree(file);
            }
        }
    }

    private Path pathOf(String id) {
        if (!id.matches("[0-9a-f]{64}")) {
            throw new IllegalArgumentException("that is not the id of a shared file");
        }
        return root.resolve(id);
    }
}
