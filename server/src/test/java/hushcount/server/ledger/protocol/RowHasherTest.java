package hushcount.server.ledger.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.identity.Genesis;
import hushcount.wire.SipHash;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowHasherTest {
    private static final int ROWS = 5_000;

    @Test
    void shortKeysThatRepeatOrDifferOnlyInTrailingZerosGetTheirOwnHashes() {
        var random = new Random(1);
        byte[] rows = new byte[400];
        for (int at = 0; at < rows.length; at++) {
            rows[at] = (byte) random.nextInt(-1, 2);
        }
        int[] lengths = random.ints(ROWS, 1, 12).toArray();
        int[] starts = IntStream.of(lengths)
                .map(length -> random.nextInt(rows.length - length + 1))
                .toArray();
        long[] hashes = new long[ROWS];

        new RowHasher(new Genesis.HashKey(1, 2), ROWS).hash(rows, starts, lengths, ROWS, hashes);

        assertThat(hashes)
                .isEqualTo(IntStream.range(0, ROWS)
                        .mapToLong(row -> SipHash.hash64(1, 2, rows, starts[row], lengths[row]))
                        .toArray());
    }
}
