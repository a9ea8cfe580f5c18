package hushcount.server.backup.continuous;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Status;
import hushcount.server.admin.Ticket;
import hushcount.server.backup.Offloads;
import hushcount.server.backup.SealedBackups;
import hushcount.server.bucket.Bucket;
import hushcount.server.control.StoreNews;
import hushcount.server.control.link.ControllerLink;
import hushcount.server.control.release.ExpiryGuard;
import hushcount.server.control.release.Retention;
import hushcount.server.control.state.ControllerState;
import hushcount.server.counter.CounterService;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Token;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.settings.StoreAddress;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Day;
import hushcount.server.view.Progress;
import hushcount.server.view.StoreWriter;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in keeping the object store up to date. Every node uploads and fetches its counter shards when asked. The one that
 * leads the controller also runs the {@link Chore}s, whose threads start only once the settings name a store. No verdict waits for
 * any of this, and a release only for its mark.
 */
public final class ContinuousBackup implements StoreNews, AutoCloseable {
    private static final Duration BETWEEN_FAREWELLS = Duration.ofSeconds(5);

    private final Environment env;
    private final ControllerLink controller;
    private final Supplier<Optional<ControllerState>> ledState;
    private final Bucket.Opener buckets;
    private final ReleaseMarks marks;
    private final RevocationMarks revocations;
    private final FolderClaim claim;
    private final ShardUploader uploader;
    private final OpenDay openDay;
    private final ClosedDays closedDays;
    private final ControllerFiles controllerFiles;
    private final CatalogueFiles catalogueFiles;
    private final FormerStores formerStores;
    private final StoreMove move;
    private final ReleaseMarker marker;
    private final BackupReach reach = new BackupReach();
    private volatile List<Chore> chores = List.of();
    private volatile @Nullable Rival rival;
    private @Nullable Worker leaving;
    private boolean closed;

    /** The writer that had the folder when this cluster last looked. */
    private record Rival(StoreAddress store, int generation) {}

    public ContinuousBackup(
            Environment env,
            Genesis genesis,
            Path scratch,
            Peers peers,
            ControllerLink controller,
            Supplier<Optional<ControllerState>> ledState,
            CounterService counter,
            SealedBackups backups,
            Bucket.Opener buckets,
            PrometheusRegistry metrics) {
        this.env = env;

        this.controller = controller;
        this.ledState = ledState;
        this.buckets = buckets;
        marks = new ReleaseMarks(env, genesis, buckets);
        revocations = new RevocationMarks(genesis);
        uploader = new ShardUploader(env, peers, controller, buckets, counter::store);
        claim = new FolderClaim(genesis.clusterId(), marks);
        marker = new ReleaseMarker(env::spawn, buckets, claim, marks);
        Offloads offloads = new Offloads(controller);
        openDay = new OpenDay(new DayUpload(new ShardHolders(env, peers), backups::sealedPlanOf), reach);
        closedDays = new ClosedDays(
                new DayUpload(new ShardHolders(env, peers), backups::sealedPlanOf),
                (store, day, offloaded) -> offloads.set(store, day, offloaded).join(),
                reach);
        controllerFiles = new ControllerFiles(backups, controller, StoreWriter.draw(env.secureRandom()), reach);
        catalogueFiles = new CatalogueFiles(backups, scratch, reach);
        move = new StoreMove(env, buckets, claim);
        formerStores = new FormerStores(
                genesis.settings().store(),
                buckets,
                claim,
                marks,
                controllerFiles::leaveIn,
                entry -> controller.audit(entry).join());
        peers.register(PeerMethod.TRY_STORE, request -> tryStore(Json.read(request, Long.class)));
        counter.remoteDays().takeFrom(new StoredDays(buckets, offloads));
        GaugeWithCallback.builder()
                .name("hushcount_store_behind_seconds")
                .help(
                        "Since the object store was last known to be up to date. It stays near 0 unless this node leads the controller.")
                .labelNames("part")
                .callback(gauge -> {
                    List<Chore> running = chores;
                    running.forEach(chore -> gauge.call(chore.behind().toMillis() / 1e3, chore.name));
                    // Without a store nothing is behind, and a missing series would look like a failed scrape.
                    if (running.isEmpty()) {
                        gauge.call(0, "open_day");
                    }
                })
                .register(metrics);
        controller.onChange(this::wake);
    }

    @Override
    public CompletableFuture<OptionalInt> mark(View view) {
        return marker.mark(view);
    }

    /** For a leader that cannot reach the store, and looks for a node that can. */
    private CompletableFuture<byte[]> tryStore(long version) {
        View view = controller.current();
        StoreSettings store = view == null ? null : view.schedule().store();
        if (view == null || store == null || view.version() < version) {
            return CompletableFuture.failedFuture(new IOException("this node does not have that view yet"));
        }
        CompletableFuture<?> tried =
                mayWrite(view) && view.progress().agreed() != null ? mark(view) : marks.newestMinute(store.address());
        return tried.thenApply(_ -> new byte[0]);
    }

    @Override
    public boolean hasCheckedStart() {
        return controller.hasCheckedStart();
    }

    @Override
    public void requireDaysIn(StoreAddress next, List<Day> days) {
        move.requireDaysIn(next, days);
    }

    @Override
    public Status addTo(Status status) {
        View view = controller.current();
        StoreSettings store = view == null ? null : view.schedule().store();
        if (view == null || store == null) {
            return status;
        }
        Optional<Integer> otherWriter = Optional.ofNullable(rival)
                .filter(seen -> seen.store().equals(store.address()))
                .map(Rival::generation);
        Optional<Instant> backedUp = reach.minuteIn(store.address(), view.schedule())
                .map(minute -> Instant.ofEpochMilli(Minutes.startMillis(minute)));
        Status told = status.withStore(
                backedUp.orElse(null),
                otherWriter.filter(_ -> view.schedule().writer() != null).orElse(null));
        if (view.progress().halted()) {
            told = told.withProblem(Status.NO_BACKUP_WHILE_HALTED);
        }
        return problem().map(told::withProblem).orElse(told);
    }

    private Optional<String> problem() {
        List<String> unknown = closedDays.unknownDays();
        return chores.stream()
                .flatMap(chore -> chore.failure().stream())
                .findFirst()
                .map(failure -> Status.STORE_IS_BEHIND + failure)
                .or(() -> unknown.stream()
                        .findFirst()
                        .map(oldest ->
                                "the object store keeps %d days that the cluster lacks, from %s on: restore them, or delete their objects under days/ and counts/"
                                        .formatted(unknown.size(), oldest)));
    }

    @Override
    public synchronized void close() {
        closed = true;
        chores.forEach(Chore::close);
        Optional.ofNullable(leaving).ifPresent(Worker::close);
        uploader.close();
    }

    private synchronized void wake() {
        View view = controller.current();
        if (chores.isEmpty() && !closed && view != null && view.schedule().store() != null) {
            chores = List.of(
                    new Chore(env, "witness", this::nextRound, this::tidyMarks),
                    new Chore(env, "settings", this::nextRound, round -> controllerFiles.bringUpToDate(checked(round))),
                    new Chore(env, "catalogue", this::nextRound, round -> catalogueFiles.bringUpToDate(checked(round))),
                    new Chore(env, "open_day", this::nextRound, round -> openDay.bringUpToDate(checked(round))),
                    new Chore(env, "closed_days", this::nextRound, round -> closedDays.bringUpToDate(checked(round))),
                    new Chore(env, "revocations", this::nextReadingRound, this::exchangeRevocations));
        }
        // The cluster keeps its name as a writer when its store is taken out of the settings.
        if (leaving == null && !closed && view != null && view.schedule().writer() != null) {
            leaving = new Worker(env, "store-former", this::leaveFormerStores);
            leaving.start();
        }
        Optional.ofNullable(leaving).ifPresent(Worker::wake);
        chores.forEach(Chore::wake);
    }

    private Duration leaveFormerStores() throws InterruptedException {
        Optional<ControllerState> led = ledState.get().filter(state -> mayWrite(state.view()));
        if (led.isPresent() && !formerStores.takeLeave(led.get())) {
            env.sleep(BETWEEN_FAREWELLS);
            return Duration.ZERO;
        }
        return BETWEEN_FAREWELLS;
    }

    private Optional<Round> nextRound() {
        return nextReadingRound().filter(round -> mayWrite(round.view()));
    }

    /** A halted cluster may be a rehearsal on copies, which still has the name under which the live cluster writes. */
    private static boolean mayWrite(View view) {
        return view.schedule().writer() != null && !view.progress().halted();
    }

    private Optional<Round> nextReadingRound() {
        View view = controller.current();
        StoreSettings store = view == null ? null : view.schedule().store();
        if (view == null || store == null) {
            return Optional.empty();
        }
        return ledState.get()
                .map(state -> new Round(
                        view,
                        store,
                        Retention.ordered(state),
                        ExpiryGuard.waits(state),
                        buckets.open(store.address())));
    }

    private void tidyMarks(Round round) throws IOException {
        requireFolder(round);
        marks.tidyUp(round.bucket(), round.view());
    }

    private void exchangeRevocations(Round round) throws IOException {
        View view = round.view();
        if (view.progress().holds(Progress.Hold.REPLACED)) {
            // No other chore runs during a halt, and the order that ends this one names the successor.
            rival = FolderClaim.newestClaim(round.bucket())
                    .map(successor -> new Rival(round.settings().address(), successor.generation()))
                    .orElse(null);
        }
        if (!view.progress().holds(Progress.Hold.UNCLAIMED)) {
            for (Token token : revocations.revivedAmong(view.topology().tokens(), round.bucket())) {
                orderAgain("the token " + token.name(), new AdminRequest.RevokeToken(token.name()), view);
            }
            retireJoinSecretsAgain(round);
        }
        Optional<ControllerState> state = ledState.get();
        if (state.isPresent() && mayWrite(view) && mayWrite(state.get().view())) {
            requireFolder(round);
            revocations.record(round.bucket(), state.get());
        }
    }

    private void retireJoinSecretsAgain(Round round) throws IOException {
        Optional<Instant> forgotten = revocations.retirementForgottenBy(
                round.view().topology().roster(), round.bucket(), Instant.ofEpochMilli(env.currentTimeMillis()));
        try {
            if (forgotten.isPresent()) {
                orderAgain("a join secret", new AdminRequest.RetireJoinSecrets(forgotten.get(), false), round.view());
            }
        } catch (CompletionException e) {
            // Nodes that were put back with the old secret would all be cut off. A later round asks again.
            if (!(e.getCause() instanceof Refusal refusal && refusal.status() == 409)) {
                throw e;
            }
        }
    }

    private void orderAgain(String revoked, AdminRequest order, View view) throws IOException {
        // A node that is a version ahead shows a rollback, which an order before its first report could hide.
        if (controller.status().join().nodes().stream()
                .anyMatch(node -> node.state().equals("unknown"))) {
            throw new IOException("it has " + revoked + " as revoked, which ends once the nodes have reported");
        }
        // The ticket makes the order void if a token's name has gone to another since that view.
        controller.admin("object store", order, Ticket.at(view, 0)).join();
    }

    /** Keeps a cluster whose disks were put back, and which has yet to notice, from replacing newer files with its own. */
    private Round checked(Round round) throws IOException {
        requireFolder(round);
        int marked = marks.newestIn(round.bucket());
        if (round.view().progress().hasForgotten(marked)
                && controller.freshView().join().progress().hasForgotten(marked)) {
            throw new IOException("it knows of the release of " + Minutes.format(marked) + ", which the cluster lacks");
        }
        return round;
    }

    private void requireFolder(Round round) throws IOException {
        try {
            claim.require(round);
            rival = null;
        } catch (FolderClaim.TakenException e) {
            rival = new Rival(round.settings().address(), e.generation);
            throw e;
        }
    }
}
