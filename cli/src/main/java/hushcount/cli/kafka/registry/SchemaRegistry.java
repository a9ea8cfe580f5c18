package hushcount.cli.kafka.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Connection;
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
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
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
            if (url.getHost() == null && String.valueOf(url.getAuthority()).contains("_")) {
                throw Failure.misuse("--schema-registry: " + Connection.UNDERSCORE_IN_HOST);
            }
            throw Failure.misuse("--schema-registry takes a URL such as https://registry:8081. A login goes into"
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
        return get("/schemas/ids/" + id).map(schema -> {
            String type = schema.path("schemaType").asString("AVRO");
            try {
                return switch (type) {
                    case "JSON" -> (record, from, _) -> Arrays.copyOfRange(record, from, record.length);
                    case "AVRO" ->
                        new AvroTranscoder(
                                List.copyOf(withReferences(id, schema).values()));
                    case "PROTOBUF" -> new ProtobufTranscoder(withReferences(id, schema));
                    default -> throw new IOException("only Avro, Protobuf and JSON are known");
                };
            } catch (Failure e) {
                throw e;
            } catch (IOException | RuntimeException e) {
                // The parsers meet a schema that they cannot read with many kinds of exception.
                String reason = "cannot read the registry's %s schema %d: %s".formatted(type, id, Failure.describe(e));
                return (_, _, _) -> {
                    throw new RegistryRecords.NoSchema(reason);
                };
            }
        });
    }

    private SequencedMap<String, String> withReferences(int id, JsonNode schema) throws IOException {
        SequencedMap<String, String> schemas = new LinkedHashMap<>();
        collect("schema " + id, schema, schemas);
        return schemas;
    }

    private void collect(String name, JsonNode schema, SequencedMap<String, String> schemas) throws IOException {
        // Entered at once, so that references in a circle come to an end.
        schemas.put(name, "");
        for (JsonNode reference : schema.path("references")) {
            String referred = reference.required("name").asString();
            if (!schemas.containsKey(referred)) {
                String subject = URLEncoder.encode(reference.required("subject").asString(), UTF_8);
                String path = "/subjects/" + subject.replace("+", "%20") + "/versions/"
                        + reference.required("version").asString();
                // A schema goes on needing a reference that was soft-deleted.
                collect(
                        referred,
                        get(path + "?deleted=true").orElseThrow(() -> new IOException("the registry has no " + path)),
                        schemas);
            }
        }
        schemas.putLast(name, schema.required("schema").asString());
    }

    private Optional<JsonNode> get(String path) {
        while (true) {
            try {
                Optional<JsonNode> answer = getOnce(path);
                if (answer.isPresent() && !answer.get().has("schema")) {
                    throw new IOException("its answer holds no schema");
                }
                return answer;
            } catch (IOException e) {
                notes.accept("Waiting for the schema registry: " + Failure.describe(e));
                Deadline.sleep(RETRY_PAUSE);
            }
        }
    }

    private Optional<JsonNode> getOnce(String path) throws IOException {
        HttpResponse<byte[]> response = fetch(path);
        int status = response.statusCode();
        // A proxy gives these statuses too, but not with one of the registry's codes, such as 401 or 40401.
        boolean registrysOwn = jsonOf(response)
                .map(error -> error.path("error_code").asInt(0))
                .filter(code -> code / 100 == status || (code == status && status != 404))
                .isPresent();
        if (status == 401 || status == 403) {
            String advice = "Give it in --kafka-config, as basic.auth.user.info=USER:PASSWORD.";
            if (registrysOwn) {
                throw new Failure("the schema registry refuses the login. " + advice);
            }
            throw new IOException("it or a proxy refuses the login, with status " + status + ". " + advice);
        }
        if (status == 200) {
            return Optional.of(jsonOf(response).orElseThrow(() -> new IOException("its answer is not JSON")));
        }
        if (status == 404 && registrysOwn) {
            return Optional.empty();
        }
        throw new IOException("it answers with status " + status);
    }

    private static Optional<JsonNode> jsonOf(HttpResponse<byte[]> response) {
        try {
            return Optional.of(Json.MAPPER.readTree(response.body()));
        } catch (JacksonException notJson) {
            return Optional.empty();
        }
    }

    /** A request's own timeout would end with the answer's headers. */
    private HttpResponse<byte[]> fetch(String path) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path));
        if (!login.isEmpty()) {
            request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)));
        }
        // An asynchronous request ends on the common pool, all of whose threads may be waiting for this schema.
        FutureTask<HttpResponse<byte[]>> response =
                new FutureTask<>(() -> http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray()));
        Thread.startVirtualThread(response);
        try {
            return response.get(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            throw new IOException(Failure.describe(e), e);
        } catch (TimeoutException e) {
            throw new IOException("no whole answer came in " + PATIENCE.toSeconds() + " s", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new Failure("interrupted");
        } finally {
            response.cancel(true);
        }
    }
}
