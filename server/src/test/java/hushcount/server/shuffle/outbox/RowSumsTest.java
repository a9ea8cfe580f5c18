package hushcount.server.shuffle.outbox;

import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.KeyCodec;
import hushcount.server.ledger.Fixtures;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowSumsTest {
    @Test
    void aRestoredCopyMakesTheSameChunkAndNoEventIsLost() {
        SplittableRandom random = new SplittableRandom(1);
        Map<String, Long> expected = new HashMap<>();
        RowSums steady = new RowSums();
        RowSums twin = new RowSums();
        for (int event = 0; event < 60_000; event++) {
            int track = random.nextInt(1 << random.nextInt(20));
            // Keys share their hash in pairs, and must still be told apart.
            long hash = new SplittableRandom(track / 2).nextLong();
            byte[] key = KeyCodec.encode(0, List.of("t" + track));
            steady.add(hash, key, 0, key.length);
            twin.add(hash, key, 0, key.length);
            expected.merge("t" + track, 1L, Long::sum);
            if (Integer.bitCount(event) == 1) {
                ByteWriter image = new ByteWriter();
                twin.writeTo(image);
                twin = RowSums.readFrom(new ByteReader(image.toByteArray()));
            }
        }
        Chunk chunk = cut(steady);
        assertThat(Fixtures.sums(Fixtures.slices(chunk))).isEqualTo(expected);
        assertThat(cut(twin).body()).isEqualTo(chunk.body());
    }

    @Test
    void blocksOfKeysMakeTheSameChunksAsSingleKeys() {
        SplittableRandom random = new SplittableRandom(1);
        int count = 200_000;
        long[] hashes = new long[count];
        int[] offsets = new int[count];
        int[] lengths = new int[count];
        ByteWriter keys = new ByteWriter();
        for (int i = 0; i < count; i++) {
            int number = random.nextInt(1 << random.nextInt(20));
            // Pairs of keys share their hash, and most pairs their length too.
            byte[] key = new byte[1 + number / 3 % 140];
            new SplittableRandom(number).nextBytes(key);
            hashes[i] = new SplittableRandom(number / 2).nextLong();
            offsets[i] = keys.size();
            lengths[i] = key.length;
            keys.writeRaw(key);
        }
        byte[] bytes = keys.toByteArray();
        int[] inOrder = IntStream.range(0, count).toArray();
        RowSums inBlocks = new RowSums();
        RowSums singly = new RowSums();
        for (int at = 0; at < count; ) {
            int end = inBlocks.addAll(hashes, bytes, offsets, lengths, inOrder, at, count);
            for (; at < count && singly.bytes() < RowSums.CHUNK_BYTES; at++) {
                singly.add(hashes[at], bytes, offsets[at], lengths[at]);
            }
            assertThat(end).isEqualTo(at);
            assertThat(cut(inBlocks).body()).isEqualTo(cut(singly).body());
        }
    }

    @Test
    void aHotKeyTakesFewRows() {
        RowSums sums = new RowSums();
        byte[] key = KeyCodec.encode(0, List.of("hit"));
        for (int event = 0; event < 100_000; event++) {
            sums.add(7, key, 0, key.length);
        }
        Chunk chunk = cut(sums);
        assertThat(Fixtures.sums(Fixtures.slices(chunk))).isEqualTo(Map.of("hit", 100_000L));
        assertThat(chunk.body().length).isLessThan(1_000 * (key.length + 2));
    }

    private static Chunk cut(RowSums sums) {
        return sums.cut(Cursor.first(1, NOON), GENESIS.counterShards(), NOON, 0).getFirst();
    }
}
