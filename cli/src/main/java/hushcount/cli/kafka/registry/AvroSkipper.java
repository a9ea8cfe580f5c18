package hushcount.cli.kafka.registry;

import java.io.IOException;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;

/** Passes over a value. Avro's own skipping has no limit on depth, and counts through billions of empty items. */
final class AvroSkipper {
    private static final int MOST_DEPTH = 1000;

    private AvroSkipper() {}

    /** Tells whether values of this schema take any bytes. */
    static boolean skip(Schema schema, BinaryDecoder in) throws IOException {
        return skip(schema, in, 0);
    }

    private static boolean skip(Schema schema, BinaryDecoder in, int depth) throws IOException {
        if (depth > MOST_DEPTH) {
            throw new IOException("it is nested more than " + MOST_DEPTH + " deep");
        }
        int before = in.inputStream().available();
        switch (schema.getType()) {
            case RECORD -> {
                for (Schema.Field field : schema.getFields()) {
                    skip(field.schema(), in, depth + 1);
                }
            }
            case ARRAY -> {
                for (long left = in.skipArray(); left > 0; ) {
                    left = skip(schema.getElementType(), in, depth + 1) && left > 1 ? left - 1 : in.skipArray();
                }
            }
            case MAP -> {
                for (long left = in.skipMap(); left > 0; left = left > 1 ? left - 1 : in.skipMap()) {
                    in.skipString();
                    skip(schema.getValueType(), in, depth + 1);
                }
            }
            case UNION -> skip(schema.getTypes().get(in.readIndex()), in, depth);
            case STRING, BYTES -> in.skipBytes();
            case FIXED -> in.skipFixed(schema.getFixedSize());
            case ENUM, INT, LONG -> in.readLong();
            case FLOAT -> in.readFloat();
            case DOUBLE -> in.readDouble();
            case BOOLEAN -> in.readBoolean();
            case NULL -> in.readNull();
        }
        return in.inputStream().available() < before;
    }
}
