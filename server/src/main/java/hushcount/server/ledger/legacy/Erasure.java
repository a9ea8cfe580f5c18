package hushcount.server.ledger.legacy;

import hushcount.server.store.AtomicFile;
import hushcount.server.store.FileFormat;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Says that an older format's listeners were erased ahead of the log. Entries from before that time cannot be judged without them.
 *
 * @param firstKeptDay all of them belonged to earlier days
 * @param sinceMillis when those days passed the horizon. An entry of this time or later would have dropped them anyway.
 */
public record Erasure(int firstKeptDay, long sinceMillis) {
    private static final FileFormat FORMAT = new FileFormat("HCLE", 1);

    /** Empty if there is no such file. */
    public static Optional<Erasure> readFrom(Path file) throws IOException {
        return Files.exists(file)
                ? Optional.of(readFrom(new ByteReader(AtomicFile.read(file, FORMAT))))
                : Optional.empty();
    }

    static Erasure readFrom(ByteReader in) {
        return new Erasure(in.readInt(), in.readLong());
    }

    static Path fileIn(Path snapshot) {
        return snapshot.resolve("erased");
    }

    public void writeTo(Path file) throws IOException {
        AtomicFile.write(file, FORMAT, writeTo(new ByteWriter()).toByteArray());
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.writeInt(firstKeptDay).writeLong(sinceMillis);
    }

    /** Throws if applying that entry of the log would need the erased listeners. */
    public void requireApplicable(byte[] entry) throws IOException {
        if (OlderEntries.holdsEvents(entry) && OlderEntries.decode(entry).timeMillis() < sinceMillis) {
            throw new IOException(
                    "it has erased the listeners of an older version's day, and waits for its leader to do so too");
        }
    }
}
