package hushcount.server.counter.copy;

import hushcount.env.Clock;
import hushcount.formats.Minutes;
import hushcount.privacy.noise.Salts;
import hushcount.server.counter.file.Checkpoint;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.Identity;
import hushcount.server.counter.file.KnownRuns;
import hushcount.server.counter.file.MinuteStamp;
import hushcount.server.counter.journal.ClosedMinute;
import hushcount.server.counter.journal.Journal;
import hushcount.server.counter.tally.DayTally;
import hushcount.server.counter.tally.History;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A day in memory and its log, shared by the threads that count, save and read. */
final class LiveDay implements AutoCloseable {
    private final DayTally tally;
    private final DayLog log;
    private final KnownRuns knownRuns;

    /** Readers of the history never take it. */
    private final Lock lock = new ReentrantLock(true);

    /** Each merge is tried once, so that a full disk is not written to again and again. */
    private volatile int lastMergeMinute;

    /** The last minute that the journal has made durable. */
    private volatile int journaledMinute;

    LiveDay(Clock clock, Journal journal, DayTally tally, DayLog log) {
        knownRuns = new KnownRuns(clock);
        tally.journalIn(journal::begin);
        this.tally = tally;
        this.log = log;
    }

    Identity identity() {
        return tally.identity();
    }

    <T> T get(Function<DayTally, T> question) {
        lock.lock();
        try {
            return question.apply(tally);
        } finally {
            lock.unlock();
        }
    }

    void change(Consumer<DayTally> change) {
        lock.lock();
        try {
            change.accept(tally);
        } finally {
            lock.unlock();
        }
    }

    /** The view's newest publication of this day, unless it was made without this shard. */
    Optional<Publication> proof(View view) {
        return view.newestOf(identity().day())
                .map(View.Published::proof)
                .filter(proof -> identity().shard() < proof.counterShards());
    }

    Match compare(int minute, long digest) {
        List<MinuteStamp> stamps = tally.stamps(minute, 1);
        return Match.of(stamps.stream().findFirst(), digest);
    }

    /** With the newest publication. A day that differs from the one to come is wrong too. */
    Match compare(View view) {
        return compare(agreed(view)) == Match.DIFFERENT ? Match.DIFFERENT : compare(proof(view));
    }

    /** The newest minute of this day that is agreed or published; 0 if none. */
    int lastSavableMinute(View view) {
        return agreed(view).or(() -> proof(view)).map(Publication::minute).orElse(0);
    }

    Optional<Salts> saltsThrough(Publication published) {
        return identity().shard() < published.counterShards()
                        && compare(
                                        published.minute(),
                                        published.digests().get(identity().shard()))
                                == Match.SAME
                ? Optional.of(tally.history().salts())
                : Optional.empty();
    }

    <T> T read(Function<History, T> reader) {
        return tally.read(history -> reader.apply(history.with(knownRuns)));
    }

    @Nullable
    DayContents saved() {
        return log.contents();
    }

    void verifyLog() throws IOException {
        log.verify();
    }

    boolean hasUnsavedRelease(View view) {
        return Math.max(releasedMinute(view), journaledMinute) > get(DayTally::savedMinute);
    }

    /** The last minute that would survive a power cut. */
    int durableMinute() {
        return Math.max(journaledMinute, get(DayTally::savedMinute));
    }

    /** Whether a release waits, or may come to wait, for this day to reach the disk. */
    boolean isAwaited(View view) {
        return releasedMinute(view) > durableMinute();
    }

    /** The minute that is durable only by the journal, until the next {@link #save}. */
    OptionalInt minuteOnlyInJournal() {
        int journaled = journaledMinute;
        return journaled > get(DayTally::savedMinute) ? OptionalInt.of(journaled) : OptionalInt.empty();
    }

    /** Empty unless that minute is agreed, and is all that the log lacks. */
    Optional<ClosedMinute> toJournal(View view, int minute) {
        if (releasedMinute(view) != minute || compare(view) == Match.DIFFERENT || !log.isInPlace()) {
            return Optional.empty();
        }
        long savedKeys = DayContents.fingerprintOfKeys(saved());
        return get(
                _ -> tally.savedMinute() == minute - 1 ? Optional.of(tally.firstUnsaved(savedKeys)) : Optional.empty());
    }

    void journaled(int minute) {
        journaledMinute = minute;
    }

    /**
     * Saves the closed minutes that are agreed, unless they differ from the release. A journaled minute was reported as durable, so
     * it is saved whatever the view says by now. One thread at a time.
     */
    void save(View view) throws IOException {
        int released = releasedMinute(view);
        int through = Math.max(journaledMinute, compare(view) == Match.DIFFERENT ? 0 : released);
        while (through > get(DayTally::savedMinute)) {
            Checkpoint checkpoint = get(_ -> tally.checkpoint(through));
            DayContents contents = log.append(checkpoint);
            change(_ -> tally.saved(contents));
        }
    }

    /** Not before the minute is published, since other shards may still need the disk to save it. */
    boolean hasRunsToMerge(View view) {
        if (!log.hasRunsToMerge()) {
            return false;
        }
        int saved = get(DayTally::savedMinute);
        return saved > lastMergeMinute && saved < view.progress().nextMinute();
    }

    /** Never beside {@link #save}. */
    void mergeRuns() throws IOException {
        lastMergeMinute = get(DayTally::savedMinute);
        DayContents contents = log.mergeRuns();
        change(_ -> tally.saved(contents));
    }

    @Override
    public void close() {
        change(_ -> {
            tally.close();
            log.close();
        });
    }

    private Optional<Publication> agreed(View view) {
        return Optional.ofNullable(view.progress().agreed())
                .filter(agreed -> Minutes.day(agreed.minute()) == identity().day()
                        && identity().shard() < agreed.counterShards());
    }

    private Match compare(Optional<Publication> release) {
        return release.map(proof ->
                        compare(proof.minute(), proof.digests().get(identity().shard())))
                .orElse(Match.UNKNOWN);
    }

    /** The last minute that is agreed, and was closed here under its seed. */
    private int releasedMinute(View view) {
        return Math.min(
                lastSavableMinute(view),
                get(_ -> tally.lastMinuteUnder(view.progress().salting())));
    }
}
