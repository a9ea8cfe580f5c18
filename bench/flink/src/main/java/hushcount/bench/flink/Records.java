package hushcount.bench.flink;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hushcount.generator.EventText;
import hushcount.generator.load.TextBatch;
import hushcount.wire.LittleEndian;
import hushcount.wire.SipHash;

/**
 * An event inside the job: a byte array, which Flink serializes with one copy. It holds a 64-bit hash of the user, made
 * by the producer as hushcount's client does, and then the key. For a job that drops duplicates, a 64-bit hash of the
 * event's id follows. The event's time is dropped.
 */
final class Records {
    static final int KEY_OFFSET = Long.BYTES;

    private static final int TRACK_OFFSET = KEY_OFFSET + 2;
    private static final int REGION_OFFSET = TRACK_OFFSET + EventText.TRACK_LENGTH + 1;
    private static final int ID_OFFSET = REGION_OFFSET + EventText.REGION_LENGTH;

    static final int KEY_LENGTH = ID_OFFSET - KEY_OFFSET;

    private Records() {}

    /** Empties the batch into records, with keys in the encoding that the noise needs. */
    static byte[][] drain(TextBatch batch, boolean withIds) {
        byte[][] records = new byte[batch.size()][];
        byte[] text = batch.bytes();
        for (int event = 0; event < records.length; event++) {
            int start = batch.start(event);
            byte[] record = new byte[ID_OFFSET + (withIds ? Long.BYTES : 0)];
            LittleEndian.putLong(
                    record, 0, SipHash.hash64(1, 2, text, start + EventText.USER_OFFSET, EventText.UUID_LENGTH));
            record[TRACK_OFFSET - 1] = EventText.TRACK_LENGTH;
            System.arraycopy(text, start + EventText.TRACK_OFFSET, record, TRACK_OFFSET, EventText.TRACK_LENGTH);
            record[REGION_OFFSET - 1] = EventText.REGION_LENGTH;
            System.arraycopy(text, start + EventText.REGION_OFFSET, record, REGION_OFFSET, EventText.REGION_LENGTH);
            if (withIds) {
                LittleEndian.putLong(
                        record,
                        ID_OFFSET,
                        SipHash.hash64(5, 6, text, start + EventText.ID_OFFSET, EventText.UUID_LENGTH));
            }
            records[event] = record;
        }
        batch.clear();
        return records;
    }

    static long listener(byte[] record) {
        return LittleEndian.getLong(record, 0);
    }

    static long id(byte[] record) {
        return LittleEndian.getLong(record, ID_OFFSET);
    }

    /** Flink takes no array as a key, and a Latin-1 string is the nearest thing. */
    static String key(byte[] record) {
        return new String(record, KEY_OFFSET, KEY_LENGTH, ISO_8859_1);
    }
}
