package hushcount.server.raft.log;

import hushcount.server.raft.ErasableEntries;
import hushcount.server.raft.ErasableEntries.Part;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.DayKey;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Crc;
import hushcount.wire.LittleEndian;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts an entry's {@linkplain ErasableEntries erasable parts} on their way to the disk, and decrypts them on their way
 * back. They keep their place and length. A field that Ratis would use only with its own log lists them, so reading needs no
 * machine: for each its day, offset and length, a nonce, and its encrypted CRC32C, which shows a wrong key.
 */
final class EntryCipher {
    private static final int VERSION = 1;
    private static final int PIECE_BYTES = 4096;

    /** One block of the cipher, so that the part itself begins with the next. */
    private static final int CHECK_BYTES = 16;

    private final SecureRandom random = new SecureRandom();
    private final LogKeys keys;
    private volatile @Nullable ErasableEntries layout;

    EntryCipher(Path keyDirectory) {
        keys = new LogKeys(keyDirectory, random);
    }

    void goBy(ErasableEntries entries) {
        layout = entries;
    }

    /** An entry that is encrypted already, as when a segment is rewritten, stays as it is. */
    LogEntryProto encrypt(LogEntryProto entry) throws IOException {
        ErasableEntries known = layout;
        if (known == null || !entry.hasStateMachineLogEntry() || isEncrypted(entry)) {
            return entry;
        }
        byte[] bytes = EntryBytes.of(entry);
        known.requireStorable(bytes);
        List<Part> parts = known.erasablePartsOf(bytes);
        if (parts.isEmpty()) {
            return entry;
        }
        var list = new ByteWriter().writeByte(VERSION);
        ByteString data = UnsafeByteOperations.unsafeWrap(bytes);
        for (Part part : parts) {
            DayKey key = keys.toWrite(part.day()).orElse(null);
            if (key == null) {
                data = replace(data, part, new byte[part.length()]);
                continue;
            }
            long nonce = random.nextLong();
            byte[] check = new byte[CHECK_BYTES];
            LittleEndian.putInt(check, 0, Crc.of(bytes, part.offset(), part.length()));
            data = replace(data, part, apply(key, nonce, check, bytes, part));
            list.writeVarint(part.day()).writeVarint(part.offset()).writeVarint(part.length());
            list.writeLong(nonce).writeRaw(check);
        }
        var stored = StateMachineEntryProto.newBuilder()
                .setStateMachineData(UnsafeByteOperations.unsafeWrap(list.array(), 0, list.size()));
        return entry.toBuilder()
                .setStateMachineLogEntry(withData(entry, data).setStateMachineEntry(stored))
                .build();
    }

    /** Throws {@link DamagedFileException} if a key is lost, which never reads as an erasure. */
    LogEntryProto decrypt(LogEntryProto entry) throws IOException {
        if (!isEncrypted(entry)) {
            return entry;
        }
        StateMachineLogEntryProto proposal = entry.getStateMachineLogEntry();
        byte[] bytes = proposal.getLogData().toByteArray();
        var list = new ByteReader(
                proposal.getStateMachineEntry().getStateMachineData().toByteArray());
        list.expectVersion(VERSION, "an encrypted entry");
        while (list.hasRemaining()) {
            var part = new Part(list.readVarint(), list.readVarint(), list.readVarint());
            long nonce = list.readLong();
            byte[] check = list.readRaw(CHECK_BYTES);
            DayKey key = keys.toRead(part.day()).orElse(null);
            if (key == null) {
                blank(bytes, part);
                continue;
            }
            System.arraycopy(apply(key, nonce, check, bytes, part), 0, bytes, part.offset(), part.length());
            if (LittleEndian.getInt(check, 0) != Crc.of(bytes, part.offset(), part.length())) {
                throw new DamagedFileException(
                        keys.fileOf(part.day()), "it is not the key of entry " + entry.getIndex());
            }
        }
        return entry.toBuilder()
                .setStateMachineLogEntry(
                        withData(entry, UnsafeByteOperations.unsafeWrap(bytes)).clearStateMachineEntry())
                .build();
    }

    static boolean isEncrypted(LogEntryProto entry) {
        return entry.getStateMachineLogEntry().hasStateMachineEntry();
    }

    private static StateMachineLogEntryProto.Builder withData(LogEntryProto entry, ByteString data) {
        return entry.getStateMachineLogEntry().toBuilder().setLogData(data);
    }

    /** Joins the pieces without copying them. */
    private static ByteString replace(ByteString data, Part part, byte[] replacement) {
        return data.substring(0, part.offset())
                .concat(UnsafeByteOperations.unsafeWrap(replacement))
                .concat(data.substring(part.offset() + part.length()));
    }

    private static void blank(byte[] bytes, Part part) {
        Arrays.fill(bytes, part.offset(), part.offset() + part.length(), (byte) 0);
    }

    /**
     * Turns the check in place, and returns what the part turns into. It works by small pieces: the JDK uses the processor's
     * AES instructions in full only once it has had many calls.
     */
    private static byte[] apply(DayKey key, long nonce, byte[] check, byte[] bytes, Part part) {
        byte[] turned = new byte[part.length()];
        try (DayKey.Stream cipher = key.stream(nonce, 0)) {
            cipher.apply(check.clone(), 0, CHECK_BYTES, check, 0);
            for (int done = 0; done < turned.length; done += PIECE_BYTES) {
                cipher.apply(bytes, part.offset() + done, Math.min(PIECE_BYTES, turned.length - done), turned, done);
            }
        }
        return turned;
    }
}
