package hushcount.server.backup.continuous;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.Status;
import hushcount.server.backup.SealedBackups;
import hushcount.server.bucket.Bucket;
import hushcount.server.control.link.ControllerLink;
import hushcount.server.counter.CounterService;
import hushcount.server.identity.Genesis;
import hushcount.server.peer.Peers;
import hushcount.server.settings.StoreAddress;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.View;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in keeping the object store up to date. Every node uploads and fetches its counter shards when asked. The one that
 * leads the controller also runs the {@link Chore}s, whose threads start only once the settings name a store. No verdict and no
 * release waits for any of this.
 */
public final class ContinuousBackup implements AutoCloseable {
    private final Environment env;
    private final String cluster;
    private final ControllerLink controller;
    private final BooleanSupplier leads;
    private final Bucket.Opener buckets;
    private final ReleaseMarks marks;
    private final ShardUploader uploader;
    private final DayUpload openDay;
    private final ClosedDays closedDays;
    private final ControllerFiles controllerFiles;
    private volatile List<Chore> chores = List.of();
    private volatile @Nullable Reached reached;
    private boolean closed;

    private record Reached(StoreAddress store, int minute) {}

    public ContinuousBackup(
            Environment env,
            Genesis genesis,
            Path scratch,
            Peers peers,
            ControllerLink controller,
            BooleanSupplier leads,
            CounterService counter,
            SealedBackups backups,
            Bucket.Opener buckets,
            PrometheusRegistry metrics) {
        this.env = env;
        cluster = genesis.clusterId();
        this.controller = controller;
        this.leads = leads;
        this.buckets = buckets;
        marks = new ReleaseMarks(env, genesis, buckets);
        uploader = new ShardUploader(env, peers, controller, buckets, counter::store);
        openDay = new DayUpload(env, peers, backups);
        closedDays = new ClosedDays(new DayUpload(env, peers, backups), controller);
        controllerFiles = new ControllerFiles(backups, controller, scratch);
        counter.remoteDays().takeFrom((store, day, shard) -> new StoredDay(buckets.open(store), day).find(shard));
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

    public Status addTo(Status status) {
        Optional<StoreAddress> store = Optional.ofNullable(controller.current())
                .map(view -> view.schedule().store())
                .map(StoreSettings::address);
        Reached newest = reached;
        Status told = newest != null && store.equals(Optional.of(newest.store()))
                ? status.withBackedUp(Instant.ofEpochMilli(Minutes.startMillis(newest.minute())))
                : status;
        return chores.stream()
                .flatMap(chore -> chore.failure().stream())
                .findFirst()
                .map(failure -> told.withProblem("the object store is not up to date: " + failure))
                .orElse(told);
    }

    @Override
    public synchronized void close() {
        closed = true;
        chores.forEach(Chore::close);
        uploader.close();
    }

    private synchronized void wake() {
        View view = controller.current();
        if (chores.isEmpty() && !closed && view != null && view.schedule().store() != null) {
            chores = List.of(
                    new Chore(env, "witness", this::nextRound, this::markRelease),
                    new Chore(env, "settings", this::nextRound, round -> controllerFiles.bringUpToDate(checked(round))),
                    new Chore(env, "open_day", this::nextRound, round -> storeOpenDay(checked(round))),
                    new Chore(env, "closed_days", this::nextRound, round -> storeClosedDays(checked(round))));
        }
        chores.forEach(Chore::wake);
    }

    private Optional<Round> nextRound() {
        View view = controller.current();
        StoreSettings store = view == null ? null : view.schedule().store();
        return view == null || store == null || !leads.getAsBoolean()
                ? Optional.empty()
                : Optional.of(new Round(view, store, buckets.open(store.address())));
    }

    private void markRelease(Round round) throws IOException {
        claim(round.bucket());
        marks.record(round.bucket(), round.view().progress().settledMinute());
    }

    /** Keeps a cluster whose disks were put back, and which has yet to notice, from replacing newer files with its own. */
    private Round checked(Round round) throws IOException {
        claim(round.bucket());
        int marked = marks.newestIn(round.bucket());
        if (round.view().progress().hasForgotten(marked)
                && !round.view().progress().halted()
                && controller.freshView().join().progress().hasForgotten(marked)) {
            throw new IOException("it knows of the release of " + Minutes.format(marked) + ", which the cluster lacks");
        }
        return round;
    }

    private void claim(Bucket bucket) throws IOException {
        // Listed, since a refusal of a mere look has no words.
        if (!bucket.list(DayBackups.LABEL).containsKey(DayBackups.LABEL)) {
            bucket.put(DayBackups.LABEL, (cluster + "\n").getBytes(UTF_8));
        }
        try (InputStream label = bucket.get(DayBackups.LABEL)) {
            if (!new String(label.readNBytes(2 * cluster.length()), UTF_8)
                    .strip()
                    .equals(cluster)) {
                throw new IOException(
                        "its folder holds the backups of another cluster; name another folder in store.url");
            }
        }
    }

    private void storeOpenDay(Round round) throws IOException {
        Optional<View.Published> newest =
                newestRelease(round.view()).filter(release -> !release.day().closed());
        if (newest.isPresent()) {
            StoredDay stored = new StoredDay(round.bucket(), newest.get().day());
            if (!round.bucket().has(stored.checkpointAt(newest.get().proof()).planName())) {
                openDay.store(round, newest.get().day(), newest.get().proof());
            }
            noteReached(round, newest.get());
        }
    }

    private void storeClosedDays(Round round) throws IOException {
        closedDays.bringUpToDate(round);
        newestRelease(round.view())
                .filter(release -> release.day().closed())
                .ifPresent(release -> noteReached(round, release));
    }

    private static Optional<View.Published> newestRelease(View view) {
        return Optional.ofNullable(view.progress().published())
                .filter(_ -> !view.progress().halted())
                .flatMap(release -> view.newestOf(Minutes.day(release.minute())));
    }

    private synchronized void noteReached(Round round, View.Published release) {
        Reached before = reached;
        StoreAddress store = round.settings().address();
        if (before == null
                || !before.store().equals(store)
                || before.minute() < release.proof().minute()) {
            reached = new Reached(store, release.proof().minute());
        }
    }
}
