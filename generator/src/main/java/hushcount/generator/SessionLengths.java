package hushcount.generator;

import java.util.Arrays;

/**
 * A fixed cycle of sessions whose lengths follow a log-normal distribution. Laid end to end they turn a step number
 * into a session and a position in it, with no memory of earlier steps.
 */
final class SessionLengths {
    static final int SESSIONS = 512;

    private final int[] lengths = new int[SESSIONS];
    private final short[] sessionAtStep;
    private final short[] positionAtStep;

    SessionLengths(double median, int longest) {
        Curve curve = Curve.logNormal(median, 1.1, 0.5, longest + 0.5);
        for (int session = 0; session < SESSIONS; session++) {
            int other = Dice.below(Dice.roll(0, session), session + 1);
            lengths[session] = lengths[other];
            lengths[other] = (int) Math.round(curve.at((session + 0.5) / SESSIONS));
        }
        int steps = Arrays.stream(lengths).sum();
        sessionAtStep = new short[steps];
        positionAtStep = new short[steps];
        int step = 0;
        for (short session = 0; session < SESSIONS; session++) {
            for (short position = 0; position < lengths[session]; position++) {
                sessionAtStep[step] = session;
                positionAtStep[step++] = position;
            }
        }
    }

    int of(int session) {
        return lengths[session];
    }

    int draw(long bits) {
        return lengths[Dice.below(bits, SESSIONS)];
    }

    double mean() {
        return (double) steps() / SESSIONS;
    }

    int steps() {
        return sessionAtStep.length;
    }

    int sessionAt(int step) {
        return sessionAtStep[step];
    }

    int positionAt(int step) {
        return positionAtStep[step];
    }
}
