package hushcount.cli.admin;

import hushcount.cli.api.Failure;
import hushcount.server.identity.SignOn;
import hushcount.server.identity.Token;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The group at a sign-on provider that a token is for. */
final class GroupOptions {
    @Option(
            names = "--group",
            paramLabel = "GROUP",
            description = "The group, as ID tokens name it. It may be left out with --where label=@CLAIM.")
    @Nullable
    String group;

    @Option(
            names = "--issuer",
            required = true,
            paramLabel = "URL",
            description = "The OpenID Connect provider, exactly as its ID tokens name it.")
    String issuer = "";

    @Option(
            names = "--client",
            required = true,
            paramLabel = "ID",
            description = "The cluster's public client at that provider.")
    String client = "";

    @Option(
            names = "--claim",
            paramLabel = "NAME",
            description = "The claim that lists a person's groups (default: groups).")
    String claim = SignOn.USUAL_CLAIM;

    @Option(
            names = "--oidc-scope",
            paramLabel = "SCOPE",
            split = ",",
            description = "Further scopes to ask the provider for, such as groups,offline_access.")
    List<String> scopes = List.of();

    Token receive(Token token, Map<String, String> whereFrom) {
        try {
            return token.forGroup(new SignOn(issuer, client, claim, group, scopes, whereFrom));
        } catch (IllegalArgumentException e) {
            throw Failure.misuse(String.valueOf(e.getMessage()));
        }
    }
}
