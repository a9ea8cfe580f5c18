package hushcount.server.ledger.legacy;

import hushcount.server.ledger.protocol.Rows;
import hushcount.server.ledger.state.Entry;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * Stands in the log for an entry that held events. It leads to the same chunks, and names no listener.
 *
 * <pre>
 * entry: version (1 byte), erasure, hands over (1), the entry without its events (length, bytes), rows (deflated)
 * </pre>
 *
 * With rollups an event has several rows, which repeat its values. Deflating them keeps the entry near the size of the one it replaces.
 *
 * @param handsOver whether the older ledger stopped judging after it, which depends on the tables
 * @param shell its batches are empty, but keep their try numbers
 */
record ErasedEntry(Erasure erasure, boolean handsOver, Entry shell, Rows rows) {
    private static final int VERSION = 5;

    static ErasedEntry inPlaceOf(Entry entry, Erasure erasure, boolean handsOver, Rows rows) {
        List<EventBatch> emptied = entry.batches().stream()
                .map(batch -> new EventBatch.Writer(List.of()).finish(batch.stamp()))
                .toList();
        Entry shell = new Entry(entry.rules(), entry.timeMillis(), entry.splitChild(), emptied, entry.tag());
        return new ErasedEntry(erasure, handsOver, shell, rows);
    }

    static ErasedEntry withoutEffect(Erasure erasure) {
        return new ErasedEntry(erasure, false, new Entry(List.of(), 0, 0, List.of()), new Rows.Writer().view());
    }

    static boolean isOne(byte[] bytes) {
        return bytes[0] == VERSION;
    }

    static ErasedEntry decode(byte[] bytes) throws IOException {
        ByteReader in = new ByteReader(bytes);
        in.expectVersion(VERSION, "an erased ledger entry");
        Erasure erasure = Erasure.readFrom(in);
        boolean handsOver = in.readBoolean();
        Entry shell = Entry.decode(in.readBytes());
        try (var inflated = new InflaterInputStream(new ByteArrayInputStream(in.readBytes()))) {
            byte[] rows = inflated.readAllBytes();
            return new ErasedEntry(erasure, handsOver, shell, new Rows(rows, 0, rows.length));
        }
    }

    byte[] encode() throws IOException {
        ByteWriter out = erasure.writeTo(new ByteWriter().writeByte(VERSION));
        out.writeBoolean(handsOver).writeBytes(shell.encode());
        try (var deflated =
                new DeflaterInputStream(new ByteArrayInputStream(rows.bytes(), rows.offset(), rows.length()))) {
            return out.writeBytes(deflated.readAllBytes()).toByteArray();
        }
    }
}
