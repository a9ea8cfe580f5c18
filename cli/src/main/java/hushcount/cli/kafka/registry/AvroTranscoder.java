package hushcount.cli.kafka.registry;

import static java.time.ZoneOffset.UTC;

import hushcount.formats.input.Wanted;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.avro.Conversions;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.util.Utf8;
import tools.jackson.core.JsonGenerator;

/** Avro's own JSON wraps each union's value in its type's name, and leaves times as numbers of unknown units. */
final class AvroTranscoder implements Transcoder {

    private static final int MOST_DECIMAL_BITS = 4096;

    private final Schema root;

    /** Each schema comes after those that it refers to. */
    AvroTranscoder(List<String> schemas) {
        Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
        root = schemas.stream().map(parser::parse).toList().getLast();
    }

    @Override
    public byte[] toJson(byte[] record, int from, Wanted wanted) throws IOException {
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(record, from, record.length - from, null);
        byte[] json = RecordJson.of(out -> copy(root, wanted, in, out));
        if (!in.isEnd()) {
            throw new IOException("more follows its last field");
        }
        return json;
    }

    private void copy(Schema schema, Wanted wanted, BinaryDecoder in, JsonGenerator out) throws IOException {
        if (wanted.isNothing()) {
            AvroSkipper.skip(schema, in);
            out.writeNull();
            return;
        }
        switch (schema.getType()) {
            case RECORD -> {
                out.writeStartObject();
                for (Schema.Field field : schema.getFields()) {
                    Wanted inside = wanted.named(field.name());
                    // A message about a missing field lists the outermost names.
                    if (inside.isNothing() && !isRoot(schema)) {
                        AvroSkipper.skip(field.schema(), in);
                    } else {
                        out.writeName(field.name());
                        copy(field.schema(), inside, in, out);
                    }
                }
                out.writeEndObject();
            }
            case ARRAY -> copyArray(schema.getElementType(), wanted, in, out);
            case MAP -> copyMap(schema.getValueType(), wanted, in, out);
            case UNION -> copy(schema.getTypes().get(in.readIndex()), wanted, in, out);
            case ENUM -> out.writeString(schema.getEnumSymbols().get(in.readEnum()));
            case STRING -> {
                // As bytes, so that the parser refuses broken UTF-8, which decoding would quietly replace.
                Utf8 text = in.readString(null);
                out.writeUTF8String(text.getBytes(), 0, text.getByteLength());
            }
            case BYTES -> writeBytes(schema, in.readBytes(null), out);
            case FIXED -> {
                byte[] bytes = new byte[schema.getFixedSize()];
                in.readFixed(bytes);
                writeBytes(schema, ByteBuffer.wrap(bytes), out);
            }
            case LONG -> writeLong(logicalType(schema), in.readLong(), out);
            case INT -> out.writeNumber(in.readInt());
            case FLOAT -> out.writeNumber(in.readFloat());
            case DOUBLE -> out.writeNumber(in.readDouble());
            case BOOLEAN -> out.writeBoolean(in.readBoolean());
            case NULL -> out.writeNull();
        }
    }

    @SuppressWarnings("ReferenceEquality") // Schemas compare field by field.
    private boolean isRoot(Schema schema) {
        return schema == root;
    }

    /** As an object of the wanted indexes, which the options reach in the same way. */
    private void copyArray(Schema items, Wanted wanted, BinaryDecoder in, JsonGenerator out) throws IOException {
        out.writeStartObject();
        long index = 0;
        for (long count = in.readArrayStart(); count > 0; count = in.arrayNext()) {
            for (long end = index + count; index < end; index++) {
                if (!wanted.at(index).isNothing()) {
                    out.writeName(Long.toString(index));
                    copy(items, wanted.at(index), in, out);
                } else if (!AvroSkipper.skip(items, in)) {
                    index = end - 1;
                }
            }
        }
        out.writeEndObject();
    }

    private void copyMap(Schema values, Wanted wanted, BinaryDecoder in, JsonGenerator out) throws IOException {
        out.writeStartObject();
        for (long left = in.readMapStart(); left > 0; left = left > 1 ? left - 1 : in.mapNext()) {
            String key = in.readString();
            if (wanted.named(key).isNothing()) {
                AvroSkipper.skip(values, in);
            } else {
                out.writeName(key);
                copy(values, wanted.named(key), in, out);
            }
        }
        out.writeEndObject();
    }

    private static void writeBytes(Schema schema, ByteBuffer bytes, JsonGenerator out) throws IOException {
        switch (logicalType(schema)) {
            case "uuid" -> out.writeString(new UUID(bytes.getLong(), bytes.getLong()).toString());
            case "decimal" -> {
                int scale = schema.getObjectProp("scale") instanceof Number given ? given.intValue() : 0;
                writeDecimal(
                        new BigDecimal(new BigInteger(bytes.array(), bytes.arrayOffset(), bytes.limit()), scale), out);
            }
            case "big-decimal" ->
                writeDecimal(new Conversions.BigDecimalConversion().fromBytes(bytes, schema, null), out);
            default -> out.writeBinary(bytes.array(), bytes.arrayOffset(), bytes.limit());
        }
    }

    /** A whole number is its digits, whatever its column's scale. */
    private static void writeDecimal(BigDecimal number, JsonGenerator out) throws IOException {
        if (number.unscaledValue().bitLength() > MOST_DECIMAL_BITS
                || Math.abs((long) number.scale()) > MOST_DECIMAL_BITS) {
            throw new IOException("a decimal has too many digits");
        }
        out.writeNumber(number.stripTrailingZeros().toPlainString());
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
                        : RecordJson.spell(time));
    }

    private static String logicalType(Schema schema) {
        // Avro itself would ignore a decimal whose precision is missing, and leave its bytes.
        return Objects.requireNonNullElse(schema.getProp("logicalType"), "");
    }
}
