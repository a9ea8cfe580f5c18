package hushcount.server.ledger.slot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BitColumnTest {
    private static final int START = 3;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void wordsComeBackWhicheverBitsVary() {
        for (int from = 0; from < Long.SIZE; from++) {
            for (int last = from; last < Long.SIZE; last++) {
                long range = (-1L << from) & (-1L >>> (Long.SIZE - 1 - last));
                for (long varying : new long[] {range, ~range, range & random.nextLong() & random.nextLong()}) {
                    var _ = bytesOfRoundTrip(varying, 1 + random.nextInt(40));
                }
            }
        }
    }

    @Test
    void onlyTwoRangesOfBitsTakeRoom() {
        assertThat(bytesOfRoundTrip(0, 800)).isZero();
        assertThat(bytesOfRoundTrip(0xe000_0000_0000_01f0L, 800)).isEqualTo(800);
        assertThat(bytesOfRoundTrip(0x0300_0000_0000_0021L, 800)).isEqualTo(800);
        assertThat(bytesOfRoundTrip(-1, 800)).isEqualTo(800 * Long.BYTES);
    }

    private int bytesOfRoundTrip(long varying, int count) {
        long common = random.nextLong();
        long[] words =
                random.longs(count).map(bits -> common ^ (bits & varying)).toArray();
        byte[] bytes = new byte[START + BitColumn.HEAD_BYTES + (count + 1) * Long.BYTES];
        Arrays.fill(bytes, (byte) -1);
        int end = BitColumn.write(words, count, bytes, START);
        Arrays.fill(bytes, end, bytes.length, (byte) -1);

        long[] read = new long[count];
        assertThat(BitColumn.read(bytes, START, read, count)).isEqualTo(end);
        assertThat(read).as("with %x varying", varying).isEqualTo(words);
        return end - START - BitColumn.HEAD_BYTES;
    }
}
