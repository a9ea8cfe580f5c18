package hushcount.cli.kafka.registry;

import static java.time.ZoneOffset.UTC;

import hushcount.formats.input.JsonEventParser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import org.apache.avro.LogicalType;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.util.Utf8;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Avro's own JSON wraps each union's value in its type's name, and leaves times as numbers of unknown units. */
final class AvroTranscoder implements Transcoder {
    private static final JsonFactory JSON = new JsonFactory();

    private final Schema root;

    /** Each schema comes after those that it refers to. */
    AvroTranscoder(List<String> schemas) {
        Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
        root = schemas.stream().map(parser::parse).toList().getLast();
    }

    @Override
    public byte[] toJson(byte[] record, int from) throws IOException {
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(record, from, record.length - from, null);
        ByteArrayOutputStream json = new ByteArrayOutputStream(4 * record.length);
        try (JsonGenerator out = JSON.createGenerator(ObjectWriteContext.empty(), json)) {
            copy(root, in, out, 0);
        }
        if (!in.isEnd()) {
            throw new IOException("more follows its last field");
        }
        return json.toByteArray();
    }

    private static void copy(Schema schema, BinaryDecoder in, JsonGenerator out, int depth) throws IOException {
        if (depth > JsonEventParser.MOST_DEPTH) {
            throw new IOException("it is nested more than " + JsonEventParser.MOST_DEPTH + " deep");
        }
        switch (schema.getType()) {
            case RECORD -> {
                out.writeStartObject();
                for (Schema.Field field : schema.getFields()) {
                    out.writeName(field.name());
                    copy(field.schema(), in, out, depth + 1);
                }
                out.writeEndObject();
            }
            case ARRAY -> {
                out.writeStartArray();
                for (long left = in.readArrayStart(); left > 0; left = left > 1 ? left - 1 : in.arrayNext()) {
                    copy(schema.getElementType(), in, out, depth + 1);
                }
                out.writeEndArray();
            }
            case MAP -> {
                out.writeStartObject();
                for (long left = in.readMapStart(); left > 0; left = left > 1 ? left - 1 : in.mapNext()) {
                    out.writeName(in.readString());
                    copy(schema.getValueType(), in, out, depth + 1);
                }
                out.writeEndObject();
            }
            case UNION -> copy(schema.getTypes().get(in.readIndex()), in, out, depth);
            case ENUM -> out.writeString(schema.getEnumSymbols().get(in.readEnum()));
            case STRING -> {
                // As bytes, so that the parser refuses broken UTF-8, which decoding would quietly replace.
                Utf8 text = in.readString(null);
                out.writeUTF8String(text.getBytes(), 0, text.getByteLength());
            }
            case BYTES -> {
                ByteBuffer bytes = in.readBytes(null);
                out.writeBinary(bytes.array(), bytes.arrayOffset(), bytes.limit());
            }
            case FIXED -> copyFixed(schema, in, out);
            case LONG -> writeLong(logicalType(schema), in.readLong(), out);
            case INT -> out.writeNumber(in.readInt());
            case FLOAT -> out.writeNumber(in.readFloat());
            case DOUBLE -> out.writeNumber(in.readDouble());
            case BOOLEAN -> out.writeBoolean(in.readBoolean());
            case NULL -> out.writeNull();
        }
    }

    private static void copyFixed(Schema schema, BinaryDecoder in, JsonGenerator out) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(schema.getFixedSize());
        in.readFixed(bytes.array());
        if (logicalType(schema).equals("uuid")) {
            out.writeString(new UUID(bytes.getLong(), bytes.getLong()).toString());
        } else {
            out.writeBinary(bytes.array());
        }
    }

    private static void writeLong(String type, long value, JsonGenerator out) {
        if (!type.contains("timestamp-")) {
            out.writeNumber(value);
            return;
        }
        Instant time = Instant.EPOCH.plus(
                value,
                type.endsWith("millis")
                        ? ChronoUnit.MILLIS
                        : type.endsWith("micros") ? ChronoUnit.MICROS : ChronoUnit.NANOS);
        out.writeString(
                type.startsWith("local-")
                        ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(LocalDateTime.ofInstant(time, UTC))
                        : time.toString());
    }

    private static String logicalType(Schema schema) {
        LogicalType type = schema.getLogicalType();
        return type == null ? "" : type.getName();
    }
}
