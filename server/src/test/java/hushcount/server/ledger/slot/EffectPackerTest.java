package hushcount.server.ledger.slot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.privacy.Parameters;
import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EffectPackerTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void anyEffectsComeBackByteForByte() {
        for (int keys = 1; keys <= Parameters.MAX_KEYS; keys++) {
            for (int count : new int[] {1, 2, 127, 128, 129, 1000}) {
                assertRoundTrip(randomEffects(count, 0, keys));
                assertRoundTrip(randomEffects(count, keys - 1, keys));
            }
        }
    }

    @Test
    void anEffectThatIsCutShortIsRefused() {
        byte[] bytes = randomEffects(3, 2, 3);
        var cut = new Effects(bytes, 0, bytes.length - 1);
        assertThatThrownBy(() -> new EffectPacker().pack(cut, 0, new ByteWriter()))
                .hasMessageContaining("cut short");
    }

    private static void assertRoundTrip(byte[] bytes) {
        var packer = new EffectPacker();
        var packs = new ByteWriter();
        for (int effect = 0; effect < bytes.length; ) {
            effect = packer.pack(new Effects(bytes, 0, bytes.length), effect, packs);
        }
        byte[] stored = packs.toByteArray();
        byte[] unpacked = new byte[bytes.length];
        var reader = new EffectPacker();
        int end = 0;
        for (int pack = 0; pack < stored.length; pack += EffectPacker.bytesOfPack(stored, pack)) {
            end = reader.unpack(stored, pack, unpacked, end);
        }
        assertThat(end).isEqualTo(bytes.length);
        assertThat(unpacked).isEqualTo(bytes);
    }

    private byte[] randomEffects(int count, int fewestRollups, int keys) {
        var out = new ByteWriter();
        for (int number = 0; number < count; number++) {
            long play = (random.nextLong() & ~Play.of(0, Parameters.MAX_KEYS - 1, 0, 0))
                    | Play.of(0, random.nextInt(fewestRollups, keys), 0, 0);
            byte[] effect = new byte[Effects.bytesOf(play)];
            random.nextBytes(effect);
            LittleEndian.putLong(effect, Effects.CHANGES, play);
            out.writeRaw(effect);
        }
        return out.toByteArray();
    }
}
