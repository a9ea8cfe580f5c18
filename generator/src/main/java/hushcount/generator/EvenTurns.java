package hushcount.generator;

import java.math.BigInteger;

/**
 * Deals a run's events so that no listener needs more of the caps than the mean listener does. Each lane serves ten
 * listeners in turn, nine events at a time. A listener's first 128 tracks all differ, and its events on the hot key are
 * evenly spaced among them.
 */
public final class EvenTurns {
    private static final int LISTENERS_PER_LANE = 10;
    private static final int SESSION = 9;
    private static final int ROUND = LISTENERS_PER_LANE * SESSION;
    private static final int RESIDUES = 127;

    private final Model model;
    /** A prime, so that a listener's events leave through different producers. */
    private final long lanes;

    private final long seed;

    public EvenTurns(Model model) {
        this.model = model;
        lanes = BigInteger.valueOf(model.shape().listeners() / LISTENERS_PER_LANE)
                .nextProbablePrime()
                .longValueExact();
        seed = model.seedFor(Model.Purpose.TRAFFIC);
    }

    /** The most events that any listener has in a run of this many. */
    public long mostPerListener(long events) {
        long steps = Math.ceilDiv(events, lanes);
        return steps / ROUND * SESSION + Math.min(SESSION, steps % ROUND);
    }

    /** Fills in the listener, key and type, and tells whether the event belongs on the hot key. */
    boolean read(long index, double hotShare, Event event) {
        long turn = index / lanes;
        long lane = index - turn * lanes;
        long step = turn + lane % SESSION;
        long ordinal = step / ROUND * SESSION + step % SESSION;
        event.listener = (int) (step % ROUND / SESSION * lanes + lane);
        long own = Dice.roll(seed, event.listener);
        event.region = model.audience.anyRegion(own);
        event.type = model.type(event.listener, own, (int) ordinal);
        int track = model.catalogue.knownTrack(event.region, Dice.roll(~own, ordinal));
        event.track = (track & ~RESIDUES) | ((int) (own + ordinal) & RESIDUES);
        double phase = Dice.spare(own);
        return (long) (phase + (ordinal + 1) * hotShare) > (long) (phase + ordinal * hotShare);
    }
}
