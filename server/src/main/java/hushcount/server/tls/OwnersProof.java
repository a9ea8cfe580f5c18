package hushcount.server.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.util.HexFormat;

/** Shows that an operator has the key of the cluster's authority, where a token may be one that was revoked. */
public final class OwnersProof {
    /** Before a proof that is sent in place of a token. */
    public static final String AS_TOKEN = "owner_";

    /** Under which the orders of a proof's sender are given. */
    public static final String SENDER = "ca.key";

    private static final String ALGORITHM = "SHA256withECDSA";
    private static final byte[] STATEMENT = "hushcount: claim this cluster".getBytes(UTF_8);

    private OwnersProof() {}

    public static String make(PrivateKey authority) throws IOException {
        try {
            Signature signature = Signature.getInstance(ALGORITHM);
            signature.initSign(authority);
            signature.update(STATEMENT);
            return HexFormat.of().formatHex(signature.sign());
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot sign with that key: " + e.getMessage(), e);
        }
    }

    public static boolean holds(String proof, PublicKey authority) {
        try {
            Signature signature = Signature.getInstance(ALGORITHM);
            signature.initVerify(authority);
            signature.update(STATEMENT);
            return signature.verify(HexFormat.of().parseHex(proof));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            return false;
        }
    }
}
