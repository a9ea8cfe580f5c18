package hushcount.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SipHashTest {
    private static final long K0 = 0x0706050403020100L;
    private static final long K1 = 0x0f0e0d0c0b0a0908L;

    /** From {@code openssl mac -macopt c-rounds:1 -macopt d-rounds:3 SIPHASH} over the bytes 0, 1, 2 ... */
    @ParameterizedTest
    @CsvSource({
        "0, DCC40F055801ACAB, E77EBCB22788A5BEFD62DB6ADD303001",
        "1, 93CA577DF39BF4C9, FC6F370460D3EDA85E0573CC2B2FF063",
        "7, 4011B19B987D92D3, 1084B923F2AAE0C3A62F2EC80848AB77",
        "8, 8E9A298D11959036, AA12FEE1D5E3DAB4724F16AB35F9C799",
        "15, 5699512A6DD820D3, C17E5505B2BD526C2921CDEC1E7E0109",
        "22, 2E8720A39B7BFE7F, C9A8D130231DD43E42E6456957F83779",
        "36, 0662A2ADD308F52C, 37A110F002718EDAD24B3F9EE453F140",
        "63, A8B3BBB76290199D, 4C5800E34EFE426F079F6B0AA75260AD"
    })
    void agreesWithOpenSslAtEveryOffset(int length, String short64, String long128) {
        for (int offset = 0; offset < 10; offset++) {
            byte[] bytes = new byte[offset + length + offset];
            Arrays.fill(bytes, (byte) -1);
            for (int i = 0; i < length; i++) {
                bytes[offset + i] = (byte) i;
            }
            long[] wide = new long[2];
            SipHash.hash128(K0, K1, bytes, offset, length, wide);

            assertThat(hex(SipHash.hash64(K0, K1, bytes, offset, length))).isEqualTo(short64);
            assertThat(hex(wide[0]) + hex(wide[1])).isEqualTo(long128);
        }
    }

    private static String hex(long value) {
        return HexFormat.of().withUpperCase().toHexDigits(Long.reverseBytes(value));
    }

    @Test
    void lanesAgreeWithOneByOneWhateverTheMixOfLengths() {
        SplittableRandom random = new SplittableRandom(1);
        SipLanes lanes = new SipLanes(100);
        long[] hashes = new long[100];
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] bytes = new byte[random.nextInt(80)];
            random.nextBytes(bytes);
            int count = random.nextInt(1, 101);
            int[] lengths = random.ints(count, random.nextInt(bytes.length + 1), bytes.length + 1)
                    .toArray();
            int[] offsets = Arrays.stream(lengths)
                    .map(length -> random.nextInt(bytes.length - length + 1))
                    .toArray();
            lanes.hash64(K0, K1, bytes, offsets, lengths, count, hashes);
            for (int text = 0; text < count; text++) {
                assertThat(hashes[text]).isEqualTo(SipHash.hash64(K0, K1, bytes, offsets[text], lengths[text]));
            }
        }
    }
}
