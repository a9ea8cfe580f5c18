package hushcount.cli.e2e.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Timestamp;
import hushcount.cli.e2e.Cli;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Avro, Protobuf and JSON from a real broker, with their schemas in a real registry. */
@Lengthy
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SchemaRegistryIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");
    private static final String MAPPING = " --field user=who.id --fallback user=who.device --field track=tracks.0"
            + " --field region=who.country --where kind=PLAY";
    private static final String AVRO_WHO = """
            {"type": "record", "name": "Who", "fields": [{"name": "id", "type": ["null", "string"]},
              {"name": "device", "type": "string"}, {"name": "country", "type": "string"}]}""";
    private static final String AVRO_PLAY = """
            {"type": "record", "name": "Play", "fields": [{"name": "event_id", "type": "string"},
              {"name": "extra", "type": {"type": "map", "values": "double"}}, {"name": "who", "type": "Who"},
              {"name": "kind", "type": {"type": "enum", "name": "Kind", "symbols": ["PLAY", "SHARE"]}},
              {"name": "tracks", "type": {"type": "array", "items": "string"}},
              {"name": "time", "type": {"type": "long", "logicalType": "timestamp-micros"}}]}""";
    private static final String PROTO_WHO = """
            syntax = "proto3"; package acme;
            message Who { optional string id = 1; oneof seen { string device = 2; int32 seat = 4; } string country = 3; }""";
    private static final String PROTO_PLAY = """
            syntax = "proto3"; package acme;
            import "who.proto"; import "google/protobuf/timestamp.proto";
            enum Kind { PLAY = 0; SHARE = 1; }
            message Other { int32 n = 1; }
            message Play {
              string event_id = 1; Who who = 2; Kind kind = 3; repeated string tracks = 4;
              google.protobuf.Timestamp time = 5; map<string, Other> extra = 6;
            }""";

    private Broker broker;
    private Registry registry;
    private LocalCluster cluster;
    private Path work;
    private int avro;
    private int protobuf;
    private int json;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        work = dir;
        broker = new Broker(dir);
        registry = new Registry(dir);
        cluster = LocalCluster.builder(dir.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse("privacy.epsilon = 1e7\ncaps.points = 100"))
                .testClock(START)
                .javaOptions(LocalCluster.QUICK_START)
                .start();
        List<String> login =
                Broker.login("secret").entrySet().stream().map(Object::toString).toList();
        Files.write(dir.resolve("anonymous"), login);
        Files.write(
                dir.resolve("usual"),
                Stream.concat(login.stream(), Stream.of("basic.auth.user.info=" + Registry.LOGIN))
                        .toList());
        registry.register("Who", "AVRO", AVRO_WHO);
        avro = registry.register("avro", "AVRO", AVRO_PLAY, "Who");
        registry.register("who.proto", "PROTOBUF", PROTO_WHO);
        protobuf = registry.register("protobuf", "PROTOBUF", PROTO_PLAY, "who.proto");
        json = registry.register("json", "JSON", """
 {"$schema": "http://json-schema.org/draft-07/schema#", "type": "object"}""");
    }

    @AfterAll
    void stop() {
        try (Broker _ = broker;
                Registry _ = registry) {
            cluster.close();
        }
    }

    @Test
    void everyFormatGivesTheSameEvents() throws IOException {
        produce(
                "same",
                avro("e1", "Åse", "PLAY"),
                protobuf("e1", "Åse", 0),
                framed(json, json("e1", "\"Åse\"", "PLAY")),
                json("e1", "\"Åse\"", "PLAY"),
                avro("e2", null, "PLAY"),
                protobuf("e2", "", 0),
                json("e2", "null", "PLAY"),
                avro("e3", "u", "SHARE"),
                protobuf("e3", "u", 1));

        Cli.Run rehearsal = send("--topic same --dry-run", "usual").finish();

        String event = """
                {"event_id":"%s","user":"%s","time":"2026-03-06T05:00:00Z","track":"t","region":"NO"}
                """;
        assertThat(rehearsal.ok())
                .isEqualTo(event.formatted("e1", "Åse").repeat(4)
                        + event.formatted("e2", "phone").repeat(3));
        assertThat(rehearsal.err()).contains("2 skipped");
        send("--topic same --dry-run", "anonymous").finish().failsWith("refuses the login");
    }

    @Test
    void noRecordIsPassedOverForTheRegistrysSake() throws IOException {
        byte[] whole = avro("cut", "u", "PLAY");
        byte[] cut = Arrays.copyOf(whole, whole.length - 3);
        produce("odd", avro("o1", "u", "PLAY"), cut, framed(999, new byte[3]));
        send("--topic odd --group odd --until-end", "usual").finish().failsWith("no schema 999", "--refused");

        int port = FreePorts.find(1);
        try (Cli.Run run = send("--topic odd --group odd --refused refused --metrics 127.0.0.1:" + port, "usual")) {
            run.await(() -> run.err().contains("Reading odd") && lines("refused") == 2);
            registry.down = true;
            produce("odd", protobuf("o2", "v", 0), protobuf("o3", "v", 1));
            run.await(() -> run.err().contains("Waiting for the schema registry"));
            registry.down = false;
            run.await(() -> counted() == 2 && metrics(port).contains("records_total{status=\"skipped\"} 1"));
            assertThat(metrics(port)).contains("records_total{status=\"invalid\"} 2", "hushcount_send_lag_records 0");
        } finally {
            registry.down = false;
        }
        JsonNode refused =
                Json.MAPPER.readTree(Files.readAllLines(work.resolve("refused")).getFirst());
        assertThat(refused.get("reason").asString()).contains("does not fit schema " + avro);
        assertThat(Base64.getDecoder().decode(refused.get("record_base64").asString()))
                .isEqualTo(cut);
    }

    private Cli.Run send(String options, String properties) {
        String command = "send " + options + MAPPING + " --dir cluster --kafka " + broker.address + " --kafka-config "
                + properties + " --schema-registry " + registry.url();
        return Cli.in(work)
                .with("HUSHCOUNT_JAVA_OPTS", LocalCluster.QUICK_START)
                .start((Object[]) command.split(" "));
    }

    private long lines(String file) {
        try {
            return Files.readAllLines(work.resolve(file)).size();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String metrics(int port) {
        try {
            URLConnection request =
                    URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openConnection();
            request.setRequestProperty("Authorization", "Bearer " + cluster.token(Role.MONITOR));
            return new String(request.getInputStream().readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long counted() {
        return cluster.api(Role.OPERATOR)
                .get("/v1/verdicts")
                .require()
                .required("rows")
                .valueStream()
                .mapToLong(row -> row.required("counted").asLong())
                .sum();
    }

    private void produce(String topic, byte[]... values) {
        try (KafkaProducer<byte[], byte[]> producer =
                new KafkaProducer<>(broker.client(Map.of()), new ByteArraySerializer(), new ByteArraySerializer())) {
            for (byte[] value : values) {
                var _ = producer.send(new ProducerRecord<>(topic, value));
            }
        }
    }

    private static byte[] json(String id, String user, String kind) {
        return """
                {"event_id": "%s", "who": {"id": %s, "device": "phone", "country": "NO"}, "kind": "%s",
                 "tracks": ["t", "next"], "time": "%s"}""".formatted(id, user, kind, START).getBytes(UTF_8);
    }

    private byte[] avro(String id, @Nullable String user, String kind) throws IOException {
        Schema.Parser parser = new Schema.Parser();
        Schema who = parser.parse(AVRO_WHO);
        Schema play = parser.parse(AVRO_PLAY);
        GenericData.Record record = new GenericRecordBuilder(play)
                .set("event_id", id)
                .set("extra", Map.of("volume", 0.5, "seconds", Double.NaN))
                .set(
                        "who",
                        new GenericRecordBuilder(who)
                                .set("id", user)
                                .set("device", "phone")
                                .set("country", "NO")
                                .build())
                .set("kind", new GenericData.EnumSymbol(play.getField("kind").schema(), kind))
                .set("tracks", List.of("t", "next"))
                .set("time", START.toEpochMilli() * 1000)
                .build();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        new GenericDatumWriter<>(play).write(record, EncoderFactory.get().directBinaryEncoder(bytes, null));
        return framed(avro, bytes.toByteArray());
    }

    private byte[] protobuf(String id, String user, int kind) throws IOException {
        ByteArrayOutputStream who = new ByteArrayOutputStream();
        CodedOutputStream out = CodedOutputStream.newInstance(who);
        out.writeString(1, user);
        out.writeString(2, "phone");
        out.writeString(3, "NO");
        out.flush();
        ByteArrayOutputStream play = new ByteArrayOutputStream();
        out = CodedOutputStream.newInstance(play);
        // A path of one step, to the file's second message.
        out.writeSInt32NoTag(1);
        out.writeSInt32NoTag(1);
        out.writeString(1, id);
        out.writeByteArray(2, who.toByteArray());
        if (kind != 0) {
            out.writeEnum(3, kind);
        }
        out.writeString(4, "t");
        out.writeString(4, "next");
        out.writeMessage(
                5, Timestamp.newBuilder().setSeconds(START.getEpochSecond()).build());
        out.flush();
        return framed(protobuf, play.toByteArray());
    }

    private static byte[] framed(int schema, byte[] payload) {
        return ByteBuffer.allocate(5 + payload.length)
                .put((byte) 0)
                .putInt(schema)
                .put(payload)
                .array();
    }
}
