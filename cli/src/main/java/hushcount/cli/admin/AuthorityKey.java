package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.Role;
import hushcount.server.tls.Certificates;
import hushcount.server.tls.OwnersProof;
import hushcount.server.tls.OwnersProof.Challenge;
import hushcount.server.tls.OwnersProof.Purpose;
import hushcount.server.view.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The option of the commands for which a token is not enough. */
final class AuthorityKey {
    private static final String NO_TOKEN = "none";

    @Option(
            names = "--key",
            paramLabel = "FILE",
            description = "The cluster's ca.key, which stays on this machine (default: the one in --dir).")
    @Nullable
    Path key;

    @Nullable
    Path file(Connection connection) {
        Path dir = connection.dir();
        return key != null || dir == null
                ? key
                : new ClusterDirectory(dir).admin().resolve(Certificates.AUTHORITY_KEY);
    }

    /** Gives an order, and claims the cluster only if nothing else stands in that order's way. */
    JsonNode claimFor(AdminRequest order, Connection connection) throws IOException {
        Api api = connection.api(Role.OPERATOR);
        try {
            return api.admin(order);
        } catch (Failure refused) {
            if (!String.valueOf(refused.getMessage()).startsWith(Progress.UNCLAIMED_REASON)) {
                throw refused;
            }
        }
        claim(connection);
        return api.admin(order);
    }

    /** A cluster that was created again knows only its first tokens, so until a token has restored it, it takes this key's proof for one. */
    Optional<Api> inPlaceOfUnknownToken(Connection connection) throws IOException {
        return file(connection) != null && isUnknown(connection.api(Role.OPERATOR))
                ? inPlaceOfToken(connection)
                : Optional.empty();
    }

    /** Gives an order that a halted cluster takes from no token, since any may be a revoked one. */
    void give(AdminRequest order, Connection connection) throws IOException {
        try {
            inPlaceOfUnknownToken(connection)
                    .orElse(connection.api(Role.OPERATOR))
                    .admin(order);
        } catch (Failure refused) {
            if (!String.valueOf(refused.getMessage()).startsWith(Progress.OLD_STATE_REASON)) {
                throw refused;
            }
            inPlaceOfToken(connection).orElseThrow(() -> refused).admin(order);
        }
    }

    private Optional<Api> inPlaceOfToken(Connection connection) throws IOException {
        Path file = file(connection);
        if (file == null || !Files.exists(file)) {
            return Optional.empty();
        }
        Api stranger = connection.apiWith(NO_TOKEN);
        Api owner = connection.apiWithEach(() -> newStandIn(stranger, file));
        return isUnknown(owner) ? Optional.empty() : Optional.of(owner);
    }

    /** A proof serves one request, so that whoever sees it on its way gains nothing. */
    private static String newStandIn(Api stranger, Path file) {
        try {
            return prove(stranger, file, Purpose.STAND_IN)
                    .map(proof -> OwnersProof.AS_TOKEN + proof)
                    .orElse(NO_TOKEN);
        } catch (IOException e) {
            throw new Failure("cannot sign with " + file, e);
        }
    }

    /** Signs nothing unless the cluster offers a challenge. */
    private static Optional<String> prove(Api api, Path file, Purpose purpose) throws IOException {
        Api.Response offer = api.read(OwnersProof.CHALLENGE_PATH);
        if (offer.status() == 409) {
            return Optional.empty();
        }
        if (offer.status() == 404) {
            throw new Failure(
                    "the token is not enough, and this node's release cannot check admin/ca.key safely. Check HUSHCOUNT_TOKEN, or upgrade the nodes.");
        }
        Challenge challenge = Json.MAPPER.treeToValue(offer.require(), Challenge.class);
        return Optional.of(OwnersProof.make(Certificates.readKey(file), challenge, purpose));
    }

    static boolean isUnknown(Api api) {
        return api.read(BackupFolder.PATH).status() == 401;
    }

    /** Tells a cluster that waits for a restore that none will come. */
    void claim(Connection connection) throws IOException {
        Path file = file(connection);
        if (file == null) {
            throw Failure.misuse("this takes the cluster's admin/ca.key: give --dir or --key");
        }
        claim(connection.api(Role.OPERATOR), file);
        Path dir = connection.dir();
        if (dir != null) {
            new ClusterDirectory(dir).spendPermits();
        }
    }

    static void claim(Api operator, Path file) throws IOException {
        prove(operator, file, Purpose.CLAIM).ifPresent(proof -> operator.admin(new AdminRequest.Claim(proof)));
    }
}
