package hushcount.cli.privacy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import hushcount.cli.api.Failure;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPrivateKey;
import java.security.interfaces.ECPublicKey;
import java.text.ParseException;
import java.util.List;

/** A statement's signature. It is a compact JWS, so that an auditor can check it without trusting this program. */
final class Seal {
    private static final JOSEObjectType TYPE = new JOSEObjectType("hushcount-statement");

    private Seal() {}

    static String sign(byte[] statement, PrivateKey authority) {
        if (!(authority instanceof ECPrivateKey key)) {
            throw new Failure("that is not a cluster's ca.key");
        }
        try {
            ECDSASigner signer = new ECDSASigner(key);
            JWSObject signed = new JWSObject(
                    new JWSHeader.Builder(signer.supportedECDSAAlgorithm())
                            .type(TYPE)
                            .build(),
                    new Payload(statement));
            signed.sign(signer);
            return signed.serialize();
        } catch (JOSEException e) {
            throw new Failure("cannot sign with that key: " + e.getMessage());
        }
    }

    /** The statement, if one of these authorities has signed it. */
    static byte[] open(String text, List<X509Certificate> authorities) {
        try {
            JWSObject signed = JWSObject.parse(text);
            for (X509Certificate authority : authorities) {
                if (TYPE.equals(signed.getHeader().getType())
                        && authority.getPublicKey() instanceof ECPublicKey key
                        && signed.verify(new ECDSAVerifier(key))) {
                    return signed.getPayload().toBytes();
                }
            }
        } catch (ParseException | JOSEException e) {
            throw new Failure("that is not a statement: " + e.getMessage());
        }
        throw new Failure("the signature does not hold: the statement was changed, or is not this cluster's");
    }
}
