package hushcount.server.tls;

import hushcount.rpc.TrustedCertificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/** A node's certificate and key as PEM text, on their way from the operator to the running node. */
public record NodeCredentials(String certificate, String key) {
    public static NodeCredentials readFrom(Path dir) throws IOException {
        return new NodeCredentials(
                Files.readString(dir.resolve(TlsFiles.CERTIFICATE)), Files.readString(dir.resolve(TlsFiles.KEY)));
    }

    /** When the certificate in that directory became valid. */
    public static Instant validFrom(Path dir) throws IOException {
        return TrustedCertificates.read(dir.resolve(TlsFiles.CERTIFICATE))
                .getFirst()
                .getNotBefore()
                .toInstant();
    }

    public void writeTo(Path dir) throws IOException {
        PemFiles.writeText(dir.resolve(TlsFiles.KEY), key);
        PemFiles.writeText(dir.resolve(TlsFiles.CERTIFICATE), certificate);
    }

    @Override
    public String toString() {
        return "NodeCredentials[hidden]";
    }
}
