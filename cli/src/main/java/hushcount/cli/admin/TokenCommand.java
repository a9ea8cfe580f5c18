package hushcount.cli.admin;

import hushcount.cli.api.Failure;
import hushcount.cli.api.Table;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.Grant;
import hushcount.server.identity.Role;
import hushcount.server.identity.SignOn;
import hushcount.server.identity.Token;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.JsonNode;

@Command(name = "token", header = "Create, list and revoke tokens.")
final class TokenCommand {
    @ParentCommand
    AdminCommand admin = new AdminCommand();

    static final class PerSecond implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            if (!text.matches("[1-9][0-9]{0,6}(/s)?")) {
                throw new TypeConversionException("'" + text + "' is not a number of reads a second, such as 20/s");
            }
            return Integer.valueOf(text.replace("/s", ""));
        }
    }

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
                    Duration life,
            @Option(
                            names = "--where",
                            paramLabel = "NAME=VALUE",
                            description =
                                    "An analyst reads only keys with this label, artist, album or key field. Repeat a name to allow several values. With a sign-on, label=@CLAIM takes each person's from that claim, and @@ stands for a value's own @.")
                    @Nullable
                    List<String> where,
            @Option(
                            names = "--see-ahead",
                            description =
                                    "An analyst reads the catalogue's records before their release. A label's token always reads its own.")
                    boolean seeAhead,
            @Option(
                            names = "--rate",
                            paramLabel = "N/s",
                            converter = PerSecond.class,
                            description = "An analyst's reads a second on each node (default: 1000/s).")
                    @Nullable
                    Integer rate,
            @ArgGroup(
                            exclusive = false,
                            heading = "%nFor the members of a group who use single sign-on, with no secret:%n")
                    @Nullable
                    GroupOptions group,
            @Mixin AuthorityKey key)
            throws IOException {
        List<String> conditions = new ArrayList<>(where == null ? List.of() : where);
        Map<String, String> whereFrom = group == null ? Map.of() : takeClaims(conditions);
        Grant grant = grantOf(conditions, seeAhead, rate);
        if (role != Role.ANALYST && !grant.equals(Grant.USUAL)) {
            throw Failure.misuse("--where, --see-ahead and --rate are for an analyst's token");
        }
        String secret = Token.newSecret();
        Instant expires = life == null ? null : Instant.now().plus(life).truncatedTo(ChronoUnit.SECONDS);
        Token token = Token.of(name, role, secret).expiringAt(expires).granted(grant);
        key.give(
                new AdminRequest.CreateToken(group == null ? token : group.receive(token, whereFrom)),
                admin.connection);
        System.out.println(
                group == null
                        ? secret
                        : (group.group == null ? "Those with the claim" : "Members of " + group.group)
                                + " can now sign in as " + name + ".");
    }

    /** Takes out the conditions that name a claim, and gives the others their own @ back. */
    private static Map<String, String> takeClaims(List<String> conditions) {
        Map<String, String> claims = new HashMap<>();
        conditions.removeIf(condition -> {
            boolean namesClaim = condition.matches("[^=]*=@(?!@).*");
            String[] parts = condition.split("=@", 2);
            if (namesClaim && claims.put(parts[0], parts[1]) != null) {
                throw Failure.misuse("--where takes one claim for " + parts[0]);
            }
            return namesClaim;
        });
        conditions.replaceAll(condition -> condition.replaceFirst("^([^=]*=)@@", "$1@"));
        return claims;
    }

    private static Grant grantOf(List<String> conditions, boolean seeAhead, @Nullable Integer rate) {
        Map<String, List<String>> where = new HashMap<>();
        for (String condition : conditions) {
            String[] parts = condition.split("=", 2);
            if (parts.length < 2) {
                throw Failure.misuse("'" + condition + "' is not NAME=VALUE, such as label=Harbour");
            }
            where.computeIfAbsent(parts[0], _ -> new ArrayList<>()).add(parts[1]);
        }
        try {
            return new Grant(where, seeAhead, rate);
        } catch (IllegalArgumentException e) {
            throw Failure.misuse(String.valueOf(e.getMessage()));
        }
    }

    @Command(name = "list", header = "List the tokens' names, roles, ends and grants.")
    void list() throws IOException {
        Table table = new Table(List.of("name", "role", "expires", "grant", "sign-on"));
        for (JsonNode token : admin.request(new AdminRequest.ListTokens()).required("tokens")) {
            table.add(
                    token.required("name").asString(),
                    token.required("role").asString().toLowerCase(Locale.ROOT),
                    token.path("expires").asString("never"),
                    token.has("grant") ? Json.MAPPER.treeToValue(token.get("grant"), Grant.class) : "",
                    token.has("sign_on") ? Json.MAPPER.treeToValue(token.get("sign_on"), SignOn.class) : "");
        }
        System.out.println(table);
    }

    @Command(name = "revoke", header = "Revoke a token.")
    void revoke(@Parameters(paramLabel = "NAME", description = "As 'list' shows it.") String name) throws IOException {
        admin.revokeForGood(() -> {
            admin.request(new AdminRequest.RevokeToken(name));
            System.out.println("Revoked " + name + ".");
        });
    }
}
