package hushcount.server.ledger.slot;

import static hushcount.server.ledger.slot.CompactList.BITS_IN_WORD;
import static hushcount.server.ledger.slot.CompactList.CODE_BITS;
import static hushcount.server.ledger.slot.CompactList.CODE_MASK;
import static hushcount.server.ledger.slot.CompactList.EACH_WORD;
import static hushcount.server.ledger.slot.CompactList.FIRST_PAIR_CODE;

import hushcount.privacy.admission.PlayHistory;
import hushcount.server.store.RawMemory;
import java.util.Arrays;

/** Writes one {@link CompactList} after another. It may write up to 8 bytes past a list's end. */
final class CompactListWriter {
    private static final int SPANS_WITH_PAIRS = CODE_MASK + 1 - FIRST_PAIR_CODE;

    private final int bits;
    private final boolean keepsMinutes;
    private final PlayHistory history = new PlayHistory();
    private final int[] playsInSpan = new int[FIRST_PAIR_CODE];
    /** At first the words that each bucket has gained, in the entry after its own. In the end, where each bucket starts. */
    private final int[] starts;

    private long list;
    private int reference;
    /** The address of the next word. */
    private long out;

    CompactListWriter(Precision precision) {
        bits = precision.heavyBits();
        keepsMinutes = precision.keepsMinutes();
        starts = new int[CompactList.buckets(bits) + 1];
    }

    /** Turns the {@link PlayTable} of an account with these figures into a list at the same address, and returns its shape. */
    int convert(long table, long figures) {
        int count = Account.cells(figures);
        // With their top bits flipped, so that a signed sort orders them.
        long[] cells = new long[count + 1];
        for (int cell = 0, taken = 0; taken < count; cell++) {
            long found = RawMemory.getLong(table + (long) Long.BYTES * cell);
            cells[taken] = found ^ Long.MIN_VALUE;
            taken += Long.signum(found) & 1;
        }
        Arrays.sort(cells, 0, count);
        begin(table, Account.latestMinute(figures));
        for (int place = 0; place < count; ) {
            long first = cells[place];
            history.clear();
            while (place < count && Play.fingerprint(cells[place] ^ first, bits) == 0) {
                PlayTable.addPlays(cells[place++], history);
            }
            writeKey((int) Play.fingerprint(first ^ Long.MIN_VALUE, bits));
        }
        sumGains();
        return finish();
    }

    /** Writes a list's plays and new ones as another list, and tells the new plays what came before each. Returns its shape. */
    int merge(long old, int oldShape, int oldReference, NewPlays news, long target, int newReference) {
        begin(target, newReference);
        // No code is above the mask, so counts stay as they are.
        int lastSpan = keepsMinutes ? spanOf(oldReference) : CODE_MASK;
        int readBy = keepsMinutes ? oldReference : CompactList.NO_MINUTES;
        int copied = 0;
        for (int next = 0; next < news.count(); ) {
            int fingerprint = (int) news.fingerprint(next);
            int bucket = fingerprint >>> BITS_IN_WORD;
            int oldEnd = CompactList.start(old, oldShape, bits, bucket + 1);
            copyAged(CompactList.word(old, copied), oldEnd - copied, lastSpan);
            copied = oldEnd;
            int oldStart = CompactList.start(old, oldShape, bits, bucket);
            // The audit needs the spans as they were before any of the new plays.
            history.clear();
            CompactList.collectBetween(
                    CompactList.word(old, oldStart), CompactList.word(old, oldEnd), fingerprint, readBy, history);
            if (history.plays() > 0) {
                takeBackKey(fingerprint, out - (long) Character.BYTES * (oldEnd - oldStart + starts[bucket + 1]));
            }
            next = news.takeKey(next, history);
            writeKey(fingerprint);
        }
        copyAged(CompactList.word(old, copied), CompactList.words(oldShape) - copied, lastSpan);
        sumGains();
        addOldStarts(old, oldShape);
        return finish();
    }

    private void begin(long target, int newReference) {
        list = target;
        reference = newReference;
        out = CompactList.word(target, 0);
        Arrays.fill(starts, 0);
    }

    /** The span of a minute that is not after the reference. */
    private int spanOf(int minute) {
        return Integer.bitCount(reference >>> (Integer.SIZE - Integer.numberOfLeadingZeros(minute ^ reference)));
    }

    private void copyAged(long from, int words, int lastSpan) {
        long to = out;
        long bytes = (long) Character.BYTES * words;
        for (long done = 0; done < bytes; done += Long.BYTES) {
            RawMemory.putLong(to + done, aged(RawMemory.getLong(from + done), lastSpan));
        }
        out = to + bytes;
    }

    /**
     * Four words under the new reference. The old spans before the one that holds the old reference stay as they are, and the
     * others join that one. So each code falls to that span's, for one play or for two, if it is higher.
     */
    private static long aged(long words, int lastSpan) {
        long codes = words & (EACH_WORD * CODE_MASK);
        long arePairs = ((codes + EACH_WORD * SPANS_WITH_PAIRS) >>> CODE_BITS) & EACH_WORD;
        // Bit 8 of a word stays set unless the subtraction borrows it.
        long excess = codes + EACH_WORD * ((1 << Byte.SIZE) - lastSpan) - arePairs * FIRST_PAIR_CODE;
        return words - (excess & (((excess >>> Byte.SIZE) & EACH_WORD) * CODE_MASK));
    }

    /** Removes a key's words from the last bucket that was written, which starts at that address. */
    private void takeBackKey(int fingerprint, long bucketStart) {
        long kept = bucketStart;
        for (long at = bucketStart; at < out; at += Character.BYTES) {
            int word = RawMemory.getChar(at);
            RawMemory.putChar(kept, word);
            kept += (long) Character.BYTES * Integer.signum((word ^ wordOf(fingerprint, 0)) >>> CODE_BITS);
        }
        starts[(fingerprint >>> BITS_IN_WORD) + 1] -= (int) (out - kept) / Character.BYTES;
        out = kept;
    }

    private void writeCount(int fingerprint) {
        for (int left = history.plays(), code = CODE_MASK; left > 0; left -= CompactList.countOf(code)) {
            code = Math.min(code, left - 1);
            while (CompactList.countOf(code) > left) {
                code--;
            }
            writeWord(fingerprint, code);
        }
    }

    private void writeKey(int fingerprint) {
        if (!keepsMinutes) {
            writeCount(fingerprint);
            return;
        }
        if (history.plays() == 1) {
            writeWord(fingerprint, spanOf(history.minute(0)));
            return;
        }
        int spans = 0;
        for (int play = 0; play < history.plays(); play++) {
            int span = spanOf(history.minute(play));
            playsInSpan[span]++;
            spans |= 1 << span;
        }
        for (; spans != 0; spans &= spans - 1) {
            int span = Integer.numberOfTrailingZeros(spans);
            for (int left = playsInSpan[span]; left > 0; ) {
                boolean pair = left > 1 && span < SPANS_WITH_PAIRS;
                writeWord(fingerprint, pair ? FIRST_PAIR_CODE + span : span);
                left -= pair ? 2 : 1;
            }
            playsInSpan[span] = 0;
        }
    }

    private void writeWord(int fingerprint, int code) {
        RawMemory.putChar(out, wordOf(fingerprint, code));
        out += Character.BYTES;
        starts[(fingerprint >>> BITS_IN_WORD) + 1]++;
    }

    private static int wordOf(int fingerprint, int code) {
        return (char) (fingerprint << CODE_BITS | code);
    }

    private void sumGains() {
        for (int bucket = 0, sum = 0; bucket < starts.length; bucket++) {
            sum += starts[bucket];
            starts[bucket] = sum;
        }
    }

    private void addOldStarts(long old, int oldShape) {
        for (int bucket = 0; bucket < starts.length; bucket++) {
            starts[bucket] += CompactList.start(old, oldShape, bits, bucket);
        }
    }

    /** Writes the directory, and returns the list's shape. */
    private int finish() {
        int words = starts[starts.length - 1];
        int overflow = 0;
        for (int bucket = 0; bucket < starts.length; bucket++) {
            int entry = starts[bucket] - CompactList.evenStart(words, bits, bucket);
            RawMemory.putByte(out + bucket, entry);
            overflow |= entry ^ (byte) entry;
        }
        int shape = CompactList.shape(words, overflow != 0);
        for (int bucket = 0; overflow != 0 && bucket < starts.length; bucket++) {
            RawMemory.putInt(
                    CompactList.entry(list, shape, bucket),
                    starts[bucket] - CompactList.evenStart(words, bits, bucket));
        }
        // Padding is zero, so that equal lists have equal bytes.
        RawMemory.putLong(CompactList.entry(list, shape, starts.length), 0);
        return shape;
    }
}
