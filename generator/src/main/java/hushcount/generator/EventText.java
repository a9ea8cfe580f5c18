package hushcount.generator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Spells an event's numbers as the ASCII that a real service would send: UUIDs for the event and the user, and 22
 * letters and digits for the track. The fields lie at fixed places of one reused array. Use one for each thread.
 */
public final class EventText {
    public static final int UUID_LENGTH = 36;
    public static final int TRACK_LENGTH = 22;
    public static final int REGION_LENGTH = 2;
    public static final int TYPE_LENGTH = 4;

    public static final int ID_OFFSET = 0;
    public static final int USER_OFFSET = ID_OFFSET + UUID_LENGTH;
    public static final int TRACK_OFFSET = USER_OFFSET + UUID_LENGTH;
    public static final int REGION_OFFSET = TRACK_OFFSET + TRACK_LENGTH;
    public static final int TYPE_OFFSET = REGION_OFFSET + REGION_LENGTH;
    public static final int LENGTH = TYPE_OFFSET + TYPE_LENGTH;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);

    private static final String BASE_62 = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
    private static final int PAIRS = 62 * 62;
    private static final short[] BASE_62_PAIRS = new short[PAIRS];
    private static final short[] REGION_CODES = new short[Regions.COUNT];
    private static final int[] TYPE_NAMES = Arrays.stream(EventType.values())
            .mapToInt(type -> (int) INT.get(type.text().getBytes(US_ASCII), 0))
            .toArray();

    static {
        for (int pair = 0; pair < PAIRS; pair++) {
            BASE_62_PAIRS[pair] = (short) (BASE_62.charAt(pair / 62) << 8 | BASE_62.charAt(pair % 62));
        }
        for (int region = 0; region < Regions.COUNT; region++) {
            REGION_CODES[region] = (short) SHORT.get(Regions.code(region).getBytes(US_ASCII), 0);
        }
    }

    private final byte[] bytes = "-".repeat(LENGTH).getBytes(US_ASCII);
    private final long userSeed;
    private final long trackSeed;

    public EventText(Model model) {
        userSeed = model.seedFor(Model.Purpose.NAMES);
        trackSeed = ~userSeed;
    }

    /** Spells the event, and returns the array that holds it until the next call. */
    @SuppressWarnings("EnumOrdinal") // An EnumMap would box.
    public byte[] spell(Event event) {
        writeUuid(ID_OFFSET, event.id);
        writeUuid(USER_OFFSET, Dice.roll(userSeed, event.listener));
        writeTrack(event.track);
        SHORT.set(bytes, REGION_OFFSET, REGION_CODES[event.region]);
        INT.set(bytes, TYPE_OFFSET, TYPE_NAMES[event.type.ordinal()]);
        return bytes;
    }

    /** The id of a track, for looking it up. It overwrites the event spelt last. */
    public String trackId(int track) {
        writeTrack(track);
        return new String(bytes, TRACK_OFFSET, TRACK_LENGTH, US_ASCII);
    }

    /** A version 4 UUID whose first and last eight digits are {@code unique}. */
    private void writeUuid(int offset, long unique) {
        long filler = Dice.roll(unique, 0);
        long second = hex(((filler >>> 32) & 0xFFFF_0FFFL) | 0x4000);
        long third = hex((filler & 0x3FFF_FFFFL) | 0x8000_0000L);
        LONG.set(bytes, offset, hex(unique >>> 32));
        INT.set(bytes, offset + 9, (int) (second >>> 32));
        INT.set(bytes, offset + 14, (int) second);
        INT.set(bytes, offset + 19, (int) (third >>> 32));
        INT.set(bytes, offset + 24, (int) third);
        LONG.set(bytes, offset + 28, hex(unique & 0xFFFF_FFFFL));
    }

    /** The eight hexadecimal digits of 32 bits, one in each byte. */
    private static long hex(long bits) {
        long digits = (bits | (bits << 16)) & 0x0000_FFFF_0000_FFFFL;
        digits = (digits | (digits << 8)) & 0x00FF_00FF_00FF_00FFL;
        digits = (digits | (digits << 4)) & 0x0F0F_0F0F_0F0F_0F0FL;
        long letters = ((digits + 0x0606_0606_0606_0606L) >>> 4) & 0x0101_0101_0101_0101L;
        return digits + 0x3030_3030_3030_3030L + letters * ('a' - '0' - 10);
    }

    private void writeTrack(int track) {
        long bits = 0;
        for (int pair = 0; pair < TRACK_LENGTH / 2; pair++) {
            if (pair % 4 == 0) {
                bits = Dice.roll(trackSeed, 16L * track + pair);
            }
            SHORT.set(bytes, TRACK_OFFSET + 2 * pair, BASE_62_PAIRS[Dice.below(bits, PAIRS)]);
            bits *= PAIRS;
        }
    }
}
