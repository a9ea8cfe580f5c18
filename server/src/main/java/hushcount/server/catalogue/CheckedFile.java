package hushcount.server.catalogue;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import hushcount.server.identity.Sha256;
import hushcount.server.store.FileIdentity;
import hushcount.server.store.RawMemory;
import hushcount.wire.Crc;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Objects;

/**
 * A file that is read in place, and may rot while it is. The pass that finds its SHA-256 also notes a checksum for each block, and
 * every later read is of a copy that has passed that checksum. Any thread may read it.
 */
public final class CheckedFile implements AutoCloseable {
    /** A look-up checks a few blocks, and the checksums take a 128th of the file's size on the heap. */
    private static final int BLOCK_BYTES = 512;

    /** This copy is damaged or has been given up. Another node's may be read, or this node's next. */
    public static final class UnreadableException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        private UnreadableException() {
            super("this node's copy of a shared file is being replaced");
        }
    }

    private final Arena arena;
    private final MemorySegment content;
    private final Runnable onDamage;
    private final int[] checksums;
    private final String id;
    private final FileIdentity identity;
    private volatile boolean damaged;
    private int nextToScrub;

    private CheckedFile(Arena arena, MemorySegment content, FileIdentity identity, Runnable onDamage) {
        this.identity = identity;
        this.arena = arena;
        this.content = content;
        this.onDamage = onDamage;
        checksums = new int[Math.toIntExact(Math.ceilDiv(content.byteSize(), BLOCK_BYTES))];
        MessageDigest digest = Sha256.start();
        for (int number = 0; number < checksums.length; number++) {
            byte[] block = copy(number);
            digest.update(block);
            checksums[number] = Crc.of(block, 0, block.length);
        }
        id = Sha256.finish(digest);
    }

    /** Reads the whole file. {@code onDamage} will run on a reader's thread, and must not block. */
    @SuppressWarnings("MustBeClosedChecker") // The file owns the arena.
    public static CheckedFile open(Path file, Runnable onDamage) throws IOException {
        Arena arena = Arena.ofShared();
        try (FileChannel channel = FileChannel.open(file)) {
            return new CheckedFile(
                    arena,
                    channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena),
                    FileIdentity.of(file),
                    onDamage);
        } catch (IOException | InternalError e) {
            arena.close();
            throw new IOException(file + " cannot be read", e);
        }
    }

    /** The SHA-256 of what it held when it was opened. */
    public String id() {
        return id;
    }

    public long size() {
        return content.byteSize();
    }

    boolean isDamaged() {
        return damaged;
    }

    /** Whether the path still leads to what is mapped, which outlives its name. */
    boolean isAt(Path file) {
        try {
            return FileIdentity.of(file).equals(identity) && Files.size(file) == size();
        } catch (IOException e) {
            return false;
        }
    }

    /** Checks the next stretch, round and round, for the blocks that nobody reads. Throws {@link UnreadableException}. */
    synchronized void scrub(int bytes) {
        for (int left = Math.min(checksums.length, bytes / BLOCK_BYTES); left > 0; left--) {
            checked(nextToScrub);
            nextToScrub = (nextToScrub + 1) % checksums.length;
        }
    }

    Reader reader() {
        return new Reader();
    }

    public InputStream stream() {
        Reader reader = reader();
        return new InputStream() {
            private long position;

            @Override
            public int read(byte[] into, int offset, int most) {
                if (position == size()) {
                    return -1;
                }
                int length = (int) Math.min(most, size() - position);
                reader.at(position, length).get(into, offset, length);
                position += length;
                return length;
            }

            @Override
            public int read() {
                return position == size() ? -1 : reader.at(position++, 1).get() & 0xFF;
            }
        };
    }

    /** Frees the disk space of a file that has been deleted. */
    @Override
    public void close() {
        arena.close();
    }

    private byte[] copy(int number) {
        long from = (long) number * BLOCK_BYTES;
        return content.asSlice(from, Math.min(BLOCK_BYTES, size() - from)).toArray(JAVA_BYTE);
    }

    private byte[] checked(int number) {
        try {
            byte[] block = copy(number);
            if (Crc.of(block, 0, block.length) == checksums[number]) {
                return block;
            }
        } catch (IllegalStateException closed) {
            throw new UnreadableException();
        } catch (InternalError unreadableSector) {
            // That is damage too.
        }
        damaged = true;
        onDamage.run();
        throw new UnreadableException();
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Block(int number, byte[] bytes) {}

    /** Remembers the block that it checked last. */
    final class Reader implements Catalogue.Bytes {
        @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the loads.
        private int fetched;

        private volatile Block last = new Block(-1, new byte[0]);

        /** These bytes, from position 0. Throws {@link UnreadableException}. */
        ByteBuffer at(long offset, int length) {
            Objects.checkFromIndexSize(offset, length, size());
            int within = (int) (offset % BLOCK_BYTES);
            if (length > 0 && within + length <= BLOCK_BYTES) {
                return ByteBuffer.wrap(block(offset)).slice(within, length);
            }
            ByteBuffer joined = ByteBuffer.allocate(length);
            for (; joined.hasRemaining(); within = 0) {
                byte[] block = block(offset + joined.position());
                joined.put(block, within, Math.min(joined.remaining(), block.length - within));
            }
            return joined.flip();
        }

        byte[] bytes(long offset, int length) {
            byte[] bytes = new byte[length];
            at(offset, length).get(bytes);
            return bytes;
        }

        @Override
        public ByteBuffer at(int offset, int length) {
            return at((long) offset, length);
        }

        /** The loop is so short that the processor waits for many cache lines at once. */
        @Override
        public void fetch(int[] offsets) {
            int loaded = 0;
            try {
                for (int offset : offsets) {
                    for (int line = 0; line < BLOCK_BYTES; line += RawMemory.LINE_BYTES) {
                        loaded += content.get(JAVA_BYTE, Math.min((offset & -BLOCK_BYTES) + line, size() - 1));
                    }
                }
            } catch (IllegalStateException | InternalError closedOrUnreadable) {
                // The reads that follow meet the same trouble, and report it.
            }
            fetched = loaded;
        }

        private byte[] block(long offset) {
            int number = (int) (offset / BLOCK_BYTES);
            Block block = last;
            if (block.number != number) {
                block = new Block(number, checked(number));
                last = block;
            }
            return block.bytes;
        }
    }
}
