package hushcount.server.control.salt;

import hushcount.env.Environment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One process's memory of what each seed has been used for. Under one id, it never accepts two different claims on the same minute
 * of the same custody. It writes nothing down, so a keeper that has forgotten anything has another id. Thread-safe.
 */
public final class SaltKeeper {
    private static final long LONGEST_GAP_MILLIS = 5000;

    /**
     * Uses up a custody's minutes from {@code first} through {@code last}.
     *
     * @param content a release's digests, or the keepers who take over all further minutes
     */
    public record Claim(long custody, int first, int last, List<Long> content) {}

    /** One without a claim only asks for the keeper's id. */
    public record Request(@Nullable Claim claim) {}

    public record Answer(long keeper, boolean accepted) {}

    private final Environment env;
    /** By custody. There is a new one only when a node of the controller has restarted or moved. */
    private final Map<Long, Claim> lastClaims = new HashMap<>();

    private long id;
    private long lookedAtMillis;

    public SaltKeeper(Environment env) {
        this.env = env;
        id = env.secureRandom().nextLong();
        lookedAtMillis = env.currentTimeMillis();
    }

    public synchronized Answer answer(Request request) {
        watchClock();
        Claim claim = request.claim();
        return new Answer(id, claim != null && accepts(claim));
    }

    /**
     * Call it every second or so. A machine that resumes from an image of its memory has the id of a keeper that went on without it,
     * and only a leap of its clock can show that.
     */
    public synchronized void watchClock() {
        long nowMillis = env.currentTimeMillis();
        if (Math.abs(nowMillis - lookedAtMillis) > LONGEST_GAP_MILLIS) {
            id = env.secureRandom().nextLong();
            lastClaims.clear();
        }
        lookedAtMillis = nowMillis;
    }

    /** The last claim may come again, since a leader can die between making it and logging it. */
    private boolean accepts(Claim claim) {
        Claim last = lastClaims.get(claim.custody());
        if (last != null && claim.first() <= last.last()) {
            return claim.equals(last);
        }
        lastClaims.put(claim.custody(), claim);
        return true;
    }
}
