package hushcount.cli.kafka.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.ListValue;
import com.google.protobuf.Struct;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.Value;
import com.google.protobuf.util.Structs;
import com.google.protobuf.util.Values;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Loopback;
import hushcount.formats.Json;
import hushcount.formats.input.EventLayout;
import hushcount.formats.input.JsonEventParser;
import hushcount.formats.input.ParsedEvent;
import hushcount.formats.input.TimeFormat;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RegistryRecordsTest {
    private static final ByteString FIRST_TYPE = hex("00");
    private static final ByteString NOT_UTF8 = hex("41ff");

    private final List<Map<String, ?>> schemas = new CopyOnWriteArrayList<>();
    private final Queue<Trouble> troubles = new ConcurrentLinkedQueue<>();
    private HttpServer server;
    private RegistryRecords records;

    private interface Trouble {
        void answer(HttpExchange exchange) throws IOException;
    }

    @BeforeEach
    void start() throws IOException {
        server = Loopback.bind(address -> HttpServer.create(address, 0));
        server.createContext("/schemas/types", exchange -> reply(exchange, 200, Json.write(List.of())));
        server.createContext("/schemas/ids/", exchange -> {
            int id = Integer.parseInt(exchange.getRequestURI().getPath().replaceFirst(".*/", ""));
            Trouble trouble = troubles.poll();
            if (trouble != null) {
                trouble.answer(exchange);
            } else if (id < schemas.size()) {
                reply(exchange, 200, Json.write(schemas.get(id)));
            } else {
                reply(exchange, 404, Json.write(Map.of("error_code", 40403)));
            }
        });
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        records = new RegistryRecords(new SchemaRegistry(url, "", null, _ -> {}));
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void whatIsNotWantedOfAProtobufRecordCannotSpoilIt() throws IOException {
        int schema = proto3("""
                message Play { string track = 1; google.protobuf.Any extra = 2; google.protobuf.Timestamp seen = 3;
                  string note = 4; google.protobuf.Struct loose = 5; }""");
        Struct loose = Struct.newBuilder()
                .putFields("nan", Value.newBuilder().setNumberValue(Double.NaN).build())
                .putFields(
                        "tags",
                        Value.newBuilder()
                                .setListValue(ListValue.newBuilder()
                                        .addValues(Value.newBuilder().setNumberValue(Double.NaN))
                                        .addValues(Value.newBuilder().setStringValue("live")))
                                .build())
                .build();
        ByteString play = FIRST_TYPE
                .concat(field(1, "t"))
                .concat(field(2, field(1, "type.googleapis.com/a.X").concat(field(2, hex("0801")))))
                .concat(field(3, number(1, 1_772_773_207_120L)))
                .concat(field(4, NOT_UTF8))
                .concat(field(5, loose.toByteString()));

        assertThat(read(schema, play, "track")).isEqualTo("t");
        assertThat(read(schema, play, "loose.tags.1")).isEqualTo("live");
    }

    @Test
    void aWholeNumberInAStructIsItsDigitsUnlessItMayBeRounded() throws IOException {
        int schema = proto3("message Play { google.protobuf.Struct loose = 1; }");
        Struct loose = Structs.of("track", Values.of(123_456_789), "half", Values.of(0.5), "huge", Values.of(0x1p53));
        ByteString play = FIRST_TYPE.concat(field(1, loose.toByteString()));

        assertThat(read(schema, play, "loose.track")).isEqualTo("123456789");
        assertThat(read(schema, play, "loose.half")).contains("must be text or an integer");
        assertThat(read(schema, play, "loose.huge")).contains("must be text or an integer");
    }

    @Test
    void aProtobufSchemaMayBeBase64OfItsDescriptor() throws IOException {
        FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder()
                .setName("play.proto")
                .setSyntax("proto3")
                .addDependency("google/protobuf/timestamp.proto");
        DescriptorProto.Builder type = file.addMessageTypeBuilder().setName("Play");
        type.addFieldBuilder().setName("track").setNumber(1).setType(FieldDescriptorProto.Type.TYPE_STRING);
        type.addFieldBuilder()
                .setName("seen")
                .setNumber(2)
                .setType(FieldDescriptorProto.Type.TYPE_MESSAGE)
                .setTypeName(".google.protobuf.Timestamp");
        int schema = base64(file.build());
        ByteString play = FIRST_TYPE.concat(field(1, "t")).concat(field(2, number(1, 60)));

        assertThat(read(schema, play, "track")).isEqualTo("t");
        assertThat(read(schema, play, "seen")).isEqualTo("1970-01-01T00:01:00Z");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "field { name: 'device' number: 2 label: LABEL_REQUIRED type: TYPE_INT32 }",
                "field { name: 'day' number: 2 type: TYPE_ENUM type_name: '.google.type.DayOfWeek' }",
                "field { name: 'day' number: 2 type: TYPE_ENUM type_name: '.absent.Day' default_value: 'MONDAY' }",
                "field { name: 'days' number: 2 label: LABEL_REPEATED type: TYPE_ENUM type_name: '.absent.Day'"
                        + " options { packed: true } }",
                "field { name: 'part' number: 3 type: TYPE_GROUP type_name: 'Part' } nested_type { name: 'Part' }",
                "field { name: 'gain' number: 3 type: TYPE_DOUBLE default_value: 'nan' }",
                "extension { name: 'secret' number: 5000 type: TYPE_BOOL extendee: '.google.protobuf.FieldOptions' }"
            })
    void whatIsNotWantedOfADescriptorCannotSpoilItsRecords(String unread) throws IOException {
        int schema = base64(TextFormat.parse("""
                message_type { name: 'Play' field { name: 'item' number: 1 type: TYPE_MESSAGE type_name: 'Item' } %s
                  nested_type { name: 'Item' field { name: 'track' number: 1 type: TYPE_STRING } %<s } }
                """.formatted(unread), FileDescriptorProto.class));
        ByteString play = field(1, field(1, "t").concat(number(2, 1))).concat(number(2, 1));

        assertThat(read(schema, FIRST_TYPE.concat(play), "item.track")).isEqualTo("t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "required int32 device = 2;",
                "optional absent.Day day = 2 [default = MONDAY];",
                "optional int32 mask = 2 [default = 0xFF]; optional float gain = 3 [default = -inf];",
                "optional Kind kind = 2; enum Kind { option allow_alias = true; A = 0; B = 0; }",
                "optional int32 a_b = 2; optional int32 aB = 3; extensions 100 to max; reserved 9;",
                "map<string, absent.Day> days = 3;"
            })
    void norCanWhatIsNotWantedOfASchemasText(String unread) throws IOException {
        int schema = register("PROTOBUF", """
                syntax = "proto2"; enum Region { US = 0; NO = 1; }
                message Play { optional Region region = 1 [default = NO]; %s }""".formatted(unread));

        assertThat(read(schema, FIRST_TYPE.concat(number(2, 1)), "region")).isEqualTo("NO");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'type': {'type': 'bytes', 'logicalType': 'decimal', 'precision': 1, 'scale': 5}",
                "'type': {'type': 'string', 'logicalType': 'uuid'}, 'default': null",
                "'type': {'type': 'enum', 'name': 'a-b', 'symbols': ['free-tier', '4k']}",
                "'type': ['null', 'double'], 'default': 'NaN'"
            })
    void norCanWhatIsNotWantedOfAnAvroSchema(String unread) throws IOException {
        int schema =
                avro(("{'name': 'other', " + unread + "}, {'name': 'track', 'type': 'string'}").replace('\'', '"'));

        assertThat(read(schema, hex("00" + "0274"), "track")).isEqualTo("t");
    }

    @Test
    void aWantedFieldWhoseTypeTheRegistryLacksIsNeitherGuessedAtNorInvalid() throws IOException {
        int descriptor = base64(TextFormat.parse("""
                syntax: 'proto3' message_type { name: 'Play'
                  field { name: 'region' number: 1 type: TYPE_ENUM type_name: '.absent.Region' } }
                """, FileDescriptorProto.class));

        for (int schema : List.of(descriptor, proto3("message Play { absent.Region region = 1; }"))) {
            for (ByteString play : List.of(FIRST_TYPE, FIRST_TYPE.concat(number(1, 1)))) {
                assertThatIOException()
                        .isThrownBy(() -> read(schema, play, "region"))
                        .isInstanceOf(RegistryRecords.NoSchema.class);
            }
        }
    }

    @Test
    void aReferenceThatWasSoftDeletedIsStillRead() throws IOException {
        server.createContext("/subjects/place/versions/1", exchange -> {
            boolean shown = "deleted=true".equals(exchange.getRequestURI().getQuery());
            Map<String, ?> body = shown
                    ? Map.of("schema", "syntax = \"proto3\"; message Place { string country = 1; }")
                    : Map.of("error_code", 40402);
            reply(exchange, shown ? 200 : 404, Json.write(body));
        });
        schemas.add(Map.of(
                "schemaType", "PROTOBUF",
                "schema", "syntax = \"proto3\"; import \"place.proto\"; message Play { Place place = 1; }",
                "references", List.of(Map.of("name", "place.proto", "subject", "place", "version", 1))));

        assertThat(read(0, FIRST_TYPE.concat(field(1, field(1, "NO"))), "place.country"))
                .isEqualTo("NO");
    }

    @Test
    void aProtobufMapIsReadInEitherSpellingAndByEitherKindOfKey() throws IOException {
        int schema = proto3("""
                message Play { repeated CtxEntry ctx = 1; map<sint32, Item> items = 2; repeated int64 ids = 3;
                  message CtxEntry { option map_entry = true; string key = 1; string value = 2; } }
                message Item { string id = 1; string note = 2; }""");
        ByteString play = FIRST_TYPE
                .concat(field(1, field(1, "other").concat(field(2, NOT_UTF8))))
                .concat(field(1, field(1, "region").concat(field(2, "US"))))
                .concat(field(2, number(1, 14).concat(field(2, field(1, "t").concat(field(2, NOT_UTF8))))))
                .concat(field(3, hex("0509")));

        assertThat(read(schema, play, "ctx.region")).isEqualTo("US");
        assertThat(read(schema, play, "items.7.id")).isEqualTo("t");
        assertThat(read(schema, play, "ids.1")).isEqualTo("9");
    }

    @Test
    void proto2HasItsDefaultsAndRefusesBrokenText() throws IOException {
        int schema = register("PROTOBUF", """
                syntax = "proto2"; message Play { optional string region = 1 [default = "US"]; optional Who who = 2; }
                message Who { optional int32 seat = 1 [default = 7]; }""");

        assertThat(read(schema, FIRST_TYPE, "region")).isEqualTo("US");
        assertThat(read(schema, FIRST_TYPE.concat(field(1, "NO")), "region")).isEqualTo("NO");
        assertThat(read(schema, FIRST_TYPE.concat(field(2, "")), "who.seat")).isEqualTo("7");
        assertThatIOException()
                .isThrownBy(() -> read(schema, FIRST_TYPE.concat(field(1, NOT_UTF8)), "region"))
                .withMessageContaining("region is not valid UTF-8");
    }

    @Test
    void aNestedTypeIsFoundWhetherOrNotItsProducerCountsMaps() throws IOException {
        int schema = proto3("""
                message All { map<string, string> tags = 1; message Play { string track = 1; }
                  message Share { int32 friend = 1; string track = 2; } }""");
        ByteString share = number(1, 5).concat(field(2, "s"));

        assertThat(read(schema, hex("040000").concat(field(1, "t")), "track")).isEqualTo("t");
        assertThat(read(schema, hex("040002").concat(field(1, "t")), "track")).isEqualTo("t");
        assertThat(read(schema, hex("040002").concat(share), "track")).isEqualTo("s");
        assertThat(read(schema, hex("040004").concat(share), "track")).isEqualTo("s");
    }

    @Test
    void aRecordThatTwoNestedTypesReadDifferentlyIsNotGuessedAt() {
        int schema = proto3("""
                message All { map<string, string> tags = 1; message Play { string track = 1; }
                  message Share { string friend = 1; } }""");

        assertThatIOException()
                .isThrownBy(() -> read(schema, hex("040002").concat(field(1, "t")), "track"))
                .isInstanceOf(RegistryRecords.NoSchema.class)
                .withMessageContaining("All.Share or All.Play");
    }

    @Test
    void anAvroDecimalIsItsDigits() throws IOException {
        int schema = avro("""
                {"name": "track", "type": {"type": "bytes", "logicalType": "decimal", "precision": 18, "scale": 0}},
                {"name": "user", "type": {"type": "fixed", "name": "N", "size": 2, "logicalType": "decimal", "scale": 2}},
                {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 4, "scale": 2}}""");
        ByteString play = hex("043039" + "2710" + "043039");

        assertThat(read(schema, play, "track")).isEqualTo("12345");
        assertThat(read(schema, play, "user")).isEqualTo("100");
        assertThat(read(schema, play, "price")).contains("must be text or an integer");
    }

    @Test
    void whatIsNotWantedOfAnAvroRecordCannotSpoilIt() throws IOException {
        int schema = avro("""
                {"name": "note", "type": "string"}, {"name": "tags", "type": {"type": "map", "values": "int"}},
                {"name": "nothing", "type": {"type": "array", "items": "null"}},
                {"name": "tracks", "type": {"type": "array", "items": "string"}}""");
        String longKey = "a01f" + "61".repeat(2000);
        String billionNulls = "8080808008" + "00";
        ByteString play = hex("0441ff" + "02" + longKey + "0200" + billionNulls + "04" + "02ff" + "0274" + "00");

        assertThat(read(schema, play, "tracks.1")).isEqualTo("t");
        assertThat(read(schema, play, "tags.x")).contains("is missing");
        assertThat(read(schema, play, "nothing.0")).contains("is null");
    }

    @Test
    void onlyTheRegistrysOwn404MeansThatItLacksASchema() throws IOException {
        int schema = register("JSON", "{}");
        troubles.add(exchange -> reply(exchange, 404, "404 page not found".getBytes(UTF_8)));

        assertThat(read(schema, ByteString.copyFromUtf8("{\"track\": \"t\"}"), "track"))
                .isEqualTo("t");
        assertThatIOException()
                .isThrownBy(() -> read(99, FIRST_TYPE, "track"))
                .isInstanceOf(RegistryRecords.NoSchema.class);
    }

    @Test
    void onlyTheRegistrysOwnRefusalOfTheLoginEndsTheCommand() throws IOException {
        int schema = register("JSON", "{}");
        troubles.add(exchange -> reply(exchange, 403, "Forbidden".getBytes(UTF_8)));

        assertThat(read(schema, ByteString.copyFromUtf8("{\"track\": \"t\"}"), "track"))
                .isEqualTo("t");
        troubles.add(exchange -> reply(exchange, 401, Json.write(Map.of("error_code", 401))));
        assertThatThrownBy(() -> read(99, FIRST_TYPE, "track")).hasMessageContaining("refuses the login");
    }

    @Test
    void anAnswerThatStopsHalfWayIsAskedForAgain() throws IOException {
        int schema = register("JSON", "{}");
        troubles.add(exchange -> {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
        });

        assertThat(read(schema, ByteString.copyFromUtf8("{\"track\": \"t\"}"), "track"))
                .isEqualTo("t");
    }

    @ParameterizedTest
    @ValueSource(strings = {"home", "home.code"})
    void aFallbackWhoseTypeTheRegistryLacksCostsOnlyTheRecordsThatReachIt(String fallback) throws IOException {
        int schema = proto3(
                "message Play { string user = 1; string time = 2; string region = 3; absent.Home home = 4; string device = 5; }");
        EventLayout layout = new EventLayout(
                List.of("region"),
                Map.of("region", List.of("region", fallback), "user", List.of("user", "device")),
                List.of(),
                TimeFormat.RFC_3339,
                false);
        ByteString play = FIRST_TYPE.concat(field(1, "u")).concat(field(2, "2026-01-01T00:00:00Z"));
        ByteString withHome = play.concat(field(4, field(1, "DE")));

        assertThat(read(schema, play.concat(field(3, "US")), layout)).isEqualTo("US");
        assertThat(read(schema, withHome.concat(field(3, "US")), layout)).isEqualTo("US");
        ByteString noUser = FIRST_TYPE.concat(field(3, "US")).concat(field(4, field(1, "DE")));
        assertThat(read(schema, noUser, layout)).contains("\"user\" is");
        assertThat(read(schema, noUser.concat(field(2, "2026-01-01T00:00:00Z")).concat(field(5, "d")), layout))
                .isEqualTo("US");
        assertThat(read(schema, play, "home.code")).contains("is missing");
        assertThatIOException()
                .isThrownBy(() -> read(schema, withHome, layout))
                .isInstanceOf(RegistryRecords.NoSchema.class);
    }

    @Test
    void aSchemaThatCannotBeReadCostsOnlyItsOwnRecords() {
        int schema = register("PROTOBUF", "edition = \"2023\"; message Other { string a = 1; }");

        assertThatIOException()
                .isThrownBy(() -> read(schema, FIRST_TYPE, "track"))
                .isInstanceOf(RegistryRecords.NoSchema.class)
                .withMessageContaining("cannot read the registry's PROTOBUF schema");
    }

    @Test
    void aSchemaArrivesWhileEveryThreadOfTheCommonPoolWaitsForIt() throws Exception {
        int schema = register("JSON", "{}");
        int threads = ForkJoinPool.getCommonPoolParallelism();
        AtomicInteger begun = new AtomicInteger();
        List<Future<String>> reads = new ArrayList<>();
        for (int thread = 0; thread < threads; thread++) {
            reads.add(ForkJoinPool.commonPool().submit(() -> {
                begun.incrementAndGet();
                Eventually.await("the other threads", () -> begun.get() == threads);
                return read(schema, ByteString.copyFromUtf8("{\"track\": \"t\"}"), "track");
            }));
        }
        Eventually.await("the reads", () -> reads.stream().allMatch(Future::isDone));

        assertThat(reads.getFirst().get()).isEqualTo("t");
    }

    /** The value at a path, or why there is none. */
    private String read(int schema, ByteString payload, String path) throws IOException {
        return read(schema, payload, EventLayout.ofFields(List.of(path), List.of(), Map.of()));
    }

    private String read(int schema, ByteString payload, EventLayout layout) throws IOException {
        byte[] record = ByteBuffer.allocate(5 + payload.size())
                .put((byte) 0)
                .putInt(schema)
                .put(payload.toByteArray())
                .array();
        ParsedEvent event = new JsonEventParser(layout).parse(records.toJson(record, layout));
        return event.problem() != null ? event.problem() : event.field(0).toString();
    }

    private int proto3(String messages) {
        return register("PROTOBUF", "syntax = \"proto3\"; " + messages);
    }

    private int base64(FileDescriptorProto file) {
        return register("PROTOBUF", Base64.getEncoder().encodeToString(file.toByteArray()));
    }

    private int avro(String fields) {
        return register("AVRO", "{\"type\": \"record\", \"name\": \"Play\", \"fields\": [" + fields + "]}");
    }

    private int register(String type, String schema) {
        schemas.add(Map.of("schemaType", type, "schema", schema));
        return schemas.size() - 1;
    }

    private static void reply(HttpExchange exchange, int status, byte[] body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private static ByteString field(int number, String text) {
        return field(number, ByteString.copyFromUtf8(text));
    }

    private static ByteString field(int number, ByteString value) {
        return UnknownFieldSet.newBuilder()
                .mergeLengthDelimitedField(number, value)
                .build()
                .toByteString();
    }

    private static ByteString number(int number, long value) {
        return UnknownFieldSet.newBuilder()
                .addField(
                        number,
                        UnknownFieldSet.Field.newBuilder().addVarint(value).build())
                .build()
                .toByteString();
    }

    private static ByteString hex(String digits) {
        return ByteString.copyFrom(HexFormat.of().parseHex(digits));
    }
}
