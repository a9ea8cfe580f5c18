package hushcount.cli.admin;

import hushcount.cli.api.Table;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;
import tools.jackson.databind.JsonNode;

@Command(name = "token", header = "Create, list and revoke tokens.")
final class TokenCommand {
    @ParentCommand
    AdminCommand admin = new AdminCommand();

    @Command(
            name = "create",
            header = "Create a token and print it.",
            description = "The cluster keeps only the token's hash, so it cannot be shown again.")
    void create(
            @Parameters(paramLabel = "NAME", description = "Whose it is. The audit log shows this name.") String name,
            @Option(
                            names = "--role",
                            required = true,
                            paramLabel = "ROLE",
                            description = "ingest, analyst, monitor (for /metrics) or operator.")
                    Role role,
            @Option(names = "--expires-in", paramLabel = "TIME", description = "Such as 90d (default: never).")
                    @Nullable
                    Duration life)
            throws IOException {
        String secret = Token.newSecret();
        Instant expires = life == null ? null : Instant.now().plus(life).truncatedTo(ChronoUnit.SECONDS);
        admin.request(new AdminRequest.CreateToken(Token.of(name, role, secret).expiringAt(expires)));
        System.out.println(secret);
    }

    @Command(name = "list", header = "List the tokens' names, roles and ends.")
    void list() throws IOException {
        Table table = new Table(List.of("name", "role", "expires"));
        for (JsonNode token : admin.request(new AdminRequest.ListTokens()).required("tokens")) {
            table.add(
                    token.required("name").asString(),
                    token.required("role").asString().toLowerCase(Locale.ROOT),
                    token.path("expires").asString("never"));
        }
        System.out.println(table);
    }

    @Command(name = "revoke", header = "Revoke a token.")
    void revoke(@Parameters(paramLabel = "NAME", description = "As 'list' shows it.") String name) throws IOException {
        admin.request(new AdminRequest.RevokeToken(name));
        System.out.println("Revoked " + name + ".");
    }
}
