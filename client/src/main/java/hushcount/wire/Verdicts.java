package hushcount.wire;

import java.time.Instant;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A verdict for each of some events, in their order, with no object per event. All start as {@link Verdict#RETRY}.
 *
 * <p>On the wire: the count, then a byte for each event, its verdict's code. If its top bit is set, a signed varint
 * follows that moves the current minute, which starts at 0. Acknowledged events have the current minute.
 */
public final class Verdicts {
    private static final int MINUTE_MOVES = 0x80;

    private final byte[] codes;
    private final int[] minutes;
    private String @Nullable [] invalidReasons;

    public Verdicts(int size) {
        codes = new byte[size];
        minutes = new int[size];
    }

    public int size() {
        return codes.length;
    }

    public Verdict verdict(int index) {
        return Verdict.of(codes[index]);
    }

    /** The minute that an acknowledged event was counted in, in minutes since 1970. */
    public int minute(int index) {
        return minutes[index];
    }

    /** The start of the minute that an acknowledged event was counted in. */
    public Instant minuteStart(int index) {
        return Instant.ofEpochSecond(minutes[index] * 60L);
    }

    /** Why an event was refused; null if it was not. */
    public @Nullable String reason(int index) {
        String particular = invalidReasons == null ? null : invalidReasons[index];
        return particular != null ? particular : verdict(index).reason();
    }

    /** How many events have this verdict. */
    public int count(Verdict verdict) {
        int count = 0;
        for (byte code : codes) {
            count += code == verdict.code() ? 1 : 0;
        }
        return count;
    }

    /** The minute matters only if the verdict acknowledges. */
    public void set(int index, Verdict verdict, int minute) {
        codes[index] = verdict.code();
        minutes[index] = verdict.acknowledged() ? minute : 0;
    }

    public void set(int index, Verdict refusal) {
        set(index, refusal, 0);
    }

    public void copy(int index, Verdicts source, int sourceIndex) {
        codes[index] = source.codes[sourceIndex];
        minutes[index] = source.minutes[sourceIndex];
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
        for (int i = 0, minute = 0; i < codes.length; i++) {
            if (minutes[i] != minute && verdict(i).acknowledged()) {
                out.writeRaw(codes, written, i - written);
                out.writeByte(codes[i] | MINUTE_MOVES).writeSignedVarint((long) minutes[i] - minute);
                minute = minutes[i];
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
            i = verdicts.repeat(i, in);
        }
        return verdicts;
    }

    /** Takes the run of bytes that repeat one event's verdict, and returns the index after it. */
    private int repeat(int index, ByteReader in) {
        byte[] bytes = in.array();
        int ahead = in.position() - (index + 1);
        int most = Math.min(codes.length, index + 1 + in.remaining());
        int end = index + 1;
        while (end < most && bytes[ahead + end] == codes[index]) {
            end++;
        }
        in.skip(end - (index + 1));
        Arrays.fill(codes, index + 1, end, codes[index]);
        Arrays.fill(minutes, index + 1, end, minutes[index]);
        return end;
    }
}
