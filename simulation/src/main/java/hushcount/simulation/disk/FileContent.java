package hushcount.simulation.disk;

import hushcount.server.store.HugePages;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** A file's bytes, and how to undo the changes since its last sync. */
final class FileContent implements Inode {
    /** What a change replaced, and the size before it. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Undo(int position, byte[] replaced, int size) {}

    private final List<Undo> unsynced = new ArrayList<>();

    /** Copies in native memory that follow every write, as mappings do. */
    private final List<MemorySegment> mappings = new ArrayList<>();

    /** The bytes that only the cache has, and that no sync will write unless they are written again. */
    private final BitSet dropped = new BitSet();

    private byte[] bytes = new byte[0];
    private int size;
    private long changes;
    private long unsyncedBytes;

    /** How many names it has. */
    int links;

    long modifiedMillis;

    /** Whether a bit was ever flipped in it, or in the file that it is a copy of. */
    boolean damaged;

    /** No other file of the disk has it, not even a copy. */
    final long number;

    FileContent(long number) {
        this.number = number;
    }

    int size() {
        return size;
    }

    long changes() {
        return changes;
    }

    long unsyncedBytes() {
        return unsyncedBytes;
    }

    int read(ByteBuffer target, long position) {
        if (position >= size) {
            return -1;
        }
        int length = (int) Math.min(target.remaining(), size - position);
        target.put(bytes, (int) position, length);
        return length;
    }

    void write(ByteBuffer source, int position) {
        int end = position + source.remaining();
        remember(position, end);
        unsyncedBytes += source.remaining();
        resize(Math.max(size, end));
        source.get(bytes, position, source.remaining());
        dropped.clear(position, end);
        mirror(position, end);
    }

    void truncate(int newSize) {
        if (newSize < size) {
            remember(newSize, size);
            resize(newSize);
        }
    }

    /** Makes the first so many of all its changes durable. */
    void syncThrough(long change) {
        unsynced.subList(0, (int) Math.max(0, unsynced.size() - (changes - change)))
                .clear();
        unsyncedBytes = 0;
    }

    /** Returns whether there was any. */
    boolean dropUnsyncedGrowth() {
        int from = unsynced.stream().mapToInt(Undo::size).reduce(size, Math::min);
        dropped.set(from, size);
        syncThrough(changes);
        return from < size;
    }

    boolean hasDroppedBytes() {
        return !dropped.isEmpty();
    }

    /** Loses the last few changes that were not synced, or all, and may keep a first part of one that grew the file. */
    void losePower(RandomGenerator random) {
        int kept = random.nextBoolean() ? 0 : random.nextInt(unsynced.size() + 1);
        while (unsynced.size() > kept) {
            Undo undo = unsynced.removeLast();
            boolean torn = unsynced.size() == kept && undo.size() < size && random.nextBoolean();
            resize(torn ? random.nextInt(undo.size(), size) : undo.size());
            if (!torn && undo.replaced().length > 0) {
                System.arraycopy(undo.replaced(), 0, bytes, undo.position(), undo.replaced().length);
            }
        }
        unsynced.clear();
        dropped.get(0, size).stream().forEach(position -> bytes[position] = 0);
        dropped.clear();
    }

    void flipBit(RandomGenerator random) {
        int position = random.nextInt(size);
        bytes[position] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        damaged = true;
        mirror(position, position + 1);
    }

    FileContent copy(long newNumber) {
        FileContent copy = new FileContent(newNumber);
        copy.bytes = Arrays.copyOf(bytes, size);
        copy.size = size;
        copy.modifiedMillis = modifiedMillis;
        copy.damaged = damaged;
        return copy;
    }

    /** It may reach past the file's end. Stores into it stay in it. */
    @SuppressWarnings("restricted")
    MemorySegment map(long length, Arena arena) {
        HugePages pages = new HugePages(length);
        MemorySegment mapping = pages.memory();
        MemorySegment.copy(bytes, 0, mapping, ValueLayout.JAVA_BYTE, 0, (int) Math.min(size, length));
        mappings.add(mapping);
        return mapping.reinterpret(arena, _ -> {
            mappings.remove(mapping);
            pages.close();
        });
    }

    private void remember(int from, int to) {
        changes++;
        unsynced.add(
                new Undo(from, from < size ? Arrays.copyOfRange(bytes, from, Math.min(to, size)) : new byte[0], size));
    }

    private void resize(int newSize) {
        if (newSize > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(newSize, bytes.length + bytes.length / 2));
        }
        Arrays.fill(bytes, Math.min(size, newSize), newSize, (byte) 0);
        size = newSize;
    }

    private void mirror(int from, int to) {
        for (MemorySegment mapping : mappings) {
            if (from < mapping.byteSize()) {
                MemorySegment.copy(
                        bytes,
                        from,
                        mapping,
                        ValueLayout.JAVA_BYTE,
                        from,
                        (int) Math.min(to, mapping.byteSize()) - from);
            }
        }
    }
}
