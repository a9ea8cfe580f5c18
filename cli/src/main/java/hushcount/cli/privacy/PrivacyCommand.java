package hushcount.cli.privacy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.CreationOptions;
import hushcount.formats.Json;
import hushcount.rpc.TrustedCertificates;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.Role;
import hushcount.server.settings.Settings;
import hushcount.server.tls.Certificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "privacy", header = "Forecast the privacy budget, and account for it.")
public final class PrivacyCommand {
    @Mixin
    Connection connection = new Connection();

    @Command(
            name = "forecast",
            header = "Show what so many days add up to for a listener who is active on each.",
            description = "It takes the cluster's settings, which needs an operator token, or those of a file.")
    void forecast(
            @Option(names = "--days", required = true, paramLabel = "N", description = "How many days, up to 3660.")
                    int days,
            @Option(names = "--config", paramLabel = "FILE", description = "Settings in TOML, in place of a cluster's.")
                    @Nullable
                    Path config,
            @Option(
                            names = "--within",
                            paramLabel = "EPSILON",
                            description = "Also find the daily epsilon that keeps those days within this.")
                    @Nullable
                    Double within,
            @Option(names = "--json", description = "Print one JSON object.") boolean json)
            throws IOException {
        if (days < 1 || days > Forecast.MOST_DAYS) {
            throw Failure.misuse("--days must be from 1 to " + Forecast.MOST_DAYS);
        }
        if (within != null && !(within > 0 && Double.isFinite(within))) {
            throw Failure.misuse("--within must be above 0");
        }
        Settings settings = config != null
                ? CreationOptions.readSettings(config)
                : Json.MAPPER.treeToValue(
                        connection
                                .api(Role.OPERATOR)
                                .admin(new AdminRequest.ShowConfig())
                                .required("settings"),
                        Settings.class);
        Forecast forecast = Forecast.of(settings.possiblePlans(), days, within);
        System.out.println(json ? Json.MAPPER.writeValueAsString(forecast) : forecast.describe());
    }

    @Command(
            name = "statement",
            header = "Print a signed account of some days' budgets, changes and expired counts, for an auditor.",
            description = "It needs an operator token, and signs with admin/ca.key. 'privacy verify' reads it.")
    void statement(
            @Option(names = "--from", required = true, paramLabel = "DAY", description = "The first UTC day.")
                    LocalDate from,
            @Option(
                            names = "--to",
                            required = true,
                            paramLabel = "DAY",
                            description = "The last one, at most 366 days on.")
                    LocalDate to,
            @Option(
                            names = "--key",
                            paramLabel = "FILE",
                            description =
                                    "The cluster's ca.key, which stays on this machine (default: the one in --dir).")
                    @Nullable
                    Path key)
            throws IOException {
        if (to.isBefore(from) || to.isAfter(from.plusDays(Statement.MOST_DAYS))) {
            throw Failure.misuse("--to must be from 0 to " + Statement.MOST_DAYS + " days after --from");
        }
        PrivateKey authority = Certificates.readKey(key != null ? key : keyInDir());
        System.out.println(Seal.sign(Json.write(Statement.of(connection.api(Role.OPERATOR), from, to)), authority));
    }

    @Command(
            name = "verify",
            header = "Check a statement's signature, and print it as JSON.",
            description = "It needs the cluster's ca.pem, with --ca or --dir, but no cluster and no token.")
    void verify(@Parameters(paramLabel = "FILE", description = "What 'privacy statement' printed.") Path file)
            throws IOException {
        Path authority = connection.ca();
        if (authority == null) {
            throw Failure.misuse("give the cluster's ca.pem with --ca");
        }
        byte[] statement = Seal.open(Files.readString(file, ISO_8859_1).strip(), TrustedCertificates.read(authority));
        System.out.println(Json.MAPPER.readTree(statement).toPrettyString());
    }

    private Path keyInDir() {
        Path dir = connection.dir();
        if (dir == null) {
            throw Failure.misuse("this takes the cluster's admin/ca.key: give --dir or --key");
        }
        return new ClusterDirectory(dir).admin().resolve(Certificates.AUTHORITY_KEY);
    }
}
