package hushcount.server.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.util.HexFormat;

/**
 * Shows that an operator has the key of the cluster's authority, where a token may be one that was revoked. That key cannot be
 * replaced, so a proof answers one {@link Challenge} for one {@link Purpose}, and is of no use to whoever sees it later.
 */
public final class OwnersProof {
    /** Where a halted cluster offers its challenge. */
    public static final String CHALLENGE_PATH = "/v1/challenge";

    /** Before a proof that is sent in place of a token. */
    public static final String AS_TOKEN = "owner_";

    /** Under which the orders of a proof's sender are given. */
    public static final String SENDER = "ca.key";

    private static final String ALGORITHM = "SHA256withECDSA";

    public enum Purpose {
        /** To act as an operator whose token the cluster has forgotten. */
        STAND_IN,
        /** To say that there is no backup to wait for. */
        CLAIM,
        /** To find a key's certificate. Such a proof is sent nowhere. */
        MATCH
    }

    /** A random nonce, with the id of the cluster that offers it. */
    public record Challenge(String cluster, String nonce) {
        /** The fixed start keeps whoever chooses the rest from having a certificate signed. */
        private byte[] statement(Purpose purpose) {
            return String.join("\n", "hushcount: the owner answers", purpose.name(), cluster, nonce)
                    .getBytes(UTF_8);
        }
    }

    private OwnersProof() {}

    public static String make(PrivateKey authority, Challenge challenge, Purpose purpose) throws IOException {
        try {
            Signature signature = Signature.getInstance(ALGORITHM);
            signature.initSign(authority);
            signature.update(challenge.statement(purpose));
            return HexFormat.of().formatHex(signature.sign());
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot sign with that key: " + e.getMessage(), e);
        }
    }

    public static boolean holds(String proof, PublicKey authority, Challenge challenge, Purpose purpose) {
        try {
            Signature signature = Signature.getInstance(ALGORITHM);
            signature.initVerify(authority);
            signature.update(challenge.statement(purpose));
            return signature.verify(HexFormat.of().parseHex(proof));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            return false;
        }
    }
}
