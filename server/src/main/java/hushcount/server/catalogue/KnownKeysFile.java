package hushcount.server.catalogue;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** A day's known keys. After the version, each has the hash that gives its shard, its threshold, its length and its bytes. */
public final class KnownKeysFile {
    private static final int VERSION = 1;
    private static final int THRESHOLD = Long.BYTES;
    private static final int LENGTH = THRESHOLD + Float.BYTES;
    private static final int HEAD_BYTES = LENGTH + Character.BYTES;

    /** Every node copies the file. Keys of a usual length never reach this. */
    private static final int MOST_BYTES = 512 << 20;

    private KnownKeysFile() {}

    /** The keys stay in the file, and the list reads one whenever it is asked for it. */
    public static List<KnownKey> read(CheckedFile file, LongPredicate hashes) {
        CheckedFile.Reader in = file.reader();
        if (in.at(0, Integer.BYTES).getInt() != VERSION) {
            throw new IllegalStateException("the day's known keys need a later hushcount");
        }
        LongStream.Builder wanted = LongStream.builder();
        for (long at = Integer.BYTES; at < file.size(); ) {
            ByteBuffer head = in.at(at, HEAD_BYTES);
            if (hashes.test(head.getLong(0))) {
                wanted.add(at);
            }
            at += HEAD_BYTES + head.getChar(LENGTH);
        }
        long[] offsets = wanted.build().toArray();
        return new AbstractList<>() {
            @Override
            public KnownKey get(int position) {
                ByteBuffer head = in.at(offsets[position], HEAD_BYTES);
                return new KnownKey(
                        in.bytes(offsets[position] + HEAD_BYTES, head.getChar(LENGTH)), head.getFloat(THRESHOLD));
            }

            @Override
            public int size() {
                return offsets.length;
            }
        };
    }

    /** Writes a new file. */
    public static final class Writer implements Closeable {
        private final DataOutputStream out;
        private boolean empty = true;

        public Writer(Path file) throws IOException {
            out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 16));
            out.writeInt(VERSION);
        }

        /** A key that the file has no room for is left out, and so is listed only as any other. */
        public void add(long hash, byte[] key, double deviations) {
            if (out.size() + HEAD_BYTES + key.length > MOST_BYTES) {
                return;
            }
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
