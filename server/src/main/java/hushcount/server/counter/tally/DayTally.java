package hushcount.server.counter.tally;

import hushcount.formats.Minutes;
import hushcount.privacy.Rise;
import hushcount.privacy.adaptive.KnownKeys;
import hushcount.privacy.noise.Salts;
import hushcount.server.catalogue.KnownKey;
import hushcount.server.counter.file.Checkpoint;
import hushcount.server.counter.file.Commit;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.Identity;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.KeyIndex;
import hushcount.server.counter.file.MinuteStamp;
import hushcount.server.counter.file.Pages;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.counter.journal.ClosedMinute;
import hushcount.server.counter.journal.Trail;
import hushcount.server.shuffle.feed.DeltaFeed.Deltas;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.server.view.Histories;
import hushcount.server.view.Salting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one counter shard's day. It takes the open minute's rows from every ledger, in any order, and
 * closes the minute once all have sealed it. Closed minutes stay in memory until a checkpoint has saved them. Minutes
 * count from the epoch here. A digest needs no run, so a minute's run is written only when the counts are to change or
 * to be saved. One thread at a time may use it, and after an exception it must take no more rows.
 * Only {@link #read} and {@link #stamps} are for any thread at any time.
 */
public final class DayTally implements AutoCloseable {
    /** A checkpoint's keys pass through the heap, and hours of them may be waiting after a release was withheld. */
    private static final int CHECKPOINT_KEYS = 1 << 19;

    private final Identity identity;
    private final Plan plan;
    private final KeyHasher hasher;
    private final int midnight;
    private final int firstMinute;
    private final KeyTable keys;
    private final OpenMinute open;
    private final Streams streams;
    private final MinuteStamp[] stamps = new MinuteStamp[Minutes.PER_DAY];
    /** Of each minute's rows and seed, for the controller to check. Only published minutes are saved, without it. */
    private final long[] rowSums = new long[Minutes.PER_DAY];

    /** The controller's, under which each unsaved minute was closed. */
    private final long[] seeds = new long[Minutes.PER_DAY];

    private final List<Unsaved> unsaved = new ArrayList<>();
    private final RunBuffers buffers;
    private volatile History history;
    private volatile int stampCount;
    private int savedKeyCount;
    private byte[] savedPosition;
    private long unsavedBytes;
    private boolean freed;
    private Salting salting = Salting.NONE;
    private IntFunction<Trail> journal = _ -> Trail.none();

    /** The open minute's, from its first rows on. */
    private @Nullable Trail trail;

    /** The keys of closed minutes, and those whose ids that trail has. */
    private int journaledKeyCount;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Unsaved(List<Section> sections, int keyCount, byte[] position, Trail trail) {
        long bytes() {
            long bytes = position.length;
            for (Section section : sections) {
                bytes += section.content().byteSize();
            }
            return bytes;
        }
    }

    /** The rows that follow a cursor. */
    public record Answer(Cursor from, Deltas deltas) {}

    /** An empty day. {@code position} is that of the end of the minute before its first. */
    public DayTally(Identity identity, Plan plan, KeyHasher hasher, Pages pages, int firstMinute, byte[] position) {
        this(identity, plan, hasher, pages.lease(), firstMinute, firstMinute, position, Salts.NONE);
    }

    private DayTally(
            Identity identity,
            Plan plan,
            KeyHasher hasher,
            Pages.Lease pages,
            int first,
            int next,
            byte[] position,
            Salts salts) {
        this.identity = identity;
        this.plan = plan;
        this.hasher = hasher;
        this.midnight = Minutes.firstOf(identity.day());
        this.firstMinute = first;
        this.keys = new KeyTable(pages, identity.shard());
        Candidates candidates = new Candidates(plan, salts, hasher, keys.entries(), pages, next - midnight);
        this.open = new OpenMinute(plan, salts, hasher, keys, candidates, next - midnight);
        this.buffers = new RunBuffers(pages::scratchFile);
        this.streams = new Streams(position, next);
        this.savedPosition = position;
        this.history = new History(plan, salts, keys.index(), List.of(), null);
    }

    /** Goes on from a log, after an {@link Audit} of all of it. */
    public static DayTally restore(DayContents log, Plan plan, KeyHasher hasher, Pages pages) {
        Commit commit = log.commit();
        int midnight = Minutes.firstOf(commit.identity().day());
        DayTally tally = new DayTally(
                commit.identity(),
                plan,
                hasher,
                pages.lease(),
                midnight + commit.first(),
                commit.lastSinceEpoch() + 1,
                commit.position(),
                commit.salts(plan.calibration()));
        try {
            tally.open.restore(log);
        } catch (RuntimeException | InternalError | OutOfMemoryError e) {
            tally.close();
            throw e;
        }
        commit.stamps().toArray(tally.stamps);
        tally.stampCount = commit.stamps().size();
        tally.journaledKeyCount = commit.keyCount();
        tally.readFrom(log, tally.keys.index());
        return tally;
    }

    public Identity identity() {
        return identity;
    }

    public int closedMinute() {
        return midnight + open.minute() - 1;
    }

    public int savedMinute() {
        return closedMinute() - unsaved.size();
    }

    /** The streams whose rows the open minute still needs; none once the day is over or freed. */
    public Collection<Cursor> wanted() {
        return isCounting() ? List.copyOf(streams.unsealed()) : List.of();
    }

    /** Ignores an answer unless its cursor is wanted, so a repeated or stale one does no harm. */
    public void accept(List<Answer> answers) {
        List<Slice> slices = new ArrayList<>();
        boolean isWanted = false;
        for (Answer answer : answers) {
            if (isCounting() && streams.unsealed().contains(answer.from())) {
                isWanted = true;
                Deltas deltas = answer.deltas();
                slices.addAll(deltas.slicesOf(identity.shard()));
                streams.advance(answer.from(), deltas.next(), deltas.child());
            }
        }
        if (isWanted) {
            writeRun();
            slices.forEach(slice -> rowSums[open.minute()] += slice.sum());
            open.expectSeed(salting.seedOf(midnight + open.minute()));
            open.add(slices, trail());
            journalNewKeys();
        }
    }

    public void accept(Cursor from, Deltas deltas) {
        accept(List.of(new Answer(from, deltas)));
    }

    /** Whether the plan has known keys that are yet to be given. No minute in which they are tested closes without them. */
    public boolean lacksKnownKeys() {
        return isCounting() && open.lacksKnownKeys();
    }

    /** Takes the shard's part of them. */
    public void addKnownKeys(List<KnownKey> known) {
        open.addKnownKeys(known);
    }

    /** Gives the controller's seeds, for the minutes that close from now on. */
    public void follow(Salting newest) {
        salting = newest;
    }

    /** Has each minute's rows go to a trail too. It must come before any rows. */
    public void journalIn(IntFunction<Trail> trailOfMinute) {
        journal = trailOfMinute;
    }

    /** The last closed minute before any that was closed under another seed than these. */
    public int lastMinuteUnder(Salting present) {
        int last = savedMinute();
        while (last < closedMinute() && seeds[last + 1 - midnight] == present.seedOf(last + 1)) {
            last++;
        }
        return last;
    }

    /** Closes the open minute if every ledger has sealed it. */
    public boolean closeMinute() {
        int minute = open.minute();
        if (!isCounting()
                || !streams.unsealed().isEmpty()
                || (lacksKnownKeys() && KnownKeys.nextTest(minute) == minute)) {
            return false;
        }
        writeRun();
        Trail ofMinute = trail();
        byte[] position = streams.position();
        seeds[minute] = salting.seedOf(midnight + minute);
        rowSums[minute] += seeds[minute];
        open.addSeed(seeds[minute]);
        OpenMinute.Changes changes = open.close(buffers::spill);
        NewestMinute unwritten = changes.unwritten();
        List<Section> added = changes.sections();
        if (keys.mayBePagedOut()) {
            // Writing the run checks the counts, and neither a digest nor a reader may rest on a damaged one.
            added = joined(added, takeRun(unwritten));
            unwritten = null;
        }
        history = new History(plan, open.salts(), keys.index(), joined(history.sections(), added), unwritten);
        long heads = Histories.of(
                plan.calibration(),
                hasher.hash(position),
                Rise.factorAt(open.salts().rises(), minute));
        int count = stampCount;
        long previous = count == 0 ? 0 : stamps[count - 1].digest();
        stamps[count] = Digests.stamp(hasher, identity, previous, minute, heads, changes.content(), changes.seed());
        // Last, so that whoever sees the stamp sees the minute's history.
        stampCount = count + 1;
        journalNewKeys();
        unsaved.add(new Unsaved(added, keyCount(), position, ofMinute));
        trail = null;
        unsavedBytes += unsaved.getLast().bytes();
        streams.openNextMinute();
        return true;
    }

    /** The stamps of up to {@code most} closed minutes from one on. */
    public List<MinuteStamp> stamps(int from, int most) {
        int index = from - firstMinute;
        int count = stampCount;
        return index < 0 || index >= count
                ? List.of()
                : List.of(Arrays.copyOfRange(stamps, index, Math.min(count, index + most)));
    }

    /** Of so many closed minutes from one on. */
    public List<Long> rowSums(int from, int count) {
        return IntStream.range(from, from + count)
                .mapToObj(minute -> rowSums[minute - midnight])
                .toList();
    }

    /** The {@link Position} at the end of a closed minute, unless a later one is saved. */
    public Optional<byte[]> positionAt(int minute) {
        if (minute < savedMinute() || minute > closedMinute()) {
            return Optional.empty();
        }
        return Optional.of(
                minute == savedMinute() ? savedPosition : unsavedAt(minute).position());
    }

    /** It holds until the next call of {@link #saved}. */
    public History history() {
        return history;
    }

    /** The reader must not keep the history. */
    public <T> T read(Function<History, T> reader) {
        return buffers.reading(() -> reader.apply(history));
    }

    /** What the log lacks, through a minute that is closed and not saved, or through an earlier one if keys are many. */
    public Checkpoint checkpoint(int wanted) {
        if (freed) {
            throw new IllegalStateException("the day was closed");
        }
        writeRun();
        int from = savedMinute() + 1;
        int through = wanted;
        while (through > from && unsavedAt(through).keyCount() - savedKeyCount > CHECKPOINT_KEYS) {
            through--;
        }
        Unsaved last = unsavedAt(through);
        List<Section> sections = unsaved.subList(0, through + 1 - from).stream()
                .flatMap(minute -> minute.sections().stream())
                .toList();
        return new Checkpoint(
                Section.of(Kind.KEYS, from - midnight, through - midnight, keys.ids(savedKeyCount, last.keyCount())),
                sections,
                commitThrough(through));
    }

    /** What the journal lacks of the first minute that is closed and not saved. */
    public ClosedMinute firstUnsaved(long savedKeys) {
        Unsaved first = unsaved.getFirst();
        List<Section> listings = first.sections().stream()
                .filter(section -> section.kind() != Kind.RUN)
                .toList();
        return new ClosedMinute(first.trail(), listings, commitThrough(savedMinute() + 1), savedKeys);
    }

    /** The log now ends with the newest checkpoint, whose minutes are read from it from here on. */
    public void saved(DayContents log) {
        List<Unsaved> written = unsaved.subList(0, log.commit().lastSinceEpoch() - savedMinute());
        unsavedBytes -= written.stream().mapToLong(Unsaved::bytes).sum();
        written.clear();
        readFrom(log, history.keys());
        buffers.retire(log.commit().last());
    }

    /** The memory that closed minutes take until they are saved. */
    public long unsavedBytes() {
        return unsavedBytes;
    }

    public int keyCount() {
        return keys.entries().size();
    }

    public long offHeapBytes() {
        return keys.bytes();
    }

    @Override
    public void close() {
        freed = true;
        Optional.ofNullable(history.newest()).ifPresent(NewestMinute::close);
        keys.close();
        buffers.close();
    }

    /** Of the newest closed minute, unless that has been done. */
    public void writeRun() {
        NewestMinute unwritten = history.newest();
        if (unwritten != null && !freed) {
            List<Section> run = takeRun(unwritten);
            Unsaved last = unsaved.removeLast();
            unsaved.add(new Unsaved(joined(last.sections(), run), last.keyCount(), last.position(), last.trail()));
            unsavedBytes += unsaved.getLast().bytes() - last.bytes();
            history = new History(plan, history.salts(), history.keys(), joined(history.sections(), run), null);
        }
    }

    /** Empty if the minute changed nothing. */
    private List<Section> takeRun(NewestMinute unwritten) {
        if (!open.hasChanges()) {
            unwritten.written(Run.EMPTY);
            return List.of();
        }
        Section run = buffers.hold(open.run(unwritten));
        unwritten.written(run);
        open.clearChanges();
        return List.of(run);
    }

    private static List<Section> joined(List<Section> first, List<Section> second) {
        return second.isEmpty()
                ? first
                : Stream.concat(first.stream(), second.stream()).toList();
    }

    /** A shard may move away while its rows arrive, and nothing else would stop a write to the memory that it had. */
    private boolean isCounting() {
        return !freed && open.minute() < Minutes.PER_DAY;
    }

    private void readFrom(DayContents log, KeyIndex index) {
        savedKeyCount = log.commit().keyCount();
        savedPosition = log.commit().position();
        List<Section> sections = new ArrayList<>(log.sections(Kind.RUN));
        sections.addAll(log.sections(Kind.LISTINGS));
        unsaved.forEach(minute -> sections.addAll(minute.sections()));
        history = new History(plan, history.salts(), index, sections, history.newest());
    }

    private Commit commitThrough(int minute) {
        Unsaved last = unsavedAt(minute);
        List<MinuteStamp> added = stamps(savedMinute() + 1, minute - savedMinute());
        return new Commit(identity, minute - midnight, last.keyCount(), added, last.position());
    }

    private Trail trail() {
        if (trail == null) {
            trail = journal.apply(midnight + open.minute());
        }
        return trail;
    }

    private void journalNewKeys() {
        if (trail().isRecording() && keyCount() > journaledKeyCount) {
            trail().addIds(keys.ids(journaledKeyCount, keyCount()));
        }
        journaledKeyCount = keyCount();
    }

    private Unsaved unsavedAt(int minute) {
        return unsaved.get(minute - savedMinute() - 1);
    }
}
