package hushcount.server.counter;

import hushcount.env.Environment;
import hushcount.privacy.noise.Salts;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.catalogue.KnownKey;
import hushcount.server.catalogue.KnownKeysFile;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.counter.copy.Backups;
import hushcount.server.counter.copy.Handover;
import hushcount.server.counter.copy.PeerFiles;
import hushcount.server.counter.copy.RemoteDays;
import hushcount.server.counter.copy.ShardCopy;
import hushcount.server.counter.copy.ShardStore;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.journal.Journal;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.serve.ClusterReader;
import hushcount.server.counter.serve.ReadServer;
import hushcount.server.identity.Genesis;
import hushcount.server.peer.Peers;
import hushcount.server.shuffle.feed.DeltaFeed;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.FileCopier;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/** A node's counters. They follow the view from the moment they are made. */
public final class CounterService implements AutoCloseable {
    private static final Duration BETWEEN_HANDOVERS = Duration.ofSeconds(2);
    private static final Duration BETWEEN_MEASUREMENTS = Duration.ofSeconds(1);

    private final ClusterView views;
    private final Journal journal;
    private final Copies copies;
    private final Driver driver;
    private final Checkpointer checkpointer;
    private final ArchiveMaintenance maintenance;
    private final ReadServer server;
    private final CounterReader reader;
    private final Backups backups;
    private final RemoteDays remoteDays;
    private final Worker handing;
    private final RememberedMemory remembered;
    private final Worker remembering;

    /**
     * @param leastJournalBytes {@link Journal#USUAL_LEAST_BYTES}, except in tests
     * @param loadsWait while it holds, no copy begins to read its files
     */
    public CounterService(
            Environment env,
            Genesis genesis,
            Path directory,
            ClusterView views,
            Peers peers,
            DeltaFeed feed,
            FileCopier copier,
            DiskGuard disk,
            LocalFiles files,
            int leastJournalBytes,
            BooleanSupplier loadsWait,
            PrometheusRegistry metrics) {
        KeyHasher hasher = new KeyHasher(genesis.countKey());
        this.views = views;
        journal = new Journal(env, directory.resolve("journal"), disk, leastJournalBytes);
        copies = new Copies(
                env,
                directory,
                disk,
                journal,
                peers.self(),
                hasher,
                (day, shard) -> knownKeys(files, day, shard),
                files);
        PeerFiles peerFiles = new PeerFiles(env, peers, copier, disk, copies::get);
        driver = new Driver(env, copies, views, feed, peerFiles, new MinuteDelays(env, metrics), loadsWait);
        checkpointer = new Checkpointer(env, copies, journal, views, driver::wake);
        remoteDays = new RemoteDays(env, views, disk, copies::get);
        maintenance = new ArchiveMaintenance(env, copies, views, peerFiles, remoteDays, driver::wake);
        server = new ReadServer(env, peers, views, hasher, files, this::store, remoteDays);
        reader = new ClusterReader(env, genesis, peers, files);
        backups = new Backups(env, directory.resolve("backups"), peers, copier, peerFiles, views, hasher, copies::get);
        Handover handover = new Handover(directory.resolve("handover"), peerFiles, backups);
        handing = new Worker(env, "counter-handover", () -> handOver(handover));
        remembered = new RememberedMemory(env, directory.resolveSibling("counter-memory"), env.memoryBytes());
        remembering = new Worker(env, "counter-memory", this::rememberMemory);
        gauge(
                metrics,
                "missing_days",
                "Closed days of a shard that this node should hold and does not",
                this::missingDays);
        gauge(metrics, "unarchived_days", "Closed days of a shard that are still in memory", this::unarchivedDays);
        gauge(metrics, "keys", "Keys of open days in this node's copies", ShardStore::keyCount);
        gauge(metrics, "off_heap_bytes", "Memory of open days, without mapped files", ShardStore::offHeapBytes);
        gauge(metrics, "unsaved_bytes", "Closed minutes that wait for a checkpoint", ShardStore::unsavedBytes);
        GaugeWithCallback.builder()
                .name("hushcount_counter_behind_seconds")
                .help("For how long the counters have not kept up with the ledgers' rows")
                .callback(callback -> callback.call(behindFor().toMillis() / 1e3))
                .register(metrics);
        views.onChange(() -> {
            driver.wake();
            checkpointer.wake();
        });
        driver.start();
        checkpointer.start();
        maintenance.start();
        handing.start();
        remembering.start();
    }

    /** To be called when a shared file has arrived, for which a minute may be waiting. */
    public void wake() {
        driver.wake();
    }

    public CounterReader reader() {
        return reader;
    }

    /** The memory of open days that the system cannot page out. After a start, it is what they will take once they have loaded. */
    public long residentBytes() {
        return Math.max(copies.pages().residentBytes(), remembered.expectedBytes());
    }

    /** Whether the node may take events that bring more keys. */
    public boolean hasRoom() {
        return copies.pages().hasRoom();
    }

    /** Changes while a copy counts the rows of minutes that are published already. */
    public long catchUpSteps() {
        return copies.all().stream().mapToLong(ShardCopy::catchUpSteps).sum();
    }

    /** For how long the counters have not kept up with the ledgers; zero while they do. */
    public Duration behindFor() {
        return driver.behindFor();
    }

    /** Whether they are behind because a copy was loaded, as after a restart. */
    public boolean isRecounting() {
        return driver.isRecounting();
    }

    /** Whether a copy reads its files. */
    public boolean isLoading() {
        return copies.all().stream().anyMatch(ShardCopy::isLoading);
    }

    public RemoteDays remoteDays() {
        return remoteDays;
    }

    /** Empty unless this node holds the shard. */
    public Optional<ShardStore> store(int shard) {
        return copies.get(shard).map(ShardCopy::store);
    }

    public Backups backups() {
        return backups;
    }

    public List<CounterCopy> report() {
        View view = views.current();
        return view == null
                ? List.of()
                : copies.all().stream().map(copy -> copy.report(view)).toList();
    }

    /**
     * Where the ledgers' streams stood at the end of the minute before {@code view.progress().nextMinute()}; empty
     * if no copy on this node can say. Every counter shard has the same answer.
     */
    public Optional<List<Cursor>> publishedCursors(View view) {
        return copies.all().stream()
                .flatMap(copy -> copy.publishedCursors(view).stream())
                .findFirst();
    }

    /** For a judge that knows the day's secret, and takes the noise off. Empty if no copy on this node can say. */
    public Optional<Salts> saltsThrough(Publication published) {
        return copies.all().stream()
                .flatMap(copy -> copy.store().saltsThrough(published).stream())
                .findFirst();
    }

    /** Saves nothing more: a stop is the same as a crash. */
    @Override
    public void close() {
        driver.close();
        checkpointer.close();
        maintenance.close();
        handing.close();
        remembering.close();
        remoteDays.close();
        server.close();
        copies.close();
        journal.close();
    }

    private Duration rememberMemory() throws IOException {
        boolean areLoading = views.current() == null
                || isLoading()
                || (isRecounting() && behindFor().isPositive());
        remembered.note(copies.pages().residentBytes(), areLoading);
        return BETWEEN_MEASUREMENTS;
    }

    private Duration handOver(Handover handover) throws IOException {
        for (var stray : copies.toHandOver().entrySet()) {
            View view = Objects.requireNonNull(views.current());
            if (!view.progress().halted() && handover.advance(view, stray.getKey(), stray.getValue())) {
                copies.deleteHandedOver(view, stray.getKey());
            }
        }
        View view = views.current();
        if (view != null
                && !view.progress().halted()
                && !view.schedule().cutOffEnds().isEmpty()) {
            for (ShardCopy copy : copies.all()) {
                handover.passOnCutOffEnds(view, copy);
            }
        }
        return BETWEEN_HANDOVERS;
    }

    private static Optional<List<KnownKey>> knownKeys(LocalFiles files, Day day, int shard) {
        try {
            return Optional.ofNullable(day.plan().knownKeys())
                    .flatMap(files::content)
                    .map(file -> KnownKeysFile.read(
                            file, hash -> Genesis.counterShardOf(hash, day.counterShards()) == shard));
        } catch (CheckedFile.UnreadableException beingReplaced) {
            return Optional.empty();
        }
    }

    private long missingDays(ShardStore store) {
        View view = views.current();
        return view == null ? 0 : store.lackedDays(view).size();
    }

    private long unarchivedDays(ShardStore store) {
        View view = views.current();
        return view == null ? 0 : store.unarchivedDays(view);
    }

    private void gauge(PrometheusRegistry metrics, String name, String help, ToLongFunction<ShardStore> ofShard) {
        GaugeWithCallback.builder()
                .name("hushcount_counter_" + name)
                .help(help)
                .callback(callback -> callback.call((double) copies.all().stream()
                        .map(ShardCopy::store)
                        .mapToLong(ofShard)
                        .sum()))
                .register(metrics);
    }
}
