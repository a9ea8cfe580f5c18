package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Table;
import hushcount.server.settings.Durations;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "login",
        header = "Get a token by single sign-on.",
        description =
                "Shows an address to open in any browser, waits until you have signed in there, and prints the token. The provider decides how long it works.",
        footer = {"", "Example:", "  export HUSHCOUNT_TOKEN=$(hushcount login)"},
        sortOptions = false)
public final class LoginCommand implements Callable<Integer> {
    /** RFC 8628's default, and what it adds whenever the provider asks to slow down. */
    private static final int POLL_SECONDS = 5;

    @Option(names = "--issuer", paramLabel = "URL", description = "The provider, if the cluster has several.")
    @Nullable
    String issuer;

    @Option(
            names = "--client",
            paramLabel = "ID",
            description = "The client, if the cluster has several at that provider.")
    @Nullable
    String client;

    @Mixin
    Connection connection = new Connection();

    @Override
    public Integer call() throws IOException {
        Api api = connection.apiWith("none");
        Map<String, String> parameters = new HashMap<>();
        if (issuer != null) {
            parameters.put("issuer", issuer);
        }
        if (client != null) {
            parameters.put("client", client);
        }
        JsonNode request = api.signOn("start-device", parameters, Duration.ofSeconds(1));
        String address = request.path("verification_uri_complete")
                .asString(request.required("verification_uri").asString());
        System.err.println(Table.printable("Open " + address + " and confirm the code "
                + request.required("user_code").asString()));
        parameters.put("device_code", request.required("device_code").asString());
        parameters.put("code_verifier", request.required("code_verifier").asString());
        int seconds = Math.max(1, request.path("interval").asInt(POLL_SECONDS));
        JsonNode answer;
        // The provider ends this with a refusal once the code has expired.
        do {
            Deadline.sleep(Duration.ofSeconds(seconds));
            answer = api.signOn("finish-device", parameters, Duration.ofSeconds(seconds));
            seconds += answer.path("slow_down").asBoolean(false) ? POLL_SECONDS : 0;
        } while (answer.has("pending"));
        System.err.println("Signed in. The token works for "
                + Durations.format(
                        Duration.ofSeconds(answer.required("expires_in").asLong())) + ".");
        System.out.println(answer.required("token").asString());
        return 0;
    }
}
