package hushcount.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.server.admin.AdminRequest;
import hushcount.server.bucket.Bucket;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.orders.ClosedDay;
import hushcount.server.control.orders.StoreOrders;
import hushcount.server.control.release.Agreement;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.release.ExpiryGuard;
import hushcount.server.control.release.Retention;
import hushcount.server.control.state.ControllerState;
import hushcount.server.counter.copy.RemoteDays;
import hushcount.server.counter.file.DamageException;
import hushcount.server.identity.Genesis;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import hushcount.server.settings.StoreAddress;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** One run of a cluster with the real controller's rules and the real care of the store. Its counter shards' files are made up. */
final class StoringCluster {
    static final int SHARDS = 4;
    private static final StoreAddress ADDRESS = StoreAddress.parse("s3://counts?region=north");

    final PaperCluster paper = new PaperCluster(1, 0);
    private final Genesis genesis;
    private final MemoryBucket bucket;
    private final Random random;
    private final ReleaseMarks marks;
    private StoreAddress address = ADDRESS;
    private final DayUpload uploads = new DayUpload(this::upload, day -> Json.write(new ClosedDay(day)));
    final BackupReach reach = new BackupReach();
    final ClosedDays closedDays = new ClosedDays(
            uploads, (_, day, offloaded) -> change(day.number(), now -> now.withOffloaded(offloaded)), reach);

    /** By day, the shards of which the nodes have no file. */
    private final Map<Integer, Set<Integer>> lacked = new HashMap<>();

    StoringCluster(Genesis genesis, int minute, MemoryBucket bucket, Random random) {
        this.genesis = genesis;
        this.bucket = bucket;
        this.random = random;
        marks = new ReleaseMarks(Environment.SYSTEM, genesis, _ -> bucket);
        paper.state = Calendar.create(genesis, Minutes.startMillis(minute));
    }

    static Genesis genesis(String cluster, int retentionDays) {
        var key = new Genesis.HashKey(cluster.hashCode(), 0);
        return new Genesis(
                cluster,
                key,
                key,
                key,
                SHARDS,
                List.of(PaperCluster.node(0, 0)),
                settings(ADDRESS, retentionDays, false),
                List.of(),
                1L);
    }

    private static Settings settings(StoreAddress address, int retentionDays, boolean offloads) {
        return SettingsToml.parse("retention.days = %d\nstore.url = \"%s\"\n%s"
                .formatted(retentionDays, address, offloads ? "store.local_days = 1\n" : ""));
    }

    View view() {
        return paper.state.view();
    }

    int nextMinute() {
        return view().progress().nextMinute();
    }

    int retentionDays() {
        return paper.state.policy().settings().retentionDays();
    }

    Day day(int number) {
        return view().schedule().day(number).orElseThrow();
    }

    void apply(int retentionDays, boolean offloads) {
        paper.order(new AdminRequest.ApplyConfig(settings(address, retentionDays, offloads)));
    }

    void nameAnotherStore() {
        address = StoreAddress.parse("s3://counts/" + view().version() + "?region=north");
        apply(retentionDays(), true);
    }

    void publishThrough(int minute) {
        while (nextMinute() <= minute) {
            Calendar.freeze(paper.state, Minutes.startMillis(nextMinute()), this::drawPlan)
                    .ifPresent(paper::commit);
            int minutes = Math.min(view().progress().mostMinutesAtOnce(), minute + 1 - nextMinute());
            paper.report((_, shard) -> Collections.nCopies(minutes, new Agreement.Claim(shard, 0, 0)));
            assertThat(paper.publish()).isTrue();
            Retention.erase(paper.state, paper.nodeReports).ifPresent(paper::commit);
        }
    }

    void abandon(int day) {
        paper.commit(Calendar.abandon(paper.state, day, genesis.nodes()));
    }

    /** One turn of each chore. */
    void backUp() throws IOException {
        new StoreOrders(paper.state, paper.nodeReports).nameWriter(() -> random).ifPresent(paper::commit);
        Round round = new Round(
                view(),
                Objects.requireNonNull(view().schedule().store()),
                retentionDays(),
                ExpiryGuard.waits(paper.state),
                bucket);
        new FolderClaim(genesis.clusterId(), marks).require(round);
        marks.tidyUp(bucket, view());
        new OpenDay(uploads, reach).bringUpToDate(round);
        List.of(BackupReach.Part.values()).forEach(part -> reach.noteStored(round, part));
        closedDays.bringUpToDate(round);
    }

    /** Sends the mark of a release of so many minutes, as if the controller had agreed on it. */
    CompletableFuture<OptionalInt> mark(int minutes, long digest) {
        Publication release = new Publication(nextMinute() + minutes - 1, Collections.nCopies(SHARDS, digest));
        return new ReleaseMarker(Runnable::run, _ -> bucket, new FolderClaim(genesis.clusterId(), marks), marks)
                .mark(paper.state.with(view().progress().withAgreed(release)).view());
    }

    StoreMove moveTo(Bucket next) {
        return new StoreMove(Environment.SYSTEM, _ -> next, new FolderClaim(genesis.clusterId(), marks));
    }

    Optional<String> objectionTo(Bucket next, List<Day> lackedDays) {
        return moveTo(next).objectionTo(next, lackedDays);
    }

    Optional<Integer> backedUpMinute() {
        return reach.minuteIn(address, view().schedule());
    }

    void takeOver() throws IOException {
        try {
            backUp();
        } catch (FolderClaim.TakenException taken) {
            paper.order(new AdminRequest.TakeOverStore(taken.generation));
            backUp();
        }
    }

    /** Puts the plan on record. The nodes have yet to {@link #fetch} its shards. */
    void restore(ClosedDay backup) {
        int number = backup.day().number();
        if (backup.longerIn(view().schedule()).isPresent()) {
            return;
        }
        ControllerState next = backup.restoreInto(paper.state);
        if (!next.schedule().day(number).equals(view().schedule().day(number))) {
            loseFiles(number);
        }
        paper.commit(next);
    }

    static ClosedDay planOf(Checkpoint checkpoint, MemoryBucket bucket) {
        return Json.read(Objects.requireNonNull(bucket.objects.get(checkpoint.planName())), ClosedDay.class);
    }

    /** Takes from the store what the nodes lack and are to keep. */
    void fetch() throws IOException {
        for (Day day : view().schedule().days()) {
            if (day.state() == Day.State.CLOSED) {
                int last = Objects.requireNonNull(day.closing()).minute();
                for (int shard : List.copyOf(lackedOf(day.number()))) {
                    if (storedMinute(bucket, day, shard) >= last) {
                        lackedOf(day.number()).remove(shard);
                    }
                }
                change(
                        day.number(),
                        now -> now.withGivenUp(now.givenUpShards().stream()
                                .filter(lackedOf(day.number())::contains)
                                .toList()));
            }
        }
    }

    /** The last minute in any file of that shard that a node would be offered and could open; 0 if there is none. */
    static int storedMinute(Bucket bucket, Day day, int shard) throws IOException {
        int last = 0;
        for (RemoteDays.RemoteFile file : new StoredDay(bucket, day).find(shard)) {
            last = Math.max(last, minuteIn(file));
        }
        return last;
    }

    void giveUpWhatIsLacked() {
        view().schedule().days().stream()
                .filter(day -> day.state() == Day.State.CLOSED)
                .forEach(day -> change(day.number(), now -> now.withGivenUp(List.copyOf(lackedOf(day.number())))));
    }

    Set<Integer> lackedOf(int day) {
        return lacked.computeIfAbsent(day, _ -> new TreeSet<>());
    }

    private static int minuteIn(RemoteDays.RemoteFile file) throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        try {
            file.content().writeTo(content);
            return ByteBuffer.wrap(content.toByteArray()).getInt();
        } catch (DamageException e) {
            return 0;
        }
    }

    private void loseFiles(int day) {
        IntStream.range(0, SHARDS).forEach(lackedOf(day)::add);
    }

    private void change(int number, UnaryOperator<Day> change) {
        paper.commit(paper.state.with(view().schedule().with(change.apply(day(number)))));
        if (day(number).offloaded()) {
            loseFiles(number);
        }
    }

    private Optional<DayPlan> drawPlan(int day) {
        return Optional.of(new DayPlan(
                day,
                Calibration.of(genesis.settings().privacy()),
                new DaySecret("%064x".formatted(random.nextLong()))));
    }

    private CompletableFuture<StoredFile> upload(View view, ShardUploader.Request request) {
        Day day = view.schedule().day(Minutes.day(request.minute())).orElseThrow();
        if (lackedOf(day.number()).contains(request.shard())) {
            return CompletableFuture.failedFuture(new IOException("its copy is not ready"));
        }
        var file = new StoredFile(
                request.shard(), Long.toHexString(random.nextLong()), request.closed(), Integer.BYTES, "n1");
        byte[] content =
                ByteBuffer.allocate(Integer.BYTES).putInt(request.minute()).array();
        try {
            new StoredDay(bucket, day).upload(file.pieces(), MemorySegment.ofArray(content));
            return CompletableFuture.completedFuture(file);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
