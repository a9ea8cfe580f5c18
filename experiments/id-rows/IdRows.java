import hushcount.server.config.Genesis;
import hushcount.server.config.Settings;
import hushcount.server.ledger.outbox.Chunk;
import hushcount.server.ledger.outbox.Cursor;
import hushcount.server.ledger.outbox.RowSums;
import hushcount.server.ledger.outbox.Slice;
import hushcount.wire.Crc;
import hushcount.wire.LittleEndian;
import hushcount.wire.SipLanes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Times a key's way from a ledger's block to a counter's batch, with rows of text and with rows of ids. The variants take
 * turns in one JVM. What follows the batch is the same for both, and is left out, as is fetching the text of ids.
 */
public final class IdRows {
    private static final int BLOCK = 128;
    private static final int BATCH = 256;
    private static final int BLOCKS_PER_CHUNK = 200;
    private static final int EVENTS = BLOCK * BLOCKS_PER_CHUNK;
    private static final int SHARDS = 128;
    private static final int KEY_BYTES = 27;
    private static final int ROW_BYTES = 13;
    private static final int ROUNDS = 1500;
    private static final Genesis.HashKey KEY = new Genesis.HashKey(1, 2);
    private static final Genesis GENESIS =
            new Genesis("rows", KEY, KEY, KEY, SHARDS, List.of(), Settings.DEFAULT, List.of(), null);

    private static final SplittableRandom RANDOM = new SplittableRandom(1);
    private static final SipLanes LANES = new SipLanes(BATCH);
    private static final byte[] KEYS = new byte[BLOCK * KEY_BYTES];
    private static final byte[] OUTBOX = new byte[16 << 20];
    private static final long[] LISTENERS = new long[1 << 25];

    private static final int[] offsets = new int[BATCH];
    private static final int[] lengths = new int[BATCH];
    private static final long[] lows = new long[BATCH];
    private static final long[] highs = new long[BATCH];
    private static final long[] deltas = new long[BATCH];
    private static int outboxEnd;

    private interface Rows {
        void addBlock();

        /** Cuts a chunk, passes it through the outbox and an answer, and reads it into batches of ids. */
        void deliver();
    }

    private static final class Texts implements Rows {
        private final RowSums sums = new RowSums();

        @Override
        public void addBlock() {
            LANES.hash64(KEY.k0(), KEY.k1(), KEYS, offsets, lengths, BLOCK, lows);
            for (int i = 0; i < BLOCK; i++) {
                sums.add(lows[i], KEYS, offsets[i], KEY_BYTES);
            }
        }

        @Override
        public void deliver() {
            Cursor start = Cursor.first(1, 1);
            for (Chunk chunk : sums.cut(start, GENESIS.counterShards(), start.sealedMinute(), 0)) {
                byte[] answer = send(chunk.body());
                for (int shard = 0; shard < SHARDS; shard++) {
                    Slice slice = new Slice(shard, answer, chunk.header().start(shard), chunk.header().length(shard));
                    while (slice.hasRows()) {
                        int count = slice.read(offsets, lengths, deltas, 0);
                        LANES.hash128(KEY.k0(), KEY.k1(), answer, offsets, lengths, count, lows, highs);
                    }
                }
            }
        }
    }

    /** One hash gives the id and the shard. With {@code keepsText}, each row's text goes to the outbox beside it. */
    private static final class Ids implements Rows {
        private final boolean keepsText;
        private final long[] ids = new long[2 * EVENTS];
        private final int[] recent = new int[1 << 12];
        private final byte[] texts = new byte[EVENTS * KEY_BYTES];
        private int count;

        Ids(boolean keepsText) {
            this.keepsText = keepsText;
        }

        @Override
        public void addBlock() {
            LANES.hash128(KEY.k0(), KEY.k1(), KEYS, offsets, lengths, BLOCK, lows, highs);
            for (int i = 0; i < BLOCK; i++) {
                int slot = (int) lows[i] & (recent.length - 1);
                int mark = (int) lows[i] & -(1 << 16);
                int row = recent[slot] ^ mark;
                if (row >>> 16 == 0 && row < count && ids[2 * row] == lows[i] && (byte) ids[2 * row + 1] < 127) {
                    ids[2 * row + 1]++;
                    continue;
                }
                if (keepsText) {
                    System.arraycopy(KEYS, offsets[i], texts, count * KEY_BYTES, KEY_BYTES);
                }
                recent[slot] = mark | count;
                ids[2 * count] = lows[i];
                ids[2 * count++ + 1] = highs[i] & -256 | 1;
            }
        }

        @Override
        public void deliver() {
            int[] places = new int[SHARDS + 1];
            for (int row = 0; row < count; row++) {
                places[Genesis.counterShardOf(ids[2 * row + 1], GENESIS.counterShards()) + 1] += ROW_BYTES;
            }
            for (int shard = 0; shard < SHARDS; shard++) {
                places[shard + 1] += places[shard];
            }
            byte[] body = new byte[count * ROW_BYTES];
            for (int row = 0; row < count; row++) {
                int at = (places[Genesis.counterShardOf(ids[2 * row + 1], GENESIS.counterShards())] += ROW_BYTES) - ROW_BYTES;
                LittleEndian.putLong(body, at, ids[2 * row]);
                LittleEndian.putInt(body, at + 8, (int) (ids[2 * row + 1] >>> 8));
                body[at + 12] = (byte) ids[2 * row + 1];
            }
            deltas[0] = Crc.of(body, 0, body.length);
            if (keepsText) {
                deltas[0] = Crc.of(texts, 0, count * KEY_BYTES);
                store(texts, count * KEY_BYTES);
            }
            byte[] answer = send(body);
            for (int row = 0; row < count; row++) {
                lows[row % BATCH] = LittleEndian.getLong(answer, row * ROW_BYTES);
                highs[row % BATCH] = LittleEndian.getInt(answer, row * ROW_BYTES + 8);
                deltas[row % BATCH] = answer[row * ROW_BYTES + 12];
            }
            count = 0;
        }
    }

    public static void main(String[] args) {
        List<String> names = List.of("text", "ids", "ids, text kept");
        List<Rows> variants = List.of(new Texts(), new Ids(false), new Ids(true));
        List<long[]> nanos = new ArrayList<>();
        variants.forEach(_ -> nanos.add(new long[ROUNDS]));
        for (int round = 0; round < ROUNDS; round++) {
            for (int variant = 0; variant < variants.size(); variant++) {
                nanos.get(variant)[round] = chunk(variants.get(variant));
            }
        }
        for (int variant = 0; variant < variants.size(); variant++) {
            Arrays.sort(nanos.get(variant));
            System.out.printf("%s: %.1f ns an event%n", names.get(variant), nanos.get(variant)[ROUNDS / 2] / (double) EVENTS);
        }
    }

    private static long chunk(Rows rows) {
        long nanos = 0;
        for (int block = 0; block < BLOCKS_PER_CHUNK; block++) {
            makeBlock();
            nanos -= System.nanoTime();
            rows.addBlock();
            nanos += System.nanoTime();
        }
        nanos -= System.nanoTime();
        rows.deliver();
        return nanos + System.nanoTime();
    }

    /** Each event also touches a listener, which presses on the cache as a ledger's tables do. */
    private static void makeBlock() {
        for (int i = 0; i < BLOCK; i++) {
            offsets[i] = i * KEY_BYTES;
            lengths[i] = KEY_BYTES;
            LittleEndian.putLong(KEYS, offsets[i] + 2, (long) Math.exp(3 + 15.5 * Math.sqrt(RANDOM.nextDouble())));
            LISTENERS[RANDOM.nextInt(LISTENERS.length)]++;
        }
    }

    private static byte[] send(byte[] body) {
        int at = store(body, body.length);
        byte[] answer = Arrays.copyOfRange(OUTBOX, at, at + body.length);
        deltas[0] = Crc.of(answer, 0, answer.length);
        return answer;
    }

    private static int store(byte[] bytes, int length) {
        int at = outboxEnd + length > OUTBOX.length ? 0 : outboxEnd;
        System.arraycopy(bytes, 0, OUTBOX, at, length);
        outboxEnd = at + length;
        return at;
    }
}
