package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Holds answers against the OpenAPI document. */
final class OpenApi {
    static final JsonNode DOCUMENT = new YAMLMapper().readTree(OpenApi.class.getResourceAsStream("/openapi.yaml"));
    private static final SchemaRegistry REGISTRY =
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private static final Map<JsonNode, Schema> SCHEMAS = new ConcurrentHashMap<>();
    private static final int MOST_CHECKED_BYTES = 100_000;

    private OpenApi() {}

    static JsonNode resolve(JsonNode node) {
        return node.has("$ref")
                ? DOCUMENT.requiredAt(node.get("$ref").asString().substring(1))
                : node;
    }

    static void check(StagedNode.Answer answer) {
        var request = answer.response().request();
        JsonNode responses = DOCUMENT.get("paths")
                .propertyStream()
                .filter(path -> new Route("", path.getKey(), null, null)
                                .match(request.uri().getPath())
                        != null)
                .map(path -> path.getValue()
                        .path(request.method().toLowerCase(Locale.ROOT))
                        .path("responses"))
                .findFirst()
                .orElse(DOCUMENT.path("none"));
        JsonNode response = answer.status() >= 400 && responses.isMissingNode()
                ? DOCUMENT.at("/components/responses/Problem")
                : resolve(responses.required(answer.status() >= 400 ? "default" : Integer.toString(answer.status())));
        String mediaType = answer.header("Content-Type").split(";", 2)[0];
        JsonNode schema = response.required("content").required(mediaType).get("schema");
        assertThat(answer.header("Hushcount-Test")).isEqualTo("true");
        if (schema != null && answer.response().body().length < MOST_CHECKED_BYTES) {
            for (JsonNode value : mediaType.endsWith("ndjson") ? answer.lines() : List.of(answer.json())) {
                assertThat(compile(schema).validate(value))
                        .as("%s gave %s", request, value)
                        .isEmpty();
            }
        }
    }

    static Schema compile(JsonNode schema) {
        return SCHEMAS.computeIfAbsent(
                schema,
                _ -> REGISTRY.getSchema(
                        ((ObjectNode) schema).deepCopy().set("components", DOCUMENT.get("components"))));
    }
}
