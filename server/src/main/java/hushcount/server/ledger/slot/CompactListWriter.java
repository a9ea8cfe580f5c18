package hushcount.server.ledger.slot;

import static hushcount.server.ledger.slot.CompactList.BLOCK_WORDS;
import static hushcount.server.ledger.slot.CompactList.BRIDGE_CODE;
import static hushcount.server.ledger.slot.CompactList.CODE_BITS;
import static hushcount.server.ledger.slot.CompactList.CODE_MASK;
import static hushcount.server.ledger.slot.CompactList.FIRST_PAIR_CODE;
import static hushcount.server.ledger.slot.CompactList.LONGEST_GAP;
import static hushcount.server.ledger.slot.CompactList.WORDS_IN_LONG;

import hushcount.privacy.PlayHistory;

/** Writes one {@link CompactList} after another. */
final class CompactListWriter {
    private static final int SPANS_WITH_PAIRS = BRIDGE_CODE - FIRST_PAIR_CODE;

    private final PlayHistory history = new PlayHistory();
    private final int[] playsInSpan = new int[FIRST_PAIR_CODE];
    /** Four bits for each code of the old list: the code for the same plays under the new reference. */
    private long agedCodes;

    private int reference;
    /** The address of the next word, and the fingerprint of the last one that was written. */
    private long out;

    private int writtenFingerprint;
    /** The same for the old list. */
    private long in;

    private int readFingerprint;

    /** The most bytes that one list's bridges can take, with their share of the blocks' starts. */
    static long mostBridgeBytes(int bits) {
        return CompactList.bytes((1 << bits) / LONGEST_GAP + 1);
    }

    /** Turns an exact list into a compact one at the same address, and returns the new length. */
    int convert(long list, int length, int bits, int newReference) {
        long[] plays = new long[length];
        for (int place = 0; place < length; place++) {
            plays[place] = ExactList.play(list, place);
        }
        begin(list, newReference);
        for (int place = 0; place < length; ) {
            long fingerprint = Play.fingerprint(plays[place], bits);
            history.clear();
            while (place < length && Play.fingerprint(plays[place], bits) == fingerprint) {
                history.add(Play.minute(plays[place++]));
            }
            writeKey((int) fingerprint);
        }
        return finish(list);
    }

    /**
     * Writes a list's plays and new ones as another list, and tells the new plays what came before each. Returns the
     * new length.
     */
    int merge(long old, int oldLength, int oldReference, NewPlays news, long list, int newReference) {
        begin(list, newReference);
        ageCodes(CompactList.spanOf(oldReference, newReference));
        in = CompactList.word(old, 0);
        readFingerprint = 0;
        long end = CompactList.word(old, oldLength);
        for (int next = 0; next < news.count(); ) {
            int fingerprint = (int) news.fingerprint(next);
            copyBelow(fingerprint, end);
            readKey(fingerprint, end, oldReference);
            next = news.takeKey(next, history);
            writeKey(fingerprint);
        }
        copyBelow(Integer.MAX_VALUE, end);
        return finish(list);
    }

    private void begin(long list, int newReference) {
        reference = newReference;
        out = CompactList.word(list, 0);
        writtenFingerprint = 0;
    }

    /** The old spans before the one that holds the old reference stay as they are, and the others join that one. */
    private void ageCodes(int lastSpan) {
        agedCodes = 0;
        for (int code = 0; code < BRIDGE_CODE; code++) {
            int first = code < FIRST_PAIR_CODE ? 0 : FIRST_PAIR_CODE;
            agedCodes |= (long) Math.min(code, first + lastSpan) << (CODE_BITS * code);
        }
    }

    /** Leaves out the old bridges, since new keys may have made them needless. */
    private void copyBelow(int bound, long end) {
        // The loop runs on local copies, which the JIT can keep in registers.
        long from = in;
        long to = out;
        int read = readFingerprint;
        int written = writtenFingerprint;
        for (; from < end; from += Character.BYTES) {
            int word = Memory.getChar(from);
            if (read + (word >>> CODE_BITS) >= bound) {
                break;
            }
            read += word >>> CODE_BITS;
            if ((word & CODE_MASK) != BRIDGE_CODE) {
                to = writeWord(to, read - written, (int) (agedCodes >>> (CODE_BITS * (word & CODE_MASK))) & CODE_MASK);
                written = read;
            }
        }
        in = from;
        out = to;
        readFingerprint = read;
        writtenFingerprint = written;
    }

    private void readKey(int fingerprint, long end, int oldReference) {
        history.clear();
        for (; in < end && readFingerprint + (Memory.getChar(in) >>> CODE_BITS) == fingerprint; in += Character.BYTES) {
            readFingerprint = fingerprint;
            CompactList.addPlays(Memory.getChar(in) & CODE_MASK, oldReference, history);
        }
    }

    private void writeKey(int fingerprint) {
        int spans = 0;
        for (int play = 0; play < history.plays(); play++) {
            int span = CompactList.spanOf(history.minute(play), reference);
            playsInSpan[span]++;
            spans |= 1 << span;
        }
        for (; spans != 0; spans &= spans - 1) {
            int span = Integer.numberOfTrailingZeros(spans);
            for (int left = playsInSpan[span]; left > 0; ) {
                boolean pair = left > 1 && span < SPANS_WITH_PAIRS;
                out = writeWord(out, fingerprint - writtenFingerprint, pair ? FIRST_PAIR_CODE + span : span);
                writtenFingerprint = fingerprint;
                left -= pair ? 2 : 1;
            }
            playsInSpan[span] = 0;
        }
    }

    /** Returns the address of the next word. */
    private static long writeWord(long address, int wholeGap, int code) {
        long at = address;
        int gap = wholeGap;
        for (; gap > LONGEST_GAP; gap -= LONGEST_GAP, at += Character.BYTES) {
            Memory.putChar(at, LONGEST_GAP << CODE_BITS | BRIDGE_CODE);
        }
        Memory.putChar(at, gap << CODE_BITS | code);
        return at + Character.BYTES;
    }

    private int finish(long list) {
        int length = (int) ((out - CompactList.word(list, 0)) / Character.BYTES);
        // Padding is zero, so that equal lists have equal bytes.
        Memory.putChar(out, 0);
        Memory.putInt(list + CompactList.bytes(length) - Integer.BYTES, 0);
        for (int block = 0, fingerprint = 0; block < CompactList.blocks(length); block++) {
            for (int place = Math.max(0, block - 1) * BLOCK_WORDS;
                    place < block * BLOCK_WORDS;
                    place += WORDS_IN_LONG) {
                fingerprint += CompactList.sumOfGaps(CompactList.word(list, place));
            }
            Memory.putInt(CompactList.blockStart(list, length, block), fingerprint);
        }
        return length;
    }
}
