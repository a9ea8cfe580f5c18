package hushcount.server.ledger.legacy;

import hushcount.server.ledger.protocol.JudgedEntry;
import hushcount.server.ledger.state.Entry;
import hushcount.wire.ByteWriter;
import java.util.Arrays;

/**
 * The log's entries that hold events, which every copy judges. Older programs logged a plain {@link Entry}. This one logs <i>finishing</i>
 * entries, which begin no new day in the older tables.
 */
public final class OlderEntries {
    private static final int FINISHING = 4;

    private OlderEntries() {}

    public static byte[] encodeFinishing(Entry entry) {
        return new ByteWriter().writeByte(FINISHING).writeRaw(entry.encode()).toByteArray();
    }

    static boolean holdsEvents(byte[] entry) {
        return !JudgedEntry.isOne(entry) && !ErasedEntry.isOne(entry);
    }

    static boolean isFinishing(byte[] entry) {
        return entry[0] == FINISHING;
    }

    static Entry decode(byte[] entry) {
        return Entry.decode(isFinishing(entry) ? Arrays.copyOfRange(entry, 1, entry.length) : entry);
    }
}
