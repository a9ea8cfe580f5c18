package hushcount.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/** The names, sizes and checksums of a finished directory's files, kept inside it, so that any later change shows. */
public final class Manifest {
    private static final String NAME = ".manifest";
    private static final FileFormat FORMAT = new FileFormat("HCMF", 1);
    private static final String VOUCHER = ".voucher";
    private static final int READ_BYTES = 1 << 18;

    public record Entry(Path file, long size, int checksum) {
        /** Reads the file, and throws {@link DamagedFileException} if it is missing or changed. */
        public void verify() throws IOException {
            verifyBy(_ -> Manifest.checksum(file));
        }

        private void verifyBy(Checksums checksums) throws IOException {
            try {
                if (size != Files.size(file) || checksum != checksums.of(this)) {
                    throw new DamagedFileException(file, "it differs from its directory's manifest");
                }
            } catch (NoSuchFileException e) {
                throw new DamagedFileException(file, "it is missing");
            }
        }
    }

    private interface Checksums {
        int of(Entry entry) throws IOException;
    }

    private Manifest() {}

    /** Notes a finished file's CRC32C beside it, so that {@link #seal} need not read the file. */
    public static void vouch(Path file, int checksum) throws IOException {
        Files.writeString(voucherOf(file), Integer.toString(checksum));
    }

    /** The same for many files of one folder, by name, whose content is on the disk already. Sealing then opens none of them. */
    public static void vouchForAll(Path folder, Map<String, Integer> checksums) throws IOException {
        Files.write(
                folder.resolve(VOUCHER),
                checksums.entrySet().stream()
                        .map(file -> file.getValue() + " " + file.getKey())
                        .toList());
    }

    /** Records the directory as it is now, and syncs all of it. */
    public static void seal(Path directory) throws IOException {
        Files.deleteIfExists(directory.resolve(NAME));
        List<Path> files = new ArrayList<>();
        Map<Path, Integer> vouched = new HashMap<>();
        Map<Path, Integer> synced = new HashMap<>();
        for (Path file : Directories.filesUnder(directory)) {
            if (file.toString().endsWith(VOUCHER)) {
                redeem(file, file.endsWith(VOUCHER) ? synced : vouched);
            } else {
                files.add(file);
            }
        }
        vouched.putAll(synced);
        try (var output = new ChecksummedOutput(directory.resolve(NAME), FORMAT)) {
            for (Path file : files) {
                output.writeSized(directory.relativize(file).toString().getBytes(UTF_8));
                output.writeLong(Files.size(file));
                output.writeInt(vouched.containsKey(file) ? vouched.get(file) : checksum(file));
            }
            output.commitUnsynced();
        }
        Directories.syncTree(directory, synced.keySet());
    }

    /** Reads every recorded file, and throws {@link DamagedFileException} for the first that is missing or changed. */
    public static void verify(Path directory) throws IOException {
        verify(directory, Map.of());
    }

    /** @param known the CRC32C of files that have just been written, and so are not read back */
    static void verify(Path directory, Map<Path, Integer> known) throws IOException {
        verify(directory, entry -> known.containsKey(entry.file()) ? known.get(entry.file()) : checksum(entry.file()));
    }

    /** As {@link #verify(Path)}, but reads no file, and so finds only those that are missing or have another size. */
    public static void verifySizes(Path directory) throws IOException {
        verify(directory, Entry::checksum);
    }

    private static void verify(Path directory, Checksums checksums) throws IOException {
        try {
            for (Entry entry : entriesOf(directory)) {
                entry.verifyBy(checksums);
            }
        } catch (NoSuchFileException e) {
            throw new DamagedFileException(directory, e.getFile() + " is missing");
        }
    }

    /** What a sealed directory records. */
    public static List<Entry> entriesOf(Path directory) throws IOException {
        List<Entry> entries = new ArrayList<>();
        try (var input = new ChecksummedInput(directory.resolve(NAME), FORMAT)) {
            while (input.hasMore()) {
                entries.add(new Entry(
                        directory.resolve(new String(input.readSized(), UTF_8)), input.readLong(), input.readInt()));
            }
        }
        return entries;
    }

    static boolean isSealed(Path directory) {
        return Files.exists(directory.resolve(NAME));
    }

    private static Path voucherOf(Path file) {
        return file.resolveSibling(file.getFileName() + VOUCHER);
    }

    private static void redeem(Path voucher, Map<Path, Integer> checksums) throws IOException {
        String own = voucher.getFileName().toString();
        for (String line : Files.readAllLines(voucher)) {
            // One file's voucher is named after it, and a folder's gives the names after the checksums.
            String[] words = line.split(" ", 2);
            String name = words.length > 1 ? words[1] : own.substring(0, own.length() - VOUCHER.length());
            checksums.put(voucher.resolveSibling(name), Integer.valueOf(words[0]));
        }
        Files.delete(voucher);
    }

    static int checksum(Path file) throws IOException {
        CRC32C crc = new CRC32C();
        long size = Files.size(file);
        if (size >= READ_BYTES && size % DirectInput.BLOCK_BYTES == 0) {
            // A ledger's files, which are gigabytes, would otherwise push the counters' out of the page cache.
            try (var input = new DirectInput(file, DirectInput.worksFor(file))) {
                input.read(0, size / DirectInput.BLOCK_BYTES, blocks -> crc.update(blocks.asByteBuffer()));
            }
            return (int) crc.getValue();
        }
        ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
        try (FileChannel channel = FileChannel.open(file)) {
            while (DiskReads.attempt(file, () -> channel.read(buffer.clear())) >= 0) {
                crc.update(buffer.flip());
            }
        }
        return (int) crc.getValue();
    }
}
