package hushcount.server.counter.serve;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Publisher;
import hushcount.privacy.Tallies;
import hushcount.server.config.Minutes;
import hushcount.server.counter.file.ColdPages;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.KeyId;
import hushcount.server.counter.file.KeyIndex;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.counter.tally.History;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The published counts of some of one shard's keys at some minutes. Every key costs one seek in every run up to the last
 * minute, so the reads do not show whether a key was played, or when. A key that a run cannot have, being absent or newer,
 * is sought under a stand-in ordinal. That is fixed for the key and the run, so asking again reads the same block.
 */
public final class LookUp implements Run.Points {
    /** From this many minutes on, deriving the noise of their whole span is cheaper than deriving each. */
    private static final int SERIES_MINUTES = 8;

    /** So it is for minutes this close together, such as a minute and its anchor. */
    private static final int SERIES_SPAN = 32;

    private final History history;
    private final int[] minutes;
    private final List<byte[]> keys;
    private final int[] firstListed;

    /** By key, then position: the count at the last point since the previous position, or 0. */
    private final long[] exact;

    private int key;

    private LookUp(History history, int[] minutes, List<byte[]> keys) {
        this.history = history;
        this.minutes = minutes;
        this.keys = keys;
        firstListed = new int[keys.size()];
        exact = new long[Math.multiplyExact(keys.size(), minutes.length)];
        Arrays.fill(firstListed, minutes.length);
    }

    /** {@code minutes} count from the epoch. */
    public static byte[] question(int[] minutes, List<byte[]> keys) {
        ByteWriter out = new ByteWriter().writeVarint(minutes.length);
        Arrays.stream(minutes).forEach(minute -> out.writeVarint(Minutes.ofDay(minute)));
        keys.forEach(out::writeBytes);
        return out.toByteArray();
    }

    public static byte[] answer(History history, int lastPublished, KeyHasher hasher, ByteReader question) {
        int[] minutes = new int[question.readCount()];
        for (int i = 0; i < minutes.length; i++) {
            minutes[i] = question.readVarint();
            if (minutes[i] > lastPublished || (i > 0 && minutes[i] <= minutes[i - 1])) {
                throw new IllegalArgumentException("a look-up's minutes must rise, and be published");
            }
        }
        List<byte[]> keys = new ArrayList<>();
        while (question.hasRemaining()) {
            keys.add(question.readBytes());
        }
        LookUp lookUp = new LookUp(history, minutes, keys);
        lookUp.readRuns(hasher);
        return lookUp.publish();
    }

    public static KeyCounts readNext(ByteReader answer, int minuteCount) {
        int firstListed = answer.readVarint();
        int firstValue = answer.readVarint();
        long[] values = new long[minuteCount - firstValue];
        Arrays.setAll(values, _ -> answer.readSignedVarint());
        return new KeyCounts(firstListed, firstValue, values);
    }

    @Override
    public void point(int minute, long count, boolean becomesListed) {
        int found = Arrays.binarySearch(minutes, minute);
        int position = found < 0 ? -found - 1 : found;
        if (position < minutes.length) {
            exact[key * minutes.length + position] = count;
            if (becomesListed) {
                firstListed[key] = position;
            }
        }
    }

    private void readRuns(KeyHasher hasher) {
        // Each holds a key's index below what it is sorted by, as rising seeks read each block once.
        long[] byOrdinal = new long[keys.size()];
        long[] byHash = new long[keys.size()];
        int[] ordinals = new int[keys.size()];
        for (int i = 0; i < ordinals.length; i++) {
            KeyId id = hasher.id(keys.get(i));
            int ordinal = history.keys().ordinalOf(id);
            ordinals[i] = ordinal == KeyIndex.ABSENT ? Integer.MAX_VALUE : ordinal;
            byOrdinal[i] = (long) ordinals[i] << Integer.SIZE | i;
            byHash[i] = (long) id.rank() << Integer.SIZE | i;
        }
        Arrays.sort(byOrdinal);
        Arrays.sort(byHash);
        for (Section section : history.through(minutes[minutes.length - 1], Kind.RUN)) {
            section.expectSeeks(keys.size());
            Run run = new Run(section);
            long known = run.lastOrdinal() + 1L;
            ColdPages cold = new ColdPages(section, history.keys());
            for (long sought : byOrdinal) {
                key = (int) sought;
                if (ordinals[key] < known) {
                    if (run.seek(ordinals[key])) {
                        run.points(this);
                    }
                    cold.evenOut(run);
                }
            }
            for (long sought : byHash) {
                if (ordinals[(int) sought] >= known) {
                    run.seek(standIn(sought, known));
                    cold.evenOut(run);
                }
            }
        }
        history.newestThrough(minutes[minutes.length - 1]).ifPresent(newest -> {
            for (long sought : byHash) {
                key = (int) sought;
                if (ordinals[key] < newest.keyCount()) {
                    newest.points(ordinals[key], this);
                } else {
                    newest.points(standIn(sought, newest.keyCount()), (_, _, _) -> {});
                }
            }
        });
    }

    private static int standIn(long rankAndIndex, long known) {
        return KeyId.standIn((int) (rankAndIndex >>> Integer.SIZE), known);
    }

    private byte[] publish() {
        boolean anyKey = history.plan().calibration().parameters().lookups() == Lookups.ANY;
        Publisher publisher = history.plan().publisher();
        long[] byMinute = new long[minutes[minutes.length - 1] + 1];
        boolean asSeries = minutes.length >= SERIES_MINUTES || byMinute.length - minutes[0] <= SERIES_SPAN;
        ByteWriter out = new ByteWriter();
        for (int i = 0; i < keys.size(); i++) {
            byte[] bytes = keys.get(i);
            long count = 0;
            for (int position = 0; position < minutes.length; position++) {
                int minute = minutes[position];
                count = Math.max(count, exact[i * minutes.length + position]);
                byMinute[minute] = asSeries ? count : publisher.publish(bytes, 0, bytes.length, minute, count);
            }
            if (asSeries) {
                publisher.publishSeries(bytes, 0, bytes.length, minutes[0], byMinute.length - 1, byMinute);
            }
            int firstValue = anyKey || Tallies.isTally(KeyCodec.keyIndex(bytes, 0)) ? 0 : firstListed[i];
            out.writeVarint(firstListed[i]).writeVarint(firstValue);
            for (int position = firstValue; position < minutes.length; position++) {
                out.writeSignedVarint(byMinute[minutes[position]]);
            }
        }
        return out.toByteArray();
    }
}
