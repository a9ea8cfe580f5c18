package hushcount.bench.connector;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.util.Timestamps;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;

/** The same nested record in each format. */
enum Encoding {
    JSON(1, "{}"),
    AVRO(2, """
            {"type": "record", "name": "Play", "fields": [
              {"name": "id", "type": "string"},
              {"name": "kind", "type": {"type": "enum", "name": "Kind", "symbols": ["PLAY", "BROWSE"]}},
              {"name": "who", "type": {"type": "record", "name": "Who", "fields": [
                {"name": "account", "type": ["null", "string"]}, {"name": "device", "type": "string"}]}},
              {"name": "item", "type": {"type": "record", "name": "Item", "fields": [
                {"name": "track", "type": "string"}, {"name": "played_ms", "type": "int"}]}},
              {"name": "context", "type": {"type": "record", "name": "Context", "fields": [
                {"name": "country", "type": "string"}, {"name": "app", "type": "string"}]}},
              {"name": "at", "type": {"type": "long", "logicalType": "timestamp-millis"}}]}"""),
    PROTOBUF(3, """
            syntax = "proto3";
            import "google/protobuf/timestamp.proto";
            message Play {
              enum Kind { PLAY = 0; BROWSE = 1; }
              message Who { string account = 1; string device = 2; }
              message Item { string track = 1; int32 played_ms = 2; }
              message Context { string country = 1; string app = 2; }
              string id = 1; Kind kind = 2; Who who = 3; Item item = 4; Context context = 5; google.protobuf.Timestamp at = 6;
            }""");

    final int schemaId;
    final String schema;

    private interface Fields {
        void writeTo(CodedOutputStream out) throws IOException;
    }

    Encoding(int schemaId, String schema) {
        this.schemaId = schemaId;
        this.schema = schema;
    }

    byte[] encode(Play play) throws IOException {
        if (this == JSON) {
            return json(play).getBytes(UTF_8);
        }
        ByteArrayOutputStream record = new ByteArrayOutputStream();
        record.write(0);
        new DataOutputStream(record).writeInt(schemaId);
        if (this == AVRO) {
            writeAvro(play, record);
        } else {
            record.write(0); // the file's first type
            protobuf(play).writeTo(record);
        }
        return record.toByteArray();
    }

    private static String json(Play play) {
        return "{\"id\":\"" + play.id() + "\",\"kind\":\"" + (play.isPlay() ? "PLAY" : "BROWSE")
                + "\",\"who\":{\"account\":" + (play.account().isEmpty() ? "null" : '"' + play.account() + '"')
                + ",\"device\":\"" + play.device()
                + "\"},\"item\":{\"track\":\"" + play.track() + "\",\"played_ms\":" + play.playedMillis()
                + "},\"context\":{\"country\":\"" + play.country() + "\",\"app\":\"" + Play.APP
                + "\"},\"at\":" + play.at().toEpochMilli() + "}";
    }

    private static void writeAvro(Play play, OutputStream record) throws IOException {
        Encoder out = EncoderFactory.get().directBinaryEncoder(record, null);
        out.writeString(play.id());
        out.writeEnum(play.isPlay() ? 0 : 1);
        out.writeIndex(play.account().isEmpty() ? 0 : 1);
        if (!play.account().isEmpty()) {
            out.writeString(play.account());
        }
        out.writeString(play.device());
        out.writeString(play.track());
        out.writeInt(play.playedMillis());
        out.writeString(play.country());
        out.writeString(Play.APP);
        out.writeLong(play.at().toEpochMilli());
    }

    private static ByteString protobuf(Play play) throws IOException {
        return message(out -> {
            out.writeString(1, play.id());
            if (!play.isPlay()) {
                out.writeEnum(2, 1);
            }
            out.writeBytes(3, twoTexts(play.account(), play.device()));
            out.writeBytes(4, message(item -> {
                item.writeString(1, play.track());
                item.writeInt32(2, play.playedMillis());
            }));
            out.writeBytes(5, twoTexts(play.country(), Play.APP));
            out.writeMessage(6, Timestamps.fromMillis(play.at().toEpochMilli()));
        });
    }

    private static ByteString twoTexts(String first, String second) throws IOException {
        return message(out -> {
            if (!first.isEmpty()) {
                out.writeString(1, first);
            }
            out.writeString(2, second);
        });
    }

    private static ByteString message(Fields fields) throws IOException {
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream out = CodedOutputStream.newInstance(bytes, 0);
        fields.writeTo(out);
        out.flush();
        return bytes.toByteString();
    }
}
