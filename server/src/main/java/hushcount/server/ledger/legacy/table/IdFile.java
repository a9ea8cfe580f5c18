package hushcount.server.ledger.legacy.table;

import static hushcount.server.ledger.legacy.table.IdBlocks.BLOCK_BYTES;

import hushcount.server.store.Scratch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A fixed number of ids with their minutes, written once to {@link IdBlocks}. Each block's checksum and first id stay
 * in memory. A failed or damaged read is an {@link UncheckedIOException}, so the copy starts again from its snapshot.
 *
 * <pre>
 * block (4,096): 409 times an id (8) and its minute (2)
 * </pre>
 */
final class IdFile {
    static final int RECORD_BYTES = Long.BYTES + Character.BYTES;

    private static final int IN_BLOCK = BLOCK_BYTES / RECORD_BYTES;
    private static final int BLOCKS_AT_ONCE = 32;
    private static final int AT_ONCE = BLOCKS_AT_ONCE * IN_BLOCK;

    final int size;

    private final IdBlocks store;
    private final int[] checksums;
    private final long[] firstIds;
    private ByteBuffer unwritten = blocks(BLOCKS_AT_ONCE);
    private int added;
    private int users = 1;

    IdFile(Scratch scratch, PagePool pool, int size) {
        this.size = size;
        checksums = new int[Math.ceilDiv(size, IN_BLOCK)];
        firstIds = new long[checksums.length];
        store = new IdBlocks(scratch, pool, checksums.length);
    }

    /** Nothing can be read until all have been added. */
    void add(long id, int minute) {
        int at = offsetOf(added % AT_ONCE);
        unwritten.putLong(at, id).putChar(at + Long.BYTES, (char) minute);
        if (++added % AT_ONCE == 0 || added == size) {
            write((added - 1) / AT_ONCE * BLOCKS_AT_ONCE, Math.ceilDiv(added, IN_BLOCK));
        }
    }

    /** The id's minute or -1, with one read. The ids from the first place up to the end must ascend. */
    int find(int first, int end, long id) {
        int found = Arrays.binarySearch(firstIds, first / IN_BLOCK + 1, (end - 1) / IN_BLOCK + 1, id);
        int block = found >= 0 ? found : ~found - 1;
        ByteBuffer records = read(block, blocks(1));
        int start = block * IN_BLOCK;
        for (int place = Math.max(first, start); place < Math.min(end, start + IN_BLOCK); place++) {
            if (records.getLong(offsetOf(place - start)) == id) {
                return records.getChar(offsetOf(place - start) + Long.BYTES);
            }
        }
        return -1;
    }

    /** Reads well at ascending places. */
    final class Reader {
        private final ByteBuffer records = blocks(BLOCKS_AT_ONCE);
        private int first = -1;

        long id(int place) {
            return records.getLong(turnTo(place));
        }

        int minute(int place) {
            return records.getChar(turnTo(place) + Long.BYTES);
        }

        private int turnTo(int place) {
            int wanted = place - place % AT_ONCE;
            if (wanted != first) {
                read(wanted / IN_BLOCK, records);
                first = wanted;
            }
            return offsetOf(place - first);
        }
    }

    boolean isInMemory() {
        return store.isInMemory();
    }

    /** Says whether it did. All ids must have been added. */
    boolean moveToDisk() {
        return store.moveToDisk();
    }

    /** Keeps the file until one more {@link #release}. */
    void retain() {
        users++;
    }

    void release() {
        if (--users == 0) {
            store.close();
        }
    }

    private void write(int firstBlock, int endBlock) {
        for (int block = firstBlock; block < endBlock; block++) {
            checksums[block] = checksum(unwritten, block - firstBlock);
            firstIds[block] = unwritten.getLong((block - firstBlock) * BLOCK_BYTES);
        }
        store.append(unwritten.limit((endBlock - firstBlock) * BLOCK_BYTES));
        unwritten = added == size ? blocks(0) : unwritten.clear();
    }

    private ByteBuffer read(int firstBlock, ByteBuffer into) {
        int count = Math.min(into.capacity() / BLOCK_BYTES, checksums.length - firstBlock);
        store.read(firstBlock, into.clear().limit(count * BLOCK_BYTES));
        for (int block = 0; block < count; block++) {
            if (checksum(into, block) != checksums[firstBlock + block]) {
                throw new UncheckedIOException(new IOException("a scratch file of event ids is damaged"));
            }
        }
        return into;
    }

    private static int checksum(ByteBuffer blocks, int block) {
        CRC32C crc = new CRC32C();
        crc.update(blocks.slice(block * BLOCK_BYTES, BLOCK_BYTES));
        return (int) crc.getValue();
    }

    private static ByteBuffer blocks(int count) {
        return ByteBuffer.allocate(count * BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static int offsetOf(int place) {
        return place / IN_BLOCK * BLOCK_BYTES + place % IN_BLOCK * RECORD_BYTES;
    }
}
