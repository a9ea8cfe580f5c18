package hushcount.server.catalogue;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** A day's known keys. After the version, each has the hash that gives its shard, its threshold, its length and its bytes. */
public final class KnownKeysFile {
    private static final int VERSION = 1;

    private KnownKeysFile() {}

    public static List<KnownKey> read(MemorySegment content, LongPredicate hashes) {
        ByteBuffer in = content.asByteBuffer();
        if (in.getInt() != VERSION) {
            throw new IllegalStateException("the day's known keys need a later hushcount");
        }
        List<KnownKey> keys = new ArrayList<>();
        while (in.hasRemaining()) {
            boolean wanted = hashes.test(in.getLong());
            float deviations = in.getFloat();
            int length = in.getChar();
            if (wanted) {
                keys.add(new KnownKey(new byte[length], deviations));
                in.get(in.position(), keys.getLast().bytes());
            }
            in.position(in.position() + length);
        }
        return keys;
    }

    /** Writes a new file. */
    public static final class Writer implements Closeable {
        private final DataOutputStream out;
        private boolean empty = true;

        public Writer(Path file) throws IOException {
            out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 16));
            out.writeInt(VERSION);
        }

        public void add(long hash, byte[] key, double deviations) {
            try {
                out.writeLong(hash);
                out.writeFloat((float) deviations);
                out.writeChar(key.length);
                out.write(key);
                empty = false;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        public boolean isEmpty() {
            return empty;
        }

        @Override
        public void close() throws IOException {
            out.close();
        }
    }
}
