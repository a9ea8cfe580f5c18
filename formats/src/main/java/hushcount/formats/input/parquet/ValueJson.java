package hushcount.formats.input.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hushcount.wire.EventRules;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import tools.jackson.core.JsonGenerator;

/** Writes Parquet's single values as JSON, so that an id or a time reads as it would in a file of text. */
final class ValueJson {
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long SECONDS_PER_DAY = Duration.ofDays(1).toSeconds();
    private static final long JULIAN_DAY_OF_1970 = 2_440_588;
    /** From these on, a float or a double may be a neighbouring integer that was rounded. */
    private static final double FIRST_INEXACT_FLOAT = 0x1p24;

    private static final double FIRST_INEXACT_DOUBLE = 0x1p53;

    private final JsonGenerator json;
    /** The old type of timestamp names no zone. Spark writes UTC, and Impala or pandas any local time. */
    private final boolean oldTimesAreUtc;

    /** Hive's times are local too, but it stores them as if they were in its own zone, converted to UTC. */
    private final ZoneRules hivesZone;

    ValueJson(JsonGenerator json, FileMetaData file) {
        this.json = json;
        String writer = file.getCreatedBy();
        String zone = file.getKeyValueMetaData().get("writer.time.zone");
        oldTimesAreUtc = zone == null && writer != null && writer.startsWith("parquet-mr version");
        hivesZone = (zone == null ? ZoneOffset.UTC : ZoneId.of(zone)).getRules();
    }

    static boolean isText(PrimitiveType type) {
        return type.getLogicalTypeAnnotation() instanceof StringLogicalTypeAnnotation;
    }

    /** For a map's keys. */
    PrimitiveConverter nameConverter() {
        return new PrimitiveConverter() {
            @Override
            public void addBinary(Binary key) {
                json.writeName(key.toStringUsingUTF8());
            }
        };
    }

    /** @param announce is run before each value */
    PrimitiveConverter converter(PrimitiveType type, Runnable announce) {
        LongConsumer integers = integerWriter(type);
        Consumer<Binary> binaries = binaryWriter(type);
        return new PrimitiveConverter() {
            @Override
            public void addBinary(Binary value) {
                announce.run();
                binaries.accept(value);
            }

            @Override
            public void addLong(long value) {
                announce.run();
                integers.accept(value);
            }

            @Override
            public void addInt(int value) {
                addLong(value);
            }

            @Override
            public void addBoolean(boolean value) {
                announce.run();
                json.writeBoolean(value);
            }

            @Override
            public void addDouble(double value) {
                announce.run();
                writeReal(value, FIRST_INEXACT_DOUBLE);
            }

            @Override
            public void addFloat(float value) {
                announce.run();
                writeReal(value, FIRST_INEXACT_FLOAT);
            }
        };
    }

    private LongConsumer integerWriter(PrimitiveType type) {
        return switch (type.getLogicalTypeAnnotation()) {
            case TimestampLogicalTypeAnnotation timestamp -> {
                long perSecond = switch (timestamp.getUnit()) {
                    case MILLIS -> 1000;
                    case MICROS -> 1_000_000;
                    case NANOS -> NANOS_PER_SECOND;
                };
                Times times = new Times(timestamp.isAdjustedToUTC());
                yield ticks -> times.write(
                        Math.floorDiv(ticks, perSecond),
                        Math.floorMod(ticks, perSecond) * (NANOS_PER_SECOND / perSecond));
            }
            case DateLogicalTypeAnnotation _ ->
                day -> json.writeString(LocalDate.ofEpochDay(day).toString());
            case DecimalLogicalTypeAnnotation decimal ->
                digits -> writeDecimal(BigDecimal.valueOf(digits, decimal.getScale()));
            case IntLogicalTypeAnnotation integer
            when !integer.isSigned() ->
                bits -> json.writeNumber(
                        Long.toUnsignedString(integer.getBitWidth() == Long.SIZE ? bits : bits & 0xFFFF_FFFFL));
            case null, default -> json::writeNumber;
        };
    }

    private Consumer<Binary> binaryWriter(PrimitiveType type) {
        if (type.getPrimitiveTypeName() == PrimitiveTypeName.INT96) {
            Times times = new Times(oldTimesAreUtc);
            return value -> {
                ByteBuffer parts = value.toByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
                long nanos = parts.getLong();
                long seconds = (parts.getInt() - JULIAN_DAY_OF_1970) * SECONDS_PER_DAY
                        + Math.floorDiv(nanos, NANOS_PER_SECOND);
                times.write(
                        seconds
                                + hivesZone
                                        .getOffset(Instant.ofEpochSecond(seconds))
                                        .getTotalSeconds(),
                        Math.floorMod(nanos, NANOS_PER_SECOND));
            };
        }
        return switch (type.getLogicalTypeAnnotation()) {
            case DecimalLogicalTypeAnnotation decimal ->
                digits -> writeDecimal(new BigDecimal(new BigInteger(digits.getBytesUnsafe()), decimal.getScale()));
            case UUIDLogicalTypeAnnotation _ ->
                value -> {
                    ByteBuffer halves = value.toByteBuffer().order(ByteOrder.BIG_ENDIAN);
                    json.writeString(new UUID(halves.getLong(), halves.getLong()).toString());
                };
            case Float16LogicalTypeAnnotation _ -> this::writeBytes;
            case null ->
                type.getPrimitiveTypeName() == PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY
                        ? this::writeUntyped
                        : this::writeText;
            default -> this::writeText;
        };
    }

    /** polars writes an integer of 128 bits so, and a small one's bytes happen to be UTF-8. */
    private void writeUntyped(Binary value) {
        for (byte each : value.getBytesUnsafe()) {
            if (Character.isISOControl(each)) {
                writeBytes(value);
                return;
            }
        }
        writeText(value);
    }

    private void writeText(Binary value) {
        byte[] bytes = value.getBytesUnsafe();
        if (EventRules.isWellFormed(bytes, 0, bytes.length)) {
            json.writeUTF8String(bytes, 0, bytes.length);
        } else {
            writeBytes(value);
        }
    }

    /** Bytes that are no text become an object, which spoils its row only if that column is read. */
    private void writeBytes(Binary value) {
        json.writeStartObject()
                .writeBinaryProperty("base64", value.getBytesUnsafe())
                .writeEndObject();
    }

    /** pandas stores a column of integers as doubles once it has a gap, and the gap may be NaN. Unlike text, 77.0 is then surely 77. */
    private void writeReal(double value, double firstInexact) {
        if (!Double.isFinite(value)) {
            json.writeNull();
        } else if (value == Math.rint(value) && Math.abs(value) < firstInexact) {
            json.writeNumber((long) value);
        } else {
            json.writeNumber(value);
        }
    }

    private void writeDecimal(BigDecimal value) {
        json.writeNumber(value.stripTrailingZeros().toPlainString());
    }

    /** Writes one column's times as RFC 3339, without the Z if they are local. The JDK's formatter would take most of a row's time. */
    private final class Times {
        private static final int MOST_BYTES_AFTER_DATE = "T00:00:00.000000000Z".length();

        private final boolean isUtc;
        private long day = Long.MIN_VALUE;
        private byte[] text = {};
        private int length;

        Times(boolean isUtc) {
            this.isUtc = isUtc;
        }

        void write(long seconds, long nanos) {
            if (Math.floorDiv(seconds, SECONDS_PER_DAY) != day) {
                day = Math.floorDiv(seconds, SECONDS_PER_DAY);
                byte[] date = LocalDate.ofEpochDay(day).toString().getBytes(US_ASCII);
                text = Arrays.copyOf(date, date.length + MOST_BYTES_AFTER_DATE);
            }
            length = text.length - MOST_BYTES_AFTER_DATE;
            long ofDay = Math.floorMod(seconds, SECONDS_PER_DAY);
            append('T', ofDay / 3600, 2);
            append(':', ofDay / 60 % 60, 2);
            append(':', ofDay % 60, 2);
            if (nanos % NANOS_PER_MILLI == 0) {
                append('.', nanos / NANOS_PER_MILLI, 3);
            } else {
                append('.', nanos, 9);
            }
            if (isUtc) {
                text[length++] = 'Z';
            }
            json.writeRawUTF8String(text, 0, length);
        }

        private void append(char before, long number, int digits) {
            text[length] = (byte) before;
            long rest = number;
            for (int at = length + digits; at > length; at--, rest /= 10) {
                text[at] = (byte) ('0' + rest % 10);
            }
            length += 1 + digits;
        }
    }
}
