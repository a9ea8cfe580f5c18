package hushcount.server.node;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Minutes;
import hushcount.server.admin.NodeRelease;
import hushcount.server.admin.NodeReport;
import hushcount.server.backup.SealedBackups;
import hushcount.server.backup.continuous.ContinuousBackup;
import hushcount.server.backup.continuous.ImportMarks;
import hushcount.server.backup.continuous.ReleaseMarks;
import hushcount.server.bucket.Bucket;
import hushcount.server.catalogue.SharedFiles;
import hushcount.server.control.ControllerService;
import hushcount.server.control.Founding;
import hushcount.server.control.clock.SampledClock;
import hushcount.server.control.link.ControllerLink;
import hushcount.server.control.link.LastKnownTokens;
import hushcount.server.control.link.RosterKeeper;
import hushcount.server.control.link.SharedCatalogue;
import hushcount.server.control.orders.DeadNodes;
import hushcount.server.control.orders.SurvivorCheck;
import hushcount.server.control.plan.KnownKeysDrafter;
import hushcount.server.control.state.ControllerCopies;
import hushcount.server.control.witness.FoundingPermit;
import hushcount.server.counter.CounterService;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.ingest.IngestService;
import hushcount.server.ingest.ReceiptDesk;
import hushcount.server.ledger.LedgerLimits;
import hushcount.server.ledger.LedgerService;
import hushcount.server.peer.AddressBook;
import hushcount.server.peer.Peers;
import hushcount.server.raft.RaftHost;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.FileCopier;
import hushcount.server.view.ClockOffset;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.HeapLender;
import hushcount.server.view.RealTime;
import hushcount.server.view.RelayedPeers;
import hushcount.server.view.TestClock;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All of a node but its sockets. It runs the same on a real machine and on a simulated one. */
public final class Services implements AutoCloseable {
    /** Makes the host of a node's replicas. */
    public interface Raft {
        RaftHost open(Path directory, FileCopier copier) throws IOException;
    }

    /** At a start, the ledgers and the compilers keep so many busy. */
    private static final int FEW_CORES = 4;

    private final Running running = new Running();
    private final String self;
    private final RaftHost raft;
    private final SampledClock wallClock;
    private final int processors;
    private final DiskProbe diskProbe;
    private final BusyGauge busyGauge;
    private final FoundingPermit permit;
    final FolderLevel folder;
    final RosterKeeper rosters;
    final LastKnownTokens tokens;

    public final DiskGuard disk;
    public final ControllerLink link;
    public final LedgerService ledger;
    public final CounterService counter;
    public final ControllerService controller;
    public final IngestService ingest;
    public final SharedCatalogue catalogue;
    public final SealedBackups backups;
    public final Readiness ready;
    public final Soundness soundness;

    private volatile Optional<List<String>> ownLedgerGroup = Optional.empty();

    /** Starts the services in the order that they depend on each other. */
    public Services(
            Environment env,
            BooleanSupplier clockIsSynchronized,
            NodeDirectory directory,
            NodeConfig config,
            PublicKey authority,
            Peers peers,
            AddressBook addressBook,
            Raft replicas,
            HeapLender heap,
            LedgerLimits limits,
            Bucket.Opener buckets,
            int leastJournalBytes,
            PrometheusRegistry metrics)
            throws IOException {
        Genesis genesis = config.genesis();
        Path data = directory.data();
        self = config.self().id();
        folder = new FolderLevel(data, config, peers::requireLevel);
        permit = new FoundingPermit(directory);
        disk = DiskGuard.of(data);
        processors = env.processors();
        diskProbe = new DiskProbe(env, data.resolve("probe"));
        try {
            running.keep(new Worker(env, "disk-probe", diskProbe::probe)).start();
            FileCopier copier = running.keep(new FileCopier(env, peers));
            raft = running.keep(replicas.open(data.resolve("raft"), copier));
            rosters = new RosterKeeper(config, directory.roster(), peers, addressBook);
            Peers anyCell = new RelayedPeers(env, peers, rosters::cells);
            DeadNodes.serve(peers, raft);
            link = running.keep(new ControllerLink(env, peers, rosters, directory));
            ReleaseMarks marks = new ReleaseMarks(env, genesis, buckets);
            link.checkStartAgainst(marks);
            wallClock = new SampledClock(env, clockIsSynchronized, this::passedMillis, peers);
            link.onChange(this::findOwnLedgerGroup);
            link.onChange(() ->
                    wallClock.forget(node -> rosters.cells().roster().node(node).isEmpty()));
            ClusterClock clock = TestClock.orElse(
                    wallClock,
                    genesis,
                    () -> Optional.ofNullable(link.current())
                            .map(View::progress)
                            .orElse(null));
            ledger = running.keep(new LedgerService(
                    env, genesis, data.resolve("ledger"), raft, anyCell, link, clock, disk, limits, metrics));
            // Replicas must stop before the ledger frees the memory that they apply entries to.
            running.keep(raft);
            SharedFiles files = running.keep(new SharedFiles(env, data.resolve("shared"), link, peers, copier, disk));
            Path counts = data.resolve("counter");
            // A release waits for the ledgers too, so none is later if they have the cores first.
            boolean ledgersGoFirst = processors <= FEW_CORES && Files.exists(counts);
            counter = running.keep(new CounterService(
                    env,
                    genesis,
                    counts,
                    link,
                    anyCell,
                    ledger.feed(),
                    copier,
                    disk,
                    files,
                    leastJournalBytes,
                    () -> ledgersGoFirst && ledger.isBusyWithLeads(),
                    metrics));
            files.onArrival(counter::wake);
            ledger.readCataloguesFrom(files);
            ledger.shareMemory(counter::residentBytes, counter::hasRoom);
            ledger.watchCounters(counter::behindFor, counter::isRecounting);
            controller = running.keep(new ControllerService(
                    env,
                    new Founding(genesis, permit, authority, env, env.processors()),
                    peers,
                    raft,
                    new ControllerCopies(directory, link::current),
                    rosters,
                    wallClock,
                    new SurvivorCheck(env, peers, link, raft, ledger, counter),
                    counter.reader(),
                    new KnownKeysDrafter(env, new KeyHasher(genesis.countKey()), counter.reader(), files, heap),
                    files,
                    marks));
            ReceiptDesk receipts = new ReceiptDesk(
                    env.secureRandom(),
                    genesis,
                    link,
                    anyCell,
                    new ReceiptDesk.Ledgers(ledger.places()::present, ledger.places()::find),
                    new ReceiptDesk.Controller(link::freshView, link::halt),
                    metrics);
            ingest = running.keep(new IngestService(
                    env, genesis, directory, link, anyCell, ledger::ingest, link::passWatermark, receipts, metrics));
            controller.beforeJoining(ingest.bookmarks()::catchUpToJoin);
            running.keep(new Worker(env, "bookmarks", this::keepBookmarksUp)).start();
            tokens = new LastKnownTokens(directory.knownTokens(), genesis.tokens());
            Worker viewNoter = running.keep(new Worker(env, "view-noter", this::noteViewInFolder));
            link.onChange(viewNoter::wake);
            viewNoter.start();
            ready = new Readiness(
                    env,
                    self,
                    link,
                    controller::ready,
                    () -> report(List.of()),
                    () -> copier.fetchedBytes() + counter.catchUpSteps(),
                    () -> ledger.isLoading() || counter.isLoading());
            catalogue = new SharedCatalogue(env, files, link, disk);
            soundness = new Soundness(env, peers, link, () -> report(List.of()));
            backups = new SealedBackups(
                    env,
                    anyCell,
                    genesis,
                    authority,
                    link,
                    counter,
                    catalogue,
                    ingest.bookmarks(),
                    new ImportMarks(genesis, buckets));
            ContinuousBackup continuous = running.keep(new ContinuousBackup(
                    env,
                    genesis,
                    data.resolve("store-upload"),
                    anyCell,
                    link,
                    controller::ledState,
                    counter,
                    backups,
                    buckets,
                    metrics));
            controller.heed(continuous);
            busyGauge = new BusyGauge(env, env::machineBusyNanos, ledger::judgedEvents);
            running.keep(new Worker(env, "busy-gauge", Urgency.RELEASE, busyGauge::sample))
                    .start();
        } catch (IOException | RuntimeException e) {
            running.close();
            throw e;
        }
    }

    /** Begins to follow the controller, and to report to it. */
    public void join(Supplier<List<String>> incompatibleCallers) {
        link.start(() -> {
            NodeReport report = report(incompatibleCallers.get());
            ledger.heed(report);
            return report;
        });
    }

    private NodeReport report(List<String> incompatibleCallers) {
        noteTime();
        return new NodeReport(
                self,
                NodeRelease.on(folder.level()),
                incompatibleCallers,
                !disk.hasRoom(),
                diskProbe.hasFailed(),
                clockOffset(),
                machine(),
                ledger.memory(),
                ledger.room(),
                ledger.backlogs(),
                soundSharedFiles(),
                new NodeReport.ControllerCopy(
                        controller.ready(), controller.trouble().orElse(null)),
                ledger.report(),
                counter.report(),
                ledger.failedAudit(),
                catalogue.files().priceCheck(),
                unanswered());
    }

    private NodeReport.Machine machine() {
        View view = link.current();
        boolean isRead = view != null && !view.topology().roster().level().admitsRelease6();
        return new NodeReport.Machine(processors, disk.totalBytes(), isRead ? busyGauge.load() : null);
    }

    private NodeReport.@Nullable Unanswered unanswered() {
        View view = link.current();
        if (view == null) {
            return null;
        }
        List<String> silent =
                view.topology().peersOf(self).filter(wallClock::isOutOfReach).toList();
        boolean stalled = diskProbe.hasStalled();
        return stalled || !silent.isEmpty() ? new NodeReport.Unanswered(stalled, silent) : null;
    }

    /** Spares the groups an election, and this node a wait for a dead peer when it returns. */
    public void resign() {
        ledger.declineToLead();
        raft.resign();
    }

    @Override
    public void close() {
        running.close();
    }

    ClockOffset clockOffset() {
        return wallClock.offsetFrom(clockGroup());
    }

    private void noteTime() {
        // Also on a node that leads nothing, so that it keeps the group's time for peers that start with a wrong one.
        var _ = wallClock.agreedMillis(clockGroup());
        RealTime told = wallClock.realTime(clockGroup());
        link.noteTime(told.isKnown() ? told : wallClock.realTime(rosters.nearestGroup()));
    }

    private long passedMillis() {
        View view = link.current();
        return view == null ? Long.MIN_VALUE : Minutes.startMillis(view.lastMinuteThatHasBegun());
    }

    /** Peers whose clocks the node samples anyway, if it has any. */
    private List<String> clockGroup() {
        return ownLedgerGroup.orElseGet(rosters::nearestGroup);
    }

    private void findOwnLedgerGroup() {
        ownLedgerGroup = Stream.ofNullable(link.current())
                .flatMap(view -> view.topology().ledgers().stream())
                .map(shard -> shard.placement().members())
                .filter(members -> members.contains(self))
                .findFirst();
    }

    private List<String> soundSharedFiles() {
        return Stream.ofNullable(link.current())
                .flatMap(view -> view.sharedFiles().stream())
                .filter(id -> catalogue.content(id).isPresent())
                .toList();
    }

    private Duration keepBookmarksUp() {
        View view = link.current();
        return view == null
                ? Duration.ofSeconds(1)
                : ingest.bookmarks().keepUp(view.topology().roster());
    }

    private Duration noteViewInFolder() throws IOException {
        View view = link.current();
        if (view != null) {
            folder.follow(view.topology().roster().level());
            permit.spend();
            tokens.save(view.topology().tokens());
        }
        return Duration.ofHours(1);
    }
}
