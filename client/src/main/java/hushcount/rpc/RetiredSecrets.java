package hushcount.rpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A line of ca.pem that tells clients which of a cluster's join secrets are retired. It travels with the authority, since a
 * client whose traffic is diverted can ask no real node. Other programs skip text outside a PEM file's certificates.
 *
 * @param authority the name of the cluster's authority, such as {@code CN=hushcount cluster 7f3a}
 */
public record RetiredSecrets(String authority, Instant before) {
    private static final String WORDS = " refuses join secrets from before ";
    private static final Pattern LINE = Pattern.compile("(CN=.+)" + WORDS + "(\\S+)");

    static List<RetiredSecrets> in(Path authorityFile) throws IOException {
        try {
            return LINE.matcher(Files.readString(authorityFile, ISO_8859_1))
                    .results()
                    .map(line -> new RetiredSecrets(line.group(1), Instant.parse(line.group(2))))
                    .toList();
        } catch (DateTimeParseException e) {
            throw new IOException(authorityFile + " has a damaged line about join secrets: " + e.getMessage(), e);
        }
    }

    public String line() {
        return authority + WORDS + before + "\n";
    }

    boolean include(X509Certificate certificate) {
        return certificate.getBasicConstraints() >= 0
                && certificate.getIssuerX500Principal().getName().equals(authority)
                && !certificate.getSubjectX500Principal().getName().equals(authority)
                && certificate.getNotBefore().toInstant().isBefore(before);
    }
}
