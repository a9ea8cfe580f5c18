package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuthenticatedStreamTest {
    private static final int BLOCK = 1 << 16;
    private static final AuthenticatedStream SEALING = new AuthenticatedStream(new byte[] {1, 2, 3});

    @ParameterizedTest
    @ValueSource(ints = {0, 1, BLOCK - 1, BLOCK, 2 * BLOCK + 1})
    void opensWhatItSealed(int length) throws IOException {
        byte[] plain = new byte[length];
        new Random(length).nextBytes(plain);
        assertThat(open(SEALING, "a", seal(plain))).isEqualTo(plain);
        assertThat(seal(plain)).isNotEqualTo(seal(plain));
    }

    @Test
    void anotherSecretOrNameAndAnyDamageOrCutAreRefused() throws IOException {
        byte[] sealed = seal(new byte[2 * BLOCK]);
        assertBroken(new AuthenticatedStream(new byte[] {1, 2, 4}), "a", sealed);
        assertBroken(SEALING, "b", sealed);
        int header = 33;
        for (int at : List.of(0, 1, header, header + 5, header + BLOCK + 16, sealed.length - 16, sealed.length - 1)) {
            assertBroken(SEALING, "a", Arrays.copyOf(sealed, at));
            byte[] flipped = sealed.clone();
            flipped[at] ^= 1;
            assertBroken(SEALING, "a", flipped);
        }
    }

    private static void assertBroken(AuthenticatedStream sealing, String name, byte[] sealed) {
        assertThatThrownBy(() -> open(sealing, name, sealed))
                .isInstanceOf(AuthenticatedStream.BrokenSealException.class);
    }

    private static byte[] seal(byte[] plain) throws IOException {
        var out = new ByteArrayOutputStream();
        SEALING.seal("a", new ByteArrayInputStream(plain), out);
        return out.toByteArray();
    }

    private static byte[] open(AuthenticatedStream sealing, String name, byte[] sealed) throws IOException {
        var out = new ByteArrayOutputStream();
        sealing.open(name, new ByteArrayInputStream(sealed), out);
        return out.toByteArray();
    }
}
