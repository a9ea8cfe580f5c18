package hushcount.server.raft.gate;

import hushcount.env.Environment;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The standings that replicas which cannot be asked have brought to a {@link Gate}. One is as good as an answer only if it was
 * taken after this replica last acted, so it must quote a challenge that was drawn since.
 */
public final class Testimonies {
    /** The reply of a gate that needs none. */
    static final long NO_CHALLENGE = 0;

    private record Heard(ReplicaStanding standing, long atNanos) {}

    private final Environment env;
    private final Tuning tuning;
    private final Map<String, Heard> heard = new HashMap<>();
    private long challenge = NO_CHALLENGE;

    public Testimonies(Environment env, Tuning tuning) {
        this.env = env;
        this.tuning = tuning;
    }

    static byte[] encode(long challenge, ReplicaStanding standing) {
        return new ByteWriter()
                .writeLong(challenge)
                .writeBytes(standing.encode())
                .toByteArray();
    }

    /** Returns the challenge to quote. */
    synchronized long hear(String witness, byte[] testimony) {
        var in = new ByteReader(testimony);
        if (challenge == NO_CHALLENGE) {
            challenge = env.random().nextLong(1, Long.MAX_VALUE);
        } else if (in.readLong() == challenge) {
            heard.put(witness, new Heard(ReplicaStanding.decode(in.readBytes()), env.nanoTime()));
        }
        return challenge;
    }

    synchronized Optional<ReplicaStanding> of(String witness) {
        return Optional.ofNullable(heard.get(witness))
                .filter(last ->
                        env.nanoTime() - last.atNanos() < tuning.patience().toNanos())
                .map(Heard::standing);
    }

    synchronized void forget() {
        challenge = NO_CHALLENGE;
        heard.clear();
    }
}
