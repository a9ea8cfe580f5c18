package hushcount.server.view;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * The seeds that the controller has drawn for the noise's salts, and who vouches for the newest.
 *
 * @param draws by their minutes. Those that no counter can need any more are dropped.
 */
public record Salting(List<Draw> draws, Custody custody) {
    /** Nobody vouches for it, so the controller draws a seed before it agrees on a minute. */
    public static final Salting NONE = new Salting(List.of(), new Custody(0, 0, List.of()));

    /** The seed of all minutes from one on, until the next draw. */
    public record Draw(int firstMinute, long seed) {
        public static Draw from(int firstMinute, SecureRandom random) {
            return new Draw(firstMinute, random.nextLong());
        }
    }

    /**
     * The processes that remember which releases have used the newest seed, from a minute on.
     *
     * @param keepers each one's random id, which dies with its process
     */
    public record Custody(long id, int firstMinute, List<Long> keepers) {}

    /** It is 0 for a minute that an earlier release agreed on. */
    public long seedOf(int minute) {
        for (Draw draw : draws.reversed()) {
            if (draw.firstMinute <= minute) {
                return draw.seed;
            }
        }
        return 0;
    }

    /** With a new seed. Only the minutes from {@code firstNeededMinute} on keep their old ones. */
    public Salting after(Draw draw, Custody keepers, int firstNeededMinute) {
        List<Draw> kept = new ArrayList<>(draws);
        kept.removeIf(earlier -> earlier.firstMinute >= draw.firstMinute);
        kept.add(draw);
        while (kept.size() > 1 && kept.get(1).firstMinute <= firstNeededMinute) {
            kept.removeFirst();
        }
        return new Salting(List.copyOf(kept), keepers);
    }
}
