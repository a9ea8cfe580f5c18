package hushcount.wire;

import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A verdict for each of some events, in their order, with no object per event. All start as {@link Verdict#RETRY}.
 *
 * <p>On the wire: the count, then a byte for each event, its verdict's code. If its top bit is set, a signed varint
 * follows that moves the current minute, which starts at 0. Acknowledged events have the current minute. On {@code late},
 * the bit also says that the event {@linkplain #mayHaveCounted may have counted}, which a reader of 4.0.0 passes over.
 */
public final class Verdicts {
    private static final int MINUTE_MOVES = 0x80;
    private static final int NO_MINUTE = Integer.MIN_VALUE;
    private static final byte RETRY_CODE = Verdict.RETRY.code();
    private static final int ACKNOWLEDGING_CODES = 1 << Verdict.COUNTED.code() | 1 << Verdict.DUPLICATE.code();
    private static final int LAST_CODE = Verdict.values().length - 1;

    private static final String FORGOTTEN_REASON =
            "its day ended more than time.lateness ago. That day's ids are erased, so an earlier send may have counted";

    private final byte[] codes;
    /** The minute of every acknowledged event, for as long as they all have the same one, as they mostly do. */
    private int commonMinute = NO_MINUTE;

    private int @Nullable [] minutes;
    private String @Nullable [] invalidReasons;
    private @Nullable BitSet forgotten;
    private boolean withdrawn;

    public Verdicts(int size) {
        codes = new byte[size];
    }

    public int size() {
        return codes.length;
    }

    public Verdict verdict(int index) {
        return Verdict.of(codes[index]);
    }

    /** The minute that an acknowledged event was counted in, in minutes since 1970. */
    public int minute(int index) {
        return (minutes == null ? commonMinute : minutes[index]) & minuteMask(codes[index]);
    }

    /** The start of the minute that an acknowledged event was counted in. */
    public Instant minuteStart(int index) {
        return Instant.ofEpochSecond(minute(index) * 60L);
    }

    /** Why an event was refused; null if it was not. */
    public @Nullable String reason(int index) {
        String particular = invalidReasons == null ? null : invalidReasons[index];
        if (particular != null) {
            return particular;
        }
        return mayHaveCounted(index) ? FORGOTTEN_REASON : verdict(index).reason();
    }

    /**
     * Whether an event is late, and of a day whose ids are erased. No ledger can then tell whether it counted before, be that in an
     * earlier send or in a try whose answer was lost.
     */
    public boolean mayHaveCounted(int index) {
        return forgotten != null && forgotten.get(index) && verdict(index) == Verdict.LATE;
    }

    public void markMayHaveCounted(int index) {
        if (forgotten == null) {
            forgotten = new BitSet(codes.length);
        }
        forgotten.set(index);
    }

    /** Turns each acknowledgement so far into {@link Verdict#RETRY}, since an operator's order may have dropped its event. */
    public void withdrawAcknowledgements() {
        for (int index = 0; index < codes.length; index++) {
            if (verdict(index).acknowledged()) {
                set(index, Verdict.RETRY);
                withdrawn = true;
            }
        }
    }

    /** Whether some events have {@link Verdict#RETRY} because of {@link #withdrawAcknowledgements}. It does not go on the wire. */
    public boolean hasWithdrawn() {
        return withdrawn;
    }

    /** How many events have this verdict. */
    public int count(Verdict verdict) {
        int count = 0;
        for (int i = 0, wanted = verdict.code(); i < codes.length; i++) {
            count += isZero(codes[i] ^ wanted);
        }
        return count;
    }

    /** The minute matters only if the verdict acknowledges. */
    public void set(int index, Verdict verdict, int minute) {
        set(index, verdict.code(), minute);
    }

    /** Gives each of some events the verdict with a {@link Verdict#code}. */
    public void setAll(int[] indexes, byte[] verdictCodes, int[] verdictMinutes, int count) {
        for (int at = 0; at < count; at++) {
            set(indexes[at], verdictCodes[at], verdictMinutes[at]);
        }
    }

    private void set(int index, byte code, int minute) {
        if (minutes == null && ((minute ^ commonMinute) & minuteMask(code)) != 0) {
            admit(minute);
        }
        codes[index] = code;
        if (minutes != null) {
            minutes[index] = minute & minuteMask(code);
        }
    }

    private void admit(int otherMinute) {
        if (commonMinute == NO_MINUTE) {
            commonMinute = otherMinute;
        } else {
            int[] each = new int[codes.length];
            Arrays.setAll(each, this::minute);
            minutes = each;
        }
    }

    public void set(int index, Verdict refusal) {
        set(index, refusal, 0);
    }

    public void copy(int index, Verdicts source, int sourceIndex) {
        set(index, source.codes[sourceIndex], source.minute(sourceIndex));
        if (source.mayHaveCounted(sourceIndex)) {
            markMayHaveCounted(index);
        }
    }

    /** Copies a stretch of another's verdicts to the given places, and returns how many are {@link Verdict#RETRY}. */
    public int scatter(int[] indexes, Verdicts source, int from) {
        boolean codesSuffice = minutes == null
                && source.minutes == null
                && commonMinute == source.commonMinute
                && source.forgotten == null;
        int retries = 0;
        for (int i = 0; i < indexes.length; i++) {
            if (codesSuffice) {
                codes[indexes[i]] = source.codes[from + i];
            } else {
                copy(indexes[i], source, from + i);
            }
            retries += isZero(source.codes[from + i] ^ RETRY_CODE);
        }
        return retries;
    }

    /** The reason does not go on the wire: the producer finds invalid events itself. */
    public void setInvalid(int index, String reason) {
        if (invalidReasons == null) {
            invalidReasons = new String[codes.length];
        }
        invalidReasons[index] = reason;
        set(index, Verdict.INVALID);
    }

    public void writeTo(ByteWriter out) {
        out.writeVarint(codes.length);
        int written = 0;
        boolean movesOnce = minutes == null && forgotten == null;
        for (int i = 0, minute = 0; i < codes.length && (!movesOnce || written == 0); i++) {
            if (((minute(i) ^ minute) & minuteMask(codes[i])) != 0 || mayHaveCounted(i)) {
                out.writeRaw(codes, written, i - written);
                out.writeByte(codes[i] | MINUTE_MOVES).writeSignedVarint((long) minute(i) - minute);
                minute = minute(i);
                written = i + 1;
            }
        }
        out.writeRaw(codes, written, codes.length - written);
    }

    public static Verdicts read(ByteReader in) {
        Verdicts verdicts = new Verdicts(in.readCount());
        int minute = 0;
        for (int i = 0; i < verdicts.size(); ) {
            int code = in.readByte();
            if (code >= MINUTE_MOVES) {
                minute += (int) in.readSignedVarint();
            }
            verdicts.set(i, Verdict.of(code & ~MINUTE_MOVES), minute);
            if (code == (Verdict.LATE.code() | MINUTE_MOVES)) {
                verdicts.markMayHaveCounted(i);
            }
            int end = verdicts.readPlainCodes(i + 1, in);
            if (verdicts.minutes != null || minute != verdicts.commonMinute) {
                verdicts.setMinutes(i + 1, end, minute);
            }
            i = end;
        }
        return verdicts;
    }

    private void setMinutes(int from, int to, int minute) {
        for (int index = from; index < to; index++) {
            set(index, codes[index], minute);
        }
    }

    /** 1 or 0, without a branch. The bits must not be negative. */
    private static int isZero(int bits) {
        return (bits - 1) >>> 31;
    }

    /** Takes the known codes that move no minute, and returns the index after them. */
    private int readPlainCodes(int from, ByteReader in) {
        byte[] bytes = in.array();
        int ahead = in.position() - from;
        int most = Math.min(codes.length, from + in.remaining());
        int end = from;
        while (end < most && (bytes[ahead + end] & 0xff) <= LAST_CODE) {
            end++;
        }
        System.arraycopy(bytes, in.skip(end - from), codes, from, end - from);
        return end;
    }

    /** All ones if the code acknowledges, and else 0. A branch on that would be mispredicted for every few events. */
    private static int minuteMask(byte code) {
        return -(ACKNOWLEDGING_CODES >> code & 1);
    }
}
