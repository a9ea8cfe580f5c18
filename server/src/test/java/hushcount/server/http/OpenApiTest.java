package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.Role;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.Arrays;
import java.util.Locale;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class OpenApiTest extends WithStagedNode {
    private StagedProvider provider;

    @BeforeEach
    void offerSignOn() throws Exception {
        provider = new StagedProvider();
        node.controller.tokens.add(provider.tokenFor("analysts", Role.ANALYST));
        node.controller.announce();
    }

    @AfterEach
    void stopProvider() {
        provider.close();
    }

    private static JsonNode operation(Route route) {
        return OpenApi.DOCUMENT
                .get("paths")
                .required(route.path())
                .required(route.method().toLowerCase(Locale.ROOT));
    }

    @Test
    void theDocumentHasTheServersOperationsAndNoOthers() {
        assertThat(OpenApi.DOCUMENT
                        .get("paths")
                        .propertyStream()
                        .flatMap(path ->
                                path.getValue().propertyNames().stream().map(method -> method + " " + path.getKey())))
                .containsExactlyInAnyOrderElementsOf(node.api.routes().stream()
                        .map(route -> route.method().toLowerCase(Locale.ROOT) + " " + route.path())
                        .toList());
        assertThat(OpenApi.DOCUMENT
                        .at("/paths/~1v1~1admin~1{action}/post/parameters/0/schema/enum")
                        .valueStream()
                        .map(JsonNode::asString))
                .containsExactlyInAnyOrderElementsOf(Arrays.stream(AdminRequest.class
                                .getAnnotation(JsonSubTypes.class)
                                .value())
                        .map(JsonSubTypes.Type::name)
                        .toList());
    }

    @Test
    void everyExampleWorksForTheDocumentedRoleAndNoOther() throws Exception {
        for (Route route : node.api.routes()) {
            JsonNode operation = operation(route);
            JsonNode body = operation.at("/requestBody/content/application~1json/example");
            for (String token : Arrays.asList("ingest", "analyst", "monitor", "operator", "stranger", null)) {
                String summary = operation.get("summary").asString();
                boolean allowed = operation.has("security")
                        || summary.contains("(role " + token)
                        || ("operator".equals(token) && summary.matches(".*\\(role (analyst|monitor).*"));
                StagedNode.Answer answer = node.send(node.request(token, exampleOf(route))
                        .header("Content-Type", "application/json")
                        .method(
                                route.method(),
                                route.method().equals("GET")
                                        ? BodyPublishers.noBody()
                                        : BodyPublishers.ofString(body.isObject() ? body.toString() : "[]")));
                assertThat(answer.status())
                        .as("%s as %s: %s", summary, token, answer.text())
                        .isEqualTo(allowed ? 200 : token == null || token.equals("stranger") ? 401 : 403);
                assertThat(answer.header("WWW-Authenticate") != null).isEqualTo(answer.status() == 401);
            }
        }
    }

    private static String exampleOf(Route route) {
        String path = route.path();
        StringJoiner query = new StringJoiner("&");
        for (JsonNode reference : operation(route).path("parameters")) {
            JsonNode parameter = OpenApi.resolve(reference);
            JsonNode example = parameter.path("example");
            String name = parameter.get("name").asString();
            if (parameter.get("in").asString().equals("path")) {
                path = path.replace("{" + name + "}", example.asString());
            } else if (example.isObject()) {
                example.forEachEntry((field, value) -> query.add(field + "=" + value.asString()));
            } else if (example.isValueNode()) {
                query.add(name + "=" + example.asString());
            }
        }
        return path + "?" + query;
    }
}
