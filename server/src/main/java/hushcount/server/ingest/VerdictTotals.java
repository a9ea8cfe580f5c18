package hushcount.server.ingest;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Publication;
import hushcount.server.view.RealTime;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The verdicts that this node gave to producers, in a file for each day. They are exact counts, for operators only. A
 * crash loses those of the last few seconds, which {@link VerdictLosses} then says.
 */
final class VerdictTotals implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VerdictTotals.class);
    private static final FileFormat FORMAT = new FileFormat("VTOT", 1);
    private static final Duration SAVE_EVERY = Duration.ofSeconds(2);

    private final Environment env;
    private final Genesis genesis;
    private final String self;
    private final Path directory;
    private final Path startMark;
    private final ClusterView views;
    private final AtomicReference<@Nullable View> firstView = new AtomicReference<>();
    private final Map<Integer, VerdictsBySource> unsaved = new ConcurrentHashMap<>();
    /** What a day's file should hold. A write that failed may have replaced the file or not. */
    private final Map<Integer, VerdictsBySource> unwritten = new HashMap<>();
    // One thread reads and writes the files, so a tally is never seen in both places or in neither.
    private final ExecutorService files;
    private final VerdictLosses losses;
    private final StartAnnouncer announcer;
    private boolean newDisk;
    private int markedStarts;
    private volatile boolean isStartOnDisk;
    private boolean closed;

    /** @param losses a sentence for each share of the day's verdicts that may be lost */
    record Day(VerdictsBySource tally, List<String> losses) {}

    /** @param startMark a file off the data's disk, which counts the node's starts, and so shows an emptied or old disk */
    VerdictTotals(Environment env, Genesis genesis, Peers peers, Path directory, Path startMark, ClusterView views)
            throws IOException {
        this.env = env;
        this.genesis = genesis;
        self = peers.self();
        this.startMark = startMark;
        this.views = views;
        files = env.pool("verdict-totals", Urgency.BULK, 1);
        newDisk = !Files.exists(directory);
        this.directory = Directories.create(directory);
        losses = new VerdictLosses(directory.resolve("losses"), self);
        long run = env.random().nextLong();
        losses.noteStart(startsInMark(), run);
        if (newDisk && Files.exists(startMark)) {
            losses.noteNewDisk();
        }
        announcer = new StartAnnouncer(peers, files, losses, run);
        StartRegister register = new StartRegister(directory.resolve("starts"));
        views.onChange(() -> firstView.compareAndSet(null, views.current()));
        save(false);
        peers.register(
                PeerMethod.ENTER_START,
                start -> CompletableFuture.supplyAsync(
                        () -> Json.write(register.enter(Json.read(start, StartRegister.Start.class))), files));
        saveSoon();
    }

    /** The mark is empty in stored formats 1 and 2, and may be after a power cut. */
    private int startsInMark() throws IOException {
        byte[] mark = Files.exists(startMark) ? Files.readAllBytes(startMark) : new byte[0];
        return mark.length == Integer.BYTES ? ByteBuffer.wrap(mark).getInt() : 0;
    }

    private void saveSoon() {
        env.schedule(
                SAVE_EVERY,
                () -> files.execute(() -> {
                    saveSoon();
                    save(false);
                    var _ = announce();
                }));
    }

    /** Tries to save before the next turn. */
    CompletableFuture<Void> saveNow() {
        return CompletableFuture.runAsync(() -> save(false), files);
    }

    /** Whether a later run could tell that this one has been. Until then its verdicts could be lost without a trace. */
    boolean hasLeftATrace() {
        return isStartOnDisk || announcer.isChecked();
    }

    void add(int day, VerdictsBySource tally) {
        unsaved.merge(day, tally, VerdictsBySource::plus);
    }

    /** The day that verdicts are filed under now. Between clocks that disagree, the releases show how late it is at least. */
    int today(View view) {
        RealTime now = views.clusterTime(view, env);
        Publication published = view.progress().published();
        int reached = published == null ? view.topology().origin().firstMinute() : published.minute() + 1;
        long earliest = now.earliestOr(env.currentTimeMillis());
        return Minutes.day(Minutes.of(Math.clamp(Minutes.startMillis(reached), earliest, now.latestMillis())));
    }

    CompletableFuture<Day> of(int day) {
        return CompletableFuture.completedFuture(day)
                .thenComposeAsync(_ -> announce(), files)
                .thenApplyAsync(
                        _ -> {
                            observe();
                            VerdictsBySource tally = saved(day).plus(unsaved.getOrDefault(day, VerdictsBySource.EMPTY));
                            List<String> lost = new ArrayList<>(losses.of(day));
                            if (!losses.isChecked()) {
                                lost.add(self
                                        + " has just started, and has not heard yet whether its folder is an old one.");
                            }
                            return new Day(tally, lost);
                        },
                        files);
    }

    private CompletableFuture<?> announce() {
        View view = observe();
        return view != null
                ? announcer.announceTo(view.topology().roster().controller().members())
                : CompletableFuture.completedFuture(null);
    }

    /** Null while this node lacks a view or the time. */
    private @Nullable View observe() {
        View view = views.current();
        if (view == null || !views.clusterTime(view, env).isKnown()) {
            return null;
        }
        if (newDisk && replacesAFounder(Objects.requireNonNullElse(firstView.get(), view))) {
            losses.noteNewDisk();
        }
        newDisk = false;
        losses.observe(
                today(view),
                view.topology().roster().nodes().stream().map(NodeAddress::id).toList());
        losses.noteLostThrough(view.progress().lostThroughMinute());
        // Only the operator can say whether copied folders were moved or put back.
        if (announcer.isChecked() && !view.progress().copied()) {
            losses.noteChecked();
        }
        return view;
    }

    /** A machine that got a fresh folder has no start mark, but finds its cluster long under way. */
    private boolean replacesAFounder(View first) {
        Publication published = first.progress().published();
        return published != null
                && published.minute() > first.topology().origin().firstMinute()
                && genesis.nodes().stream().anyMatch(node -> node.id().equals(self));
    }

    private void save(boolean closing) {
        closed |= closing;
        observe();
        try {
            for (int day : List.copyOf(unsaved.keySet())) {
                VerdictsBySource before = saved(day);
                unwritten.put(day, before.plus(Objects.requireNonNull(unsaved.remove(day))));
            }
            for (int day : List.copyOf(unwritten.keySet())) {
                AtomicFile.write(file(day), FORMAT, Json.write(Objects.requireNonNull(unwritten.get(day))));
                unwritten.remove(day);
                losses.noteFiled(day);
            }
            losses.save(closed);
            isStartOnDisk = true;
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Cannot save the verdict totals: {}", e.toString());
        }
        markStart();
    }

    /** Also if the data's disk has taken nothing, since the next start then finds that disk behind. */
    private void markStart() {
        try {
            if (markedStarts != losses.starts()) {
                Files.write(
                        startMark,
                        ByteBuffer.allocate(Integer.BYTES)
                                .putInt(losses.starts())
                                .array());
                markedStarts = losses.starts();
                isStartOnDisk = true;
            }
        } catch (IOException e) {
            LOG.warn("Cannot count this start in {}: {}", startMark, e.toString());
        }
    }

    private VerdictsBySource saved(int day) {
        VerdictsBySource inMemory = unwritten.get(day);
        if (inMemory != null) {
            return inMemory;
        }
        if (!Files.exists(file(day))) {
            losses.noteNoFile(day);
            return VerdictsBySource.EMPTY;
        }
        losses.noteFiled(day);
        try {
            return Json.read(AtomicFile.read(file(day), FORMAT), VerdictsBySource.class);
        } catch (DamagedFileException e) {
            LOG.warn("This node's verdict totals of {} start again from 0: {}", Minutes.formatDay(day), e.getMessage());
            losses.noteDamage(day);
            return VerdictsBySource.EMPTY;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path file(int day) {
        return directory.resolve(Minutes.formatDay(day));
    }

    @Override
    public void close() {
        files.execute(() -> save(true));
        files.close();
    }
}
