package hushcount.cli.kafka.registry;

import hushcount.cli.api.Failure;
import hushcount.formats.input.EventLayout;
import hushcount.formats.input.RecordParser;
import hushcount.formats.input.Wanted;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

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

        private final int[] sources;

        NoType(String field, Wanted inside) {
            super("the registry lacks the type of its field " + field);
            sources = inside.sources().toArray();
        }
    }

    public RegistryRecords(SchemaRegistry registry) {
        this.registry = registry;
    }

    /** A field of a type that the registry lacks costs only the records that need it. */
    public byte[] toJson(byte[] record, EventLayout layout) throws IOException {
        return toJson(record, layout, layout.paths(), new BitSet());
    }

    private byte[] toJson(byte[] record, EventLayout layout, Wanted wanted, BitSet unread) throws IOException {
        try {
            return toJson(record, wanted);
        } catch (NoType e) {
            IntStream.of(e.sources).forEach(unread::set);
            byte[] json = toJson(record, layout, layout.pathsWithout(unread), unread);
            if (RecordParser.JSON.parse(json, layout).dependsOn(unread)) {
                throw e;
            }
            return json;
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
