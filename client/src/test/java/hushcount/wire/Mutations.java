package hushcount.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/** Damages encoded bytes at random. */
public final class Mutations {
    private Mutations() {}

    /** For each mutation, the decoder must throw {@link MalformedException} and nothing else, or return its input. */
    public static void fuzz(byte[] sound, UnaryOperator<byte[]> decoder) {
        SplittableRandom random = new SplittableRandom(sound.length);
        int refused = 0;
        for (int round = 0; round < 10_000; round++) {
            byte[] bytes =
                    Arrays.copyOf(sound, random.nextInt(4) == 0 ? random.nextInt(1, sound.length + 9) : sound.length);
            for (int edits = random.nextInt(4); edits > 0; edits--) {
                int at = random.nextInt(bytes.length);
                int run = random.nextInt(4) == 0 ? random.nextInt(12) : 1;
                Arrays.fill(bytes, at, Math.min(bytes.length, at + run), (byte) random.nextInt(256));
            }
            try {
                assertThat(decoder.apply(bytes)).isEqualTo(bytes);
            } catch (MalformedException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(2_000, 9_000);
    }
}
