package hushcount.cli.kafka.registry;

import hushcount.cli.api.Failure;
import hushcount.formats.input.EventLayout;
import hushcount.formats.input.RecordParser;
import hushcount.formats.input.Wanted;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Turns records that start with a zero byte and their schema's id into JSON. For any thread. */
public final class RegistryRecords {
    private static final int PREFIX_BYTES = 1 + Integer.BYTES;

    private final SchemaRegistry registry;
    private final Map<Integer, Transcoder> transcoders = new ConcurrentHashMap<>();

    /** There is no schema to read the record by. The record may well be sound. */
    public static sealed class NoSchema extends IOException {
        private static final long serialVersionUID = 1;

        NoSchema(String reason) {
            super(reason);
        }
    }

    /** The schema is there, but not the import that declares a field's type. */
    static final class NoType extends NoSchema {
        private static final long serialVersionUID = 1;

        NoType(String field) {
            super("the registry lacks the type of its field " + field);
        }
    }

    public RegistryRecords(SchemaRegistry registry) {
        this.registry = registry;
    }

    /** A fallback of a type that the registry lacks costs no record that can do without fallbacks. */
    public byte[] toJson(byte[] record, EventLayout layout) throws IOException {
        try {
            return toJson(record, layout.paths());
        } catch (NoType e) {
            byte[] json = toJson(record, layout.pathsWithoutFallbacks());
            if (RecordParser.JSON.parse(json, layout).needsNoFallback()) {
                return json;
            }
            throw e;
        }
    }

    /** A record without the prefix comes back as it is, since a topic may still hold plain JSON from before. */
    public byte[] toJson(byte[] record, Wanted wanted) throws IOException {
        if (record.length < PREFIX_BYTES || record[0] != 0) {
            return record;
        }
        int id = ByteBuffer.wrap(record).getInt(1);
        Transcoder transcoder = id < 0
                ? null
                : transcoders.computeIfAbsent(id, _ -> registry.transcoder(id).orElse(null));
        if (transcoder == null) {
            throw new NoSchema("the registry has no schema " + id);
        }
        try {
            return transcoder.toJson(record, PREFIX_BYTES, wanted);
        } catch (NoSchema e) {
            throw e;
        } catch (EOFException e) {
            throw new IOException("the record does not fit schema " + id + ": it ends too soon", e);
        } catch (IndexOutOfBoundsException e) {
            throw new IOException("the record does not fit schema " + id + ": it names a choice that is not there", e);
        } catch (IOException | RuntimeException e) {
            // The libraries meet bad bytes with many kinds of exception.
            throw new IOException("the record does not fit schema " + id + ": " + Failure.describe(e), e);
        }
    }
}
