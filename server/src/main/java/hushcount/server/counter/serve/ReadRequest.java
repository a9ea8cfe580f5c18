package hushcount.server.counter.serve;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One node's share of a read. Its answer has, for each part in turn, a flag and then that shard's answer if it gave one.
 *
 * @param bulk whether it or its answer is large, and so must not queue in front of small reads
 * @param proofMinute a published minute, at which each part gives its shard's digest
 */
record ReadRequest(boolean scan, boolean bulk, int proofMinute, List<Part> parts) {
    private static final int VERSION = 1;

    /** @param question a {@link Scan} or a {@link LookUp} */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Part(int shard, long digest, byte[] question) {}

    /** A small look-up. Even a small scan may have to work out a shard's release first. */
    boolean quick() {
        return !scan && !bulk;
    }

    Duration timeout() {
        return Duration.ofSeconds(quick() ? 4 : 20);
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter().writeByte(VERSION);
        out.writeBoolean(scan).writeBoolean(bulk).writeInt(proofMinute);
        parts.forEach(
                part -> out.writeVarint(part.shard()).writeLong(part.digest()).writeBytes(part.question()));
        return out.toByteArray();
    }

    static ReadRequest decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        in.expectVersion(VERSION, "a read of counters");
        ReadRequest request = new ReadRequest(in.readBoolean(), in.readBoolean(), in.readInt(), new ArrayList<>());
        while (in.hasRemaining()) {
            request.parts.add(new Part(in.readVarint(), in.readLong(), in.readBytes()));
        }
        return request;
    }

    static byte[] encodeAnswers(List<Optional<byte[]>> answers) {
        ByteWriter out = new ByteWriter().writeByte(VERSION);
        for (Optional<byte[]> answer : answers) {
            out.writeBoolean(answer.isPresent());
            answer.ifPresent(out::writeBytes);
        }
        return out.toByteArray();
    }

    List<Optional<byte[]>> decodeAnswers(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        in.expectVersion(VERSION, "a counter's answer");
        List<Optional<byte[]>> answers = new ArrayList<>();
        while (answers.size() < parts.size()) {
            answers.add(in.readBoolean() ? Optional.of(in.readBytes()) : Optional.empty());
        }
        return answers;
    }
}
