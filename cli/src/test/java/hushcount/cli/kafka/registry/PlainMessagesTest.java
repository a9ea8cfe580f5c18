package hushcount.cli.kafka.registry;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import com.google.protobuf.TimestampProto;
import hushcount.formats.Json;
import hushcount.formats.input.EventLayout;
import hushcount.formats.input.Wanted;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class PlainMessagesTest {
    private static final int SEEDS = 20_000;
    private static final String SCHEMA = """
            syntax = "proto3";
            import "google/protobuf/timestamp.proto";
            message Play {
              enum Kind { PLAY = 0; SKIP = 1; }
              message Who { oneof name { string account = 1; uint64 device = 2; } optional int32 age = 3; uint32 plan = 4; }
              string id = 1; Who who = 2; Kind kind = 3; bool live = 4; int64 track = 5;
              google.protobuf.Timestamp at = 6; repeated string tags = 7; double gain = 8;
            }""";
    private static final List<String> PATHS =
            List.of("id", "who.account", "who.device", "who.age", "who.plan", "kind", "live", "track", "at");

    @Test
    void aDamagedMessageIsLeftToTheLibraryOrReadAsTheLibraryReadsIt() throws Exception {
        Descriptor type = playType();
        DynamicMessage.Builder play = DynamicMessage.newBuilder(type);
        TextFormat.merge("""
                id: "e-é1" who { account: "u1" age: -3 plan: 4000000000 } kind: SKIP live: true track: 77
                at { seconds: 1772773207 nanos: 120000000 } tags: "a" gain: 0.5""", play);
        Wanted wanted = wanted(PATHS);
        PlainMessages messages = PlainMessages.of(type, wanted).orElseThrow();
        int read = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            byte[] message = damage(play.build().toByteArray(), new Random(seed));
            Optional<byte[]> json = messages.toJson(message, 0);
            if (json.isPresent()) {
                read++;
                assertThat(valuesOf(json.get()))
                        .as("seed %d", seed)
                        .isEqualTo(valuesOf(
                                ProtobufTranscoder.print(List.of(type), ByteString.copyFrom(message), wanted)));
            }
        }
        assertThat(read).isBetween(SEEDS / 10, SEEDS * 9 / 10);
    }

    @Test
    void listsAndFractionsAreLeftToTheLibrary() throws Exception {
        assertThat(PlainMessages.of(playType(), wanted(List.of("tags.0")))).isEmpty();
        assertThat(PlainMessages.of(playType(), wanted(List.of("gain")))).isEmpty();
    }

    @Test
    void aTimeIsSpelledAsTheJdkSpellsIt() {
        for (String time : List.of(
                "2026-03-06T05:00:00Z",
                "2026-03-06T05:00:07Z",
                "1969-12-31T23:59:00.000000120Z",
                "+12026-03-06T05:00:00.120Z")) {
            assertThat(RecordJson.spell(Instant.parse(time))).isEqualTo(time);
        }
    }

    private static Descriptor playType() throws Exception {
        return ProtoFiles.parse("play.proto", SCHEMA, List.of(TimestampProto.getDescriptor()))
                .getMessageTypes()
                .getFirst();
    }

    private static Wanted wanted(List<String> paths) {
        return EventLayout.ofFields(paths, List.of(), Map.of()).paths();
    }

    private static byte[] damage(byte[] message, Random random) {
        for (int edits = random.nextInt(3); edits > 0; edits--) {
            // Tags and lengths are small numbers.
            message[random.nextInt(message.length)] = (byte) random.nextInt(random.nextBoolean() ? 64 : 256);
        }
        return random.nextInt(5) == 0 ? Arrays.copyOf(message, random.nextInt(message.length)) : message;
    }

    private static List<JsonNode> valuesOf(byte[] json) {
        JsonNode tree = Json.MAPPER.readTree(json);
        return PATHS.stream().map(path -> tree.at("/" + path.replace('.', '/'))).toList();
    }
}
