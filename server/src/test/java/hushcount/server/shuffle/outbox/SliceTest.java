package hushcount.server.shuffle.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SliceTest {
    private static final int[] LENGTHS = {1, 27, 28, 127, 128, 600};
    private static final long[] DELTAS = {1, 27, 127, 128, 1L << 40};

    @Test
    void columnsHoldEveryRowWhereverRunsOfOneLengthEnd() {
        Random random = new Random(1);
        for (int round = 0; round < 300; round++) {
            ByteWriter out = new ByteWriter();
            List<String> written = new ArrayList<>();
            int length = 27;
            for (int rows = random.nextInt(40); rows > 0; rows--) {
                length = random.nextInt(6) == 0 ? LENGTHS[random.nextInt(LENGTHS.length)] : length;
                byte[] key = new byte[length];
                // Bytes that look like the usual length must not pass for a row's start.
                Arrays.fill(key, (byte) (random.nextBoolean() ? 27 : random.nextInt()));
                long delta = random.nextInt(6) == 0 ? DELTAS[random.nextInt(DELTAS.length)] : 1;
                Slice.writeRow(out, key, 0, length, delta);
                written.add(Arrays.toString(key) + delta);
            }
            assertThat(read(new Slice(0, out.toByteArray(), 0, out.size()))).isEqualTo(written);
        }
    }

    private static List<String> read(Slice slice) {
        List<String> rows = new ArrayList<>();
        int[] offsets = new int[7];
        int[] lengths = new int[7];
        long[] deltas = new long[7];
        while (slice.hasRows()) {
            int end = slice.read(offsets, lengths, deltas, 2);
            for (int row = 2; row < end; row++) {
                byte[] key = Arrays.copyOfRange(slice.array(), offsets[row], offsets[row] + lengths[row]);
                rows.add(Arrays.toString(key) + deltas[row]);
            }
        }
        return rows;
    }
}
