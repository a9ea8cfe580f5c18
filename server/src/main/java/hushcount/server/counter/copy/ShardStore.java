package hushcount.server.counter.copy;

import hushcount.env.Clock;
import hushcount.formats.Minutes;
import hushcount.privacy.DayPlan;
import hushcount.privacy.noise.Salts;
import hushcount.server.catalogue.PriceTables;
import hushcount.server.counter.file.Archive;
import hushcount.server.counter.file.Checkpoint;
import hushcount.server.counter.file.Commit;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.Identity;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Pages;
import hushcount.server.counter.journal.Journal;
import hushcount.server.counter.tally.DayTally;
import hushcount.server.counter.tally.History;
import hushcount.server.counter.tally.Plan;
import hushcount.server.counter.tally.Position;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.UnreadableFileException;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The days that a node holds of one shard, in memory or in archives. Whatever changes files is synchronized; counting
 * and reading never wait for that.
 */
public final class ShardStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShardStore.class);

    final ShardDirectory directory;
    final KeyHasher hasher;
    final PriceTables priceTables;

    private final Clock clock;
    private final int shard;
    private final Semaphore restoring;
    private final UnusedLogs unusedLogs;
    private final Pages pages;
    final DiskGuard disk;
    final Journal journal;
    private final OpenArchives openArchives;
    private final NavigableMap<Integer, LiveDay> live = new ConcurrentSkipListMap<>();
    private final NavigableSet<Integer> archived = new ConcurrentSkipListSet<>();
    /** By day. A restore can give a day a later end than its archive has. */
    private final Map<Integer, End> archivedEnds = new ConcurrentHashMap<>();

    private final Set<Integer> damaged = ConcurrentHashMap.newKeySet();
    /** The days whose archives could not be opened, which says nothing about their bytes. With the system's reason. */
    private final Map<Integer, String> unopened = new ConcurrentHashMap<>();
    /** The days whose archives this process has read whole. A restart forgets which are damaged. */
    private final Set<Integer> checked = ConcurrentHashMap.newKeySet();

    private volatile @Nullable String saveFailure;
    private volatile boolean lacksDisk;
    private volatile boolean closed;

    private record End(int minute, long digest) {}

    public ShardStore(
            Clock clock,
            int shard,
            Path root,
            KeyHasher hasher,
            Pages pages,
            DiskGuard disk,
            Journal journal,
            OpenArchives openArchives,
            Semaphore restoring,
            PriceTables priceTables)
            throws IOException {
        this.priceTables = priceTables;
        this.restoring = restoring;
        this.clock = clock;
        this.shard = shard;
        this.directory = new ShardDirectory(root);
        this.hasher = hasher;
        this.pages = pages;
        this.disk = disk;
        this.journal = journal;
        this.openArchives = openArchives;
        directory.deleteScratch();
        unusedLogs = new UnusedLogs(directory);
        archived.addAll(directory.archives());
    }

    public int shard() {
        return shard;
    }

    /** Reads the day, if this copy's digest at the proof's minute is the published one and the plan is the same. */
    public <T> Optional<T> read(View view, int proofMinute, long digest, Function<History, T> reader)
            throws IOException {
        int day = Minutes.day(proofMinute);
        LiveDay inMemory = live.get(day);
        if (inMemory != null) {
            return inMemory.compare(proofMinute, digest) == Match.SAME
                    ? Optional.of(inMemory.read(reader))
                    : Optional.empty();
        }
        if (!archived.contains(day)) {
            return Optional.empty();
        }
        DayContents archive = archive(day);
        return planOf(view, archive.commit().identity())
                .filter(_ -> Match.of(archive.commit(), proofMinute, digest) == Match.SAME)
                .map(plan -> reader.apply(History.ofArchive(Plan.of(plan, priceTables), archive)));
    }

    /** Empty unless this copy has the release in memory. */
    public Optional<Salts> saltsThrough(Publication published) {
        return Optional.ofNullable(live.get(Minutes.day(published.minute())))
                .flatMap(day -> day.saltsThrough(published));
    }

    /** The {@link Position} at the end of a day, if this copy's digest there is the published one. */
    Optional<byte[]> positionAfter(int day, long digest) throws IOException {
        int minute = Minutes.lastOf(day);
        LiveDay inMemory = live.get(day);
        if (inMemory != null) {
            return inMemory.compare(minute, digest) == Match.SAME
                    ? inMemory.get(tally -> tally.positionAt(minute))
                    : Optional.empty();
        }
        return archived.contains(day)
                ? Optional.of(archive(day).commit())
                        .filter(commit -> Match.of(commit, minute, digest) == Match.SAME)
                        .map(Commit::position)
                : Optional.empty();
    }

    /** Has the day replaced by a sound copy. Until then its sound parts are still read. */
    public void noteDamage(int day, Throwable cause) {
        unopened.remove(day);
        if (damaged.add(day)) {
            LOG.warn("Counter shard {} of {} is damaged: {}", shard, Minutes.formatDay(day), cause.toString());
        }
    }

    /** Only a file that is gone counts as lost. Other failures may pass, as a lack of file descriptors does. */
    void noteFailedOpen(int day, IOException failure) {
        if (failure instanceof NoSuchFileException) {
            noteDamage(day, failure);
        } else if (archived.contains(day) && unopened.put(day, reasonOf(failure)) == null) {
            LOG.warn("Counter shard {} of {} cannot be opened: {}", shard, Minutes.formatDay(day), failure.toString());
        }
    }

    /** Without the file's name, so that {@code status} needs one line for all shards. */
    private static String reasonOf(IOException failure) {
        return failure instanceof FileSystemException refusal
                ? Objects.requireNonNullElse(
                        refusal.getReason(), refusal.getClass().getSimpleName())
                : String.valueOf(failure.getMessage());
    }

    Set<Integer> unopenedDays() {
        return unopened.keySet();
    }

    /** Saves every published minute, the oldest day first. */
    public synchronized void save(View view) throws IOException {
        for (LiveDay day : live.values()) {
            try {
                unusedLogs.save(day, view);
            } catch (DamageException | InternalError e) {
                noteDamage(day.identity().day(), e);
            } catch (IOException e) {
                saveFailure = "it cannot write to its disk (" + e.getMessage() + ")";
                throw e;
            }
        }
        saveFailure = null;
    }

    /** Merges the runs that the last release has left apart. The next checkpoint does so if this fails, and shows a lasting failure. */
    void mergeRuns(View view) {
        if (live.values().stream().anyMatch(day -> day.hasRunsToMerge(view))) {
            mergeRunsNow(view);
        }
    }

    private synchronized void mergeRunsNow(View view) {
        for (LiveDay day : live.values()) {
            try {
                if (!isDamaged(day.identity().day()) && day.hasRunsToMerge(view)) {
                    day.mergeRuns();
                }
            } catch (DamageException | InternalError e) {
                noteDamage(day.identity().day(), e);
            } catch (IOException e) {
                LOG.warn("Counter shard {} cannot merge its runs: {}", shard, e.toString());
            }
        }
    }

    /** Whether a release waits, or may come to wait, for this copy's disk. */
    public boolean isAwaited(View view) {
        return live.values().stream().anyMatch(day -> day.isAwaited(view));
    }

    /** Whether a minute is durable only by the journal, until the next {@link #save}. */
    public boolean restsOnJournal() {
        return restsOnJournal(_ -> true);
    }

    public boolean restsOnJournal(IntPredicate ofMinute) {
        return live.values().stream()
                .filter(day -> !isDamaged(day.identity().day()))
                .flatMapToInt(day -> day.minuteOnlyInJournal().stream())
                .anyMatch(ofMinute);
    }

    public long unsavedBytes() {
        return live.values().stream()
                .mapToLong(day -> day.get(DayTally::unsavedBytes))
                .sum();
    }

    public int unarchivedDays(View view) {
        return live.headMap(Minutes.day(view.progress().nextMinute())).size();
    }

    public long keyCount() {
        return live.values().stream()
                .mapToLong(day -> day.get(DayTally::keyCount))
                .sum();
    }

    public long offHeapBytes() {
        return live.values().stream()
                .mapToLong(day -> day.get(DayTally::offHeapBytes))
                .sum();
    }

    @Override
    public synchronized void close() {
        closed = true;
        List.copyOf(live.keySet()).forEach(this::drop);
        archived.forEach(day -> openArchives.forget(directory.archive(day)));
        archived.clear();
    }

    Collection<LiveDay> liveDays() {
        return live.values();
    }

    @Nullable
    LiveDay live(int day) {
        return live.get(day);
    }

    NavigableSet<Integer> archivedDays() {
        return archived;
    }

    boolean isDamaged(int day) {
        return damaged.contains(day);
    }

    /** An error in reading may pass, and an operator may put a sound file back. */
    void noteSoundArchive(int day) {
        checked.add(day);
        unopened.remove(day);
        if (damaged.remove(day)) {
            openArchives.forget(directory.archive(day));
        }
    }

    @Nullable
    String saveFailure() {
        return saveFailure;
    }

    /** In words for the operator. */
    @Nullable
    String trouble() {
        return Optional.ofNullable(saveFailure)
                .or(() -> unopened.values().stream()
                        .findAny()
                        .map(reason -> "it cannot open a closed day's file (" + reason + ")"))
                .orElse(null);
    }

    /** Whether the last file that a peer offered did not fit. */
    boolean lacksDisk() {
        return lacksDisk;
    }

    void noteOffer(boolean fits) {
        lacksDisk = !fits;
    }

    /** The closed days that have a release, of which this copy has nothing sound. Newest first. */
    public List<Integer> missingDays(View view) {
        return closings(view)
                .map(closing -> Minutes.day(closing.minute()))
                .filter(day -> damaged.contains(day) || !(archived.contains(day) || isWholeInMemory(day, view)))
                .toList();
    }

    /** Whether a closed day can be read here up to that release. */
    boolean holds(Publication closing) {
        int day = Minutes.day(closing.minute());
        LiveDay inMemory = live.get(day);
        if (inMemory != null) {
            return inMemory.compare(closing.minute(), closing.digests().get(shard)) == Match.SAME;
        }
        try {
            return hasUsableArchive(day)
                    && (endOf(closing).equals(archivedEnds.get(day))
                            || Match.of(archive(day).commit(), closing) == Match.SAME);
        } catch (IOException | DamageException | InternalError unreadable) {
            return false;
        }
    }

    private boolean hasUsableArchive(int day) {
        return archived.contains(day) && !damaged.contains(day) && !unopened.containsKey(day);
    }

    /** The missing days that were not given up. */
    public List<Integer> lackedDays(View view) {
        Set<Integer> givenUp = givenUpDays(view);
        return missingDays(view).stream().filter(day -> !givenUp.contains(day)).toList();
    }

    /** The days that were given up, and that are here after all. */
    List<Integer> foundDays(View view) {
        return givenUpDays(view).stream()
                .filter(day -> checked.contains(day) && !damaged.contains(day))
                .toList();
    }

    private Set<Integer> givenUpDays(View view) {
        return view.schedule().days().stream()
                .filter(day -> day.givenUpShards().contains(shard))
                .map(Day::number)
                .collect(Collectors.toSet());
    }

    /** The last releases of the days whose archives are neither known to reach them, nor known to be damaged. */
    List<Publication> unconfirmedClosings(View view) {
        return closings(view)
                .filter(closing -> {
                    int day = Minutes.day(closing.minute());
                    return hasUsableArchive(day) && !endOf(closing).equals(archivedEnds.get(day));
                })
                .toList();
    }

    /** Reads no more than the archive's headers, and leaves it confirmed, damaged or unopened. */
    synchronized void confirm(Publication closing) {
        int day = Minutes.day(closing.minute());
        try (Archive archive = Archive.open(directory.archive(day))) {
            Match.require(requireOwn(archive.contents(), day).commit(), closing);
            archivedEnds.put(day, endOf(closing));
        } catch (IOException e) {
            noteFailedOpen(day, e);
        } catch (DamageException | InternalError e) {
            noteDamage(day, e);
        }
    }

    private Stream<Publication> closings(View view) {
        return Stream.concat(view.schedule().days().reversed().stream(), view.importableDays().pinned().stream())
                .filter(day -> !closed && shard < day.counterShards() && !day.offloaded())
                .filter(day -> day.number() >= view.schedule().firstRetainedDay())
                .flatMap(day -> Stream.ofNullable(day.closing()));
    }

    private End endOf(Publication closing) {
        return new End(closing.minute(), closing.digests().get(shard));
    }

    DayContents archive(int day) throws IOException {
        try {
            return requireOwn(openArchives.contents(directory.archive(day)), day);
        } catch (NoSuchFileException e) {
            throw new DamageException(e.getFile() + " is missing");
        }
    }

    /** Another shard's archive matches the release too, by that shard's digest. */
    DayContents requireOwn(DayContents archive, int day) {
        archive.commit().identity().require(shard, day);
        return archive;
    }

    static Optional<DayPlan> planOf(View view, Identity identity) {
        return view.schedule()
                .day(identity.day())
                .map(day -> day.plan())
                .filter(plan -> plan.fingerprint() == identity.fingerprint());
    }

    /** Begins an empty day. It touches no file, and must follow every day that is in memory. */
    LiveDay begin(Plan plan, int origin, int firstMinute, byte[] position) {
        int day = plan.dayPlan().day();
        Identity identity = new Identity(shard, day, origin, plan.fingerprint());
        LiveDay begun = new LiveDay(
                clock,
                journal,
                new DayTally(identity, plan, hasher, pages, firstMinute, position),
                new DayLog(directory.log(day), disk));
        live.put(day, begun);
        return begun;
    }

    /**
     * Replaces what is in memory of a day by what its log holds; that is nothing, if the log is damaged.
     *
     * @return the log's last commit, also if the view has another plan and the day was therefore not loaded
     */
    synchronized Optional<Commit> load(View view, int day) throws IOException {
        requireOpen();
        DayLog log = new DayLog(directory.log(day), disk);
        LiveDay loaded = null;
        try {
            recoverIfPresent(log);
            DayContents contents = log.contents();
            if (contents != null && unusedLogs.spareUnreadEnd(requireOwn(contents, day), view)) {
                log.close();
                log = new DayLog(directory.log(day), disk);
                log.recover();
                contents = log.contents();
            }
            contents = addJournaledMinute(log, day);
            if (contents == null) {
                return Optional.empty();
            }
            Optional<Plan> plan = planOf(view, contents.commit().identity()).map(known -> Plan.of(known, priceTables));
            loaded = plan.isPresent() ? new LiveDay(clock, journal, restore(contents, plan.get()), log) : null;
            if (loaded != null) {
                unusedLogs.deleteIfReplaced(loaded, view);
            }
            return Optional.of(contents.commit());
        } catch (NoSuchFileException nothingSaved) {
            return Optional.empty();
        } catch (DamageException | UnreadableFileException | InternalError e) {
            LOG.warn("{} cannot be used: {}", directory.log(day), e.toString());
            return Optional.empty();
        } finally {
            replace(day, loaded);
            if (loaded == null) {
                log.close();
            }
        }
    }

    private static void recoverIfPresent(DayLog log) throws IOException {
        try {
            log.recover();
        } catch (NoSuchFileException nothingSaved) {
            // The journal may still have the day's first minute.
        }
    }

    /** Writes the checkpoint that an earlier process had only journaled, if there is one. Returns the log's contents. */
    private @Nullable DayContents addJournaledMinute(DayLog log, int day) throws IOException {
        Optional<Checkpoint> journaled = journal.checkpointAfter(shard, day, log.contents());
        if (journaled.isEmpty()) {
            return log.contents();
        }
        if (log.contents() == null) {
            unusedLogs.makeWay(day);
        }
        return log.append(journaled.get());
    }

    private DayTally restore(DayContents contents, Plan plan) {
        restoring.acquireUninterruptibly();
        try {
            return DayTally.restore(contents, plan, hasher, pages);
        } finally {
            restoring.release();
        }
    }

    /** Puts a synced log from a peer in place, to be loaded. */
    synchronized void installLog(Path file, int day) throws IOException {
        requireOpen();
        drop(day);
        Directories.move(file, directory.log(day));
    }

    /** Puts in place, to be loaded, the newest of its own unused logs that is sound by now and reaches past a minute. */
    synchronized boolean takeBackNewest(View view, int pastMinute) throws IOException {
        for (int day : unusedLogs.days().reversed()) {
            if (takeBack(view, day, pastMinute)) {
                return true;
            }
        }
        // A journal that could not be read at the last load may be sound by now too.
        return live.values().stream()
                .flatMap(day -> journal.checkpointAfter(shard, day.identity().day(), day.saved()).stream())
                .anyMatch(journaled -> journaled.commit().lastSinceEpoch() > pastMinute);
    }

    synchronized boolean takeBack(View view, int day, int pastMinute) throws IOException {
        Optional<Path> sound =
                archived.contains(day) ? Optional.empty() : unusedLogs.sound(this, view, day, pastMinute);
        if (sound.isPresent()) {
            installLog(sound.get(), day);
        }
        return sound.isPresent();
    }

    /** Puts a synced archive in place of anything else of its day. */
    synchronized void installArchive(Path file, int day) throws IOException {
        requireOpen();
        End end;
        try (Archive archive = Archive.open(file)) {
            Commit commit = archive.contents().commit();
            end = new End(commit.lastSinceEpoch(), commit.stamps().getLast().digest());
        }
        directory.installArchive(file, day);
        archivedEnds.put(day, end);
        openArchives.forget(directory.archive(day));
        archived.add(day);
        checked.add(day);
        drop(day);
    }

    synchronized void deleteBefore(int firstRetainedDay) throws IOException {
        NavigableSet<Integer> days = unusedLogs.days();
        days.addAll(archived);
        days.addAll(live.keySet());
        for (int day : days.headSet(firstRetainedDay)) {
            delete(day);
        }
    }

    synchronized void delete(int day) throws IOException {
        archived.remove(day);
        archivedEnds.remove(day);
        checked.remove(day);
        drop(day);
        openArchives.forget(directory.archive(day));
        directory.deleteDay(day);
    }

    /** Frees a day's memory, and leaves its files. */
    synchronized void drop(int day) {
        replace(day, null);
    }

    private boolean isWholeInMemory(int day, View view) {
        LiveDay inMemory = live.get(day);
        return inMemory != null && inMemory.compare(view) == Match.SAME;
    }

    private void replace(int day, @Nullable LiveDay fresh) {
        LiveDay old = fresh == null ? live.remove(day) : live.put(day, fresh);
        unopened.remove(day);
        damaged.remove(day);
        if (old != null) {
            old.close();
        }
    }

    private void requireOpen() throws IOException {
        if (closed) {
            throw new IOException("this node no longer holds counter shard " + shard);
        }
    }
}
