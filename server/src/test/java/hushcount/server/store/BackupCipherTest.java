package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.store.AuthenticatedStream.BrokenSealException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class BackupCipherTest {
    private static final byte[] SECRET = {1, 2, 3};
    private static final byte[] PLAIN = {7, 8, 9};

    private final KeyPair authority = newKeys();
    private final BackupCipher node = new BackupCipher(SECRET, authority.getPublic());

    BackupCipherTest() throws GeneralSecurityException {}

    @Test
    void aNodeOpensOnlyTheFileWhoseKeyItIsGiven() throws Exception {
        byte[] sealed = seal(node);
        byte[] key = keyOf(sealed, authority.getPrivate());
        assertThat(open(sealed, key)).isEqualTo(PLAIN);

        assertBroken(sealed, null);
        assertBroken(sealed, keyOf(sealed, newKeys().getPrivate()));
        assertBroken(seal(node), key);
        assertBroken(Arrays.copyOfRange(sealed, 66, sealed.length), null);
    }

    @Test
    void thePublicKeyAloneMakesNoFile() throws IOException {
        byte[] forged = seal(new BackupCipher(new byte[] {4}, authority.getPublic()));
        assertBroken(forged, keyOf(forged, authority.getPrivate()));
    }

    @Test
    void aDamagedStartIsRefused() throws IOException {
        byte[] sealed = seal(node);
        assertBroken(new byte[0], null);
        assertThatThrownBy(() -> keyOf(Arrays.copyOf(sealed, 20), authority.getPrivate()))
                .isInstanceOf(BrokenSealException.class);
        sealed[20] ^= 1;
        assertThatThrownBy(() -> keyOf(sealed, authority.getPrivate())).isInstanceOf(BrokenSealException.class);
    }

    private void assertBroken(byte[] sealed, byte[] key) {
        assertThatThrownBy(() -> open(sealed, key)).isInstanceOf(BrokenSealException.class);
    }

    private static byte[] seal(BackupCipher cipher) throws IOException {
        var out = new ByteArrayOutputStream();
        cipher.seal("a", new ByteArrayInputStream(PLAIN), out);
        return out.toByteArray();
    }

    private byte[] open(byte[] sealed, byte[] key) throws IOException {
        var out = new ByteArrayOutputStream();
        node.open("a", key, new ByteArrayInputStream(sealed), out);
        return out.toByteArray();
    }

    private static byte[] keyOf(byte[] sealed, PrivateKey key) throws IOException {
        return BackupCipher.fileKey(
                BackupCipher.encapsulation(new ByteArrayInputStream(sealed)).orElseThrow(), key);
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
    }
}
