package hushcount.server.counter.serve;

import hushcount.privacy.noise.Salts;
import hushcount.server.counter.query.OverloadException;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One node's share of a read. Its answer is a refusal for overload, or a slowdown to ask again with, or has, for each part in
 * turn, a flag and then that shard's answer if it gave one.
 *
 * @param bulk whether it or its answer is large, and so must not queue in front of small reads
 * @param proofMinute a published minute, at which each part gives its shard's digest
 * @param rank see {@link ReadQueue}
 * @param slowdown how many times the usual time the asker waits
 */
record ReadRequest(boolean scan, boolean bulk, int proofMinute, long rank, int slowdown, List<Part> parts) {
    private static final int VERSION = 1;

    /** So many salts cost a key about as much as all other work on it. */
    private static final int SALTS_PER_SLOWDOWN = 16;

    private static final int ANSWERED = 0;
    private static final int SLOW_DAY = 1;
    private static final int OVERLOADED = 2;

    ReadRequest(boolean scan, boolean bulk, int proofMinute, long rank, List<Part> parts) {
        this(scan, bulk, proofMinute, rank, 1, parts);
    }

    /** @param question a {@link Scan} or a {@link LookUp} */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Part(int shard, long digest, byte[] question) {}

    /** A small look-up. Even a small scan may have to work out a shard's release first. */
    boolean quick() {
        return !scan && !bulk;
    }

    Duration timeout() {
        return Duration.ofSeconds(quick() ? 4 : 20L * slowdown);
    }

    /** Throws {@link SlowDayException}. A small look-up ends in time under any salts. */
    void requireTimeFor(Salts salts) {
        int needed = 1 + salts.count() / SALTS_PER_SLOWDOWN;
        if (!quick() && needed > slowdown) {
            throw new SlowDayException(needed);
        }
    }

    ReadRequest slowedBy(int needed) {
        return new ReadRequest(scan, bulk, proofMinute, rank, needed, parts);
    }

    ReadRequest ofOnly(List<Part> some) {
        return new ReadRequest(scan, bulk, proofMinute, rank, slowdown, some);
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter().writeByte(VERSION);
        out.writeBoolean(scan)
                .writeBoolean(bulk)
                .writeInt(proofMinute)
                .writeLong(rank)
                .writeVarint(slowdown);
        parts.forEach(
                part -> out.writeVarint(part.shard()).writeLong(part.digest()).writeBytes(part.question()));
        return out.toByteArray();
    }

    static ReadRequest decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        in.expectVersion(VERSION, "a read of counters");
        ReadRequest request = new ReadRequest(
                in.readBoolean(), in.readBoolean(), in.readInt(), in.readLong(), in.readVarint(), new ArrayList<>());
        while (in.hasRemaining()) {
            request.parts.add(new Part(in.readVarint(), in.readLong(), in.readBytes()));
        }
        return request;
    }

    static byte[] encodeSlowdown(int needed) {
        return new ByteWriter()
                .writeByte(VERSION)
                .writeVarint(SLOW_DAY)
                .writeVarint(needed)
                .toByteArray();
    }

    static byte[] encodeOverload() {
        return new ByteWriter().writeByte(VERSION).writeVarint(OVERLOADED).toByteArray();
    }

    static byte[] encodeAnswers(List<Optional<byte[]>> answers) {
        ByteWriter out = new ByteWriter().writeByte(VERSION).writeVarint(ANSWERED);
        for (Optional<byte[]> answer : answers) {
            out.writeBoolean(answer.isPresent());
            answer.ifPresent(out::writeBytes);
        }
        return out.toByteArray();
    }

    /** Throws {@link SlowDayException} or {@link OverloadException}. */
    List<Optional<byte[]>> decodeAnswers(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        in.expectVersion(VERSION, "a counter's answer");
        int outcome = in.readVarint();
        if (outcome != ANSWERED) {
            throw outcome == SLOW_DAY ? new SlowDayException(in.readVarint()) : new OverloadException();
        }
        List<Optional<byte[]>> answers = new ArrayList<>();
        while (answers.size() < parts.size()) {
            answers.add(in.readBoolean() ? Optional.of(in.readBytes()) : Optional.empty());
        }
        return answers;
    }
}
