package hushcount.wire;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The request that carries a producer's batches to one node, and its answer: one outcome for each part, in order.
 *
 * <p>A part with no events asks only who leads its shard. A replica answers it at once, without logging it.
 */
public final class Ingest {
    public static final int METHOD = 1;

    /**
     * Answers an empty request with an encoded {@link RouteTable} that has no cells. Given the version that the caller has, it
     * answers with a whole table if there is a newer one, and else with nothing. The newest format that the caller reads may follow.
     */
    public static final int ROUTE_METHOD = 2;

    /** Takes the receipt that the caller holds, if any, and answers with a newer one, or with nothing if it is to keep that. */
    public static final int RECEIPT_METHOD = 5;

    public static final int MAX_PARTS = 1024;

    private static final int VERSION = 1;
    private static final int JUDGED = 1;
    private static final int NOT_LEADER = 2;
    private static final int STALE_ROUTE = 3;
    private static final int BUSY = 4;
    private static final int FENCED = 5;

    /** One shard's batch. */
    public record Part(int shard, EventBatch batch) {}

    /** One shard's batch, as an {@link EventBatch.Joiner} makes it. */
    public record OutgoingPart(int shard, Payload batch) {}

    /** What a node did with a part. */
    public sealed interface Outcome {
        void writeTo(ByteWriter out);
    }

    /** The leader's verdicts. Some may be {@link Verdict#RETRY}. */
    public record Judged(Verdicts verdicts) implements Outcome {
        @Override
        public void writeTo(ByteWriter out) {
            verdicts.writeTo(out.writeByte(JUDGED));
        }
    }

    /** This replica does not lead the shard. It names the node that it thinks does, if any. */
    public record NotLeader(@Nullable String leader) implements Outcome {
        @Override
        public void writeTo(ByteWriter out) {
            out.writeByte(NOT_LEADER).writeString(leader == null ? "" : leader);
        }
    }

    /** The node does not hold the shard, a listener is outside its range, or the batch lacks a field. */
    public record StaleRoute() implements Outcome {
        @Override
        public void writeTo(ByteWriter out) {
            out.writeByte(STALE_ROUTE);
        }
    }

    /** The leader has no verdicts now; the same events should come again after a pause. */
    public record Busy() implements Outcome {
        @Override
        public void writeTo(ByteWriter out) {
            out.writeByte(BUSY);
        }
    }

    /** The shard takes no batch with that {@link Stamp}'s number, and names the least that it takes. */
    public record Fenced(long floor) implements Outcome {
        @Override
        public void writeTo(ByteWriter out) {
            out.writeByte(FENCED).writeLong(floor);
        }
    }

    private Ingest() {}

    public static byte[] encodeRequest(List<Part> parts) {
        return joinRequest(parts.stream()
                        .map(part -> new OutgoingPart(part.shard, Payload.of(part.batch.toByteArray())))
                        .toList())
                .toByteArray();
    }

    public static Payload joinRequest(List<OutgoingPart> parts) {
        Payload.Builder request = new Payload.Builder();
        request.out().writeByte(VERSION).writeVarint(parts.size());
        for (OutgoingPart part : parts) {
            request.out().writeVarint(part.shard).writeVarint(part.batch.size());
            request.share(part.batch);
        }
        return request.build();
    }

    /** The batches are views of the request, and still need {@link EventBatch#validate}. */
    public static List<Part> decodeRequest(byte[] request) {
        ByteReader in = new ByteReader(request);
        List<Part> parts = new ArrayList<>();
        for (int left = readPartCount(in); left > 0; left--) {
            int shard = in.readVarint();
            int length = in.readVarint();
            parts.add(new Part(shard, EventBatch.wrap(request, in.skip(length), length)));
        }
        in.expectEnd();
        return parts;
    }

    public static byte[] encodeAnswer(List<? extends Outcome> outcomes) {
        ByteWriter out = new ByteWriter(256).writeByte(VERSION).writeVarint(outcomes.size());
        for (Outcome outcome : outcomes) {
            outcome.writeTo(out);
        }
        return out.toByteArray();
    }

    public static List<Outcome> decodeAnswer(byte[] answer) {
        ByteReader in = new ByteReader(answer);
        List<Outcome> outcomes = new ArrayList<>();
        for (int left = readPartCount(in); left > 0; left--) {
            outcomes.add(readOutcome(in));
        }
        in.expectEnd();
        return outcomes;
    }

    private static int readPartCount(ByteReader in) {
        in.expectVersion(VERSION, "the ingest message");
        int count = in.readCount();
        if (count > MAX_PARTS) {
            throw new MalformedException("an ingest message has more than " + MAX_PARTS + " parts");
        }
        return count;
    }

    private static Outcome readOutcome(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case JUDGED -> new Judged(Verdicts.read(in));
            case NOT_LEADER -> {
                String leader = in.readString();
                yield new NotLeader(leader.isEmpty() ? null : leader);
            }
            case STALE_ROUTE -> new StaleRoute();
            case BUSY -> new Busy();
            case FENCED -> new Fenced(in.readLong());
            default -> throw new MalformedException("unknown outcome " + kind);
        };
    }
}
