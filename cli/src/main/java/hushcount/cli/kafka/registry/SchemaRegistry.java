package hushcount.cli.kafka.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.rpc.TrustedCertificates;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.apache.avro.AvroRuntimeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Fetches schemas through Confluent's REST interface, which other registries offer too. */
public final class SchemaRegistry {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(5);

    private final String url;
    private final String login;
    private final HttpClient http;
    private final Consumer<String> notes;

    /**
     * Fails unless the registry answers.
     *
     * @param login as {@code USER:PASSWORD}, or empty
     */
    public SchemaRegistry(URI url, String login, @Nullable Path authority, Consumer<String> notes) throws IOException {
        if (url.getHost() == null
                || url.getUserInfo() != null
                || !List.of("http", "https").contains(url.getScheme())) {
            throw new Failure("--schema-registry takes a URL such as https://registry:8081. A login goes into"
                    + " --kafka-config, as basic.auth.user.info=USER:PASSWORD.");
        }
        this.url = url.toString().replaceFirst("/+$", "");
        this.login = login;
        this.notes = notes;
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        http = (authority == null ? builder : builder.sslContext(TrustedCertificates.context(authority))).build();
        try {
            if (getOnce("/schemas/types").isEmpty()) {
                throw new IOException("it has no /schemas/types");
            }
        } catch (IOException e) {
            throw new Failure("no schema registry answers at " + url, e);
        }
    }

    /** Empty if the registry has no such schema. Waits out an outage. */
    Optional<Transcoder> transcoder(int id) {
        String path = "/schemas/ids/" + id;
        return get(path).map(schema -> {
            String type = schema.path("schemaType").asString("AVRO");
            try {
                return switch (type) {
                    case "JSON" -> (record, from) -> Arrays.copyOfRange(record, from, record.length);
                    case "AVRO" ->
                        new AvroTranscoder(List.copyOf(withReferences(path).values()));
                    case "PROTOBUF" -> new ProtobufTranscoder(withReferences(path));
                    default -> throw new IOException("only Avro, Protobuf and JSON are known");
                };
            } catch (IOException | IllegalArgumentException | IllegalStateException | AvroRuntimeException e) {
                throw new Failure("cannot read the registry's " + type + " schema " + id, e);
            }
        });
    }

    private SequencedMap<String, String> withReferences(String path) throws IOException {
        SequencedMap<String, String> schemas = new LinkedHashMap<>();
        collect(path, path, schemas);
        return schemas;
    }

    private void collect(String name, String path, SequencedMap<String, String> schemas) throws IOException {
        JsonNode schema = get(path).orElseThrow(() -> new IOException("the registry has no " + path));
        for (JsonNode reference : schema.path("references")) {
            String referred = reference.required("name").asString();
            if (!schemas.containsKey(referred)) {
                String subject = URLEncoder.encode(reference.required("subject").asString(), UTF_8);
                String version = reference.required("version").asString();
                collect(referred, "/subjects/" + subject.replace("+", "%20") + "/versions/" + version, schemas);
            }
        }
        schemas.put(name, schema.required("schema").asString());
    }

    private Optional<JsonNode> get(String path) {
        while (true) {
            try {
                return getOnce(path);
            } catch (IOException e) {
                notes.accept("Waiting for the schema registry: " + Failure.describe(e));
                Deadline.sleep(RETRY_PAUSE);
            }
        }
    }

    private Optional<JsonNode> getOnce(String path) throws IOException {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(url + path)).timeout(PATIENCE);
        if (!login.isEmpty()) {
            request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)));
        }
        try {
            HttpResponse<byte[]> response = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
            return switch (response.statusCode()) {
                case 200 -> Optional.of(Json.MAPPER.readTree(response.body()));
                case 404 -> Optional.empty();
                case 401, 403 ->
                    throw new Failure("the schema registry refuses the login. Give it in --kafka-config, as"
                            + " basic.auth.user.info=USER:PASSWORD.");
                default -> throw new IOException("it answers with status " + response.statusCode());
            };
        } catch (JacksonException e) {
            throw new IOException("its answer is not JSON", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new Failure("interrupted");
        }
    }
}
