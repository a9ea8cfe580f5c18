package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.server.settings.Settings;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.List;

/** Holds each verdict against the event's earlier ones, and against the time at which it was given. */
final class VerdictJudge {
    /** How far a ledger's time may lag the true time: a leader's clock samples, and an entry that waits for a commit. */
    private static final long LAG_MILLIS = Cluster.PATIENCE.toMillis();

    private final World world;
    private final Timekeeper time;
    private final Settings settings;
    private final Publications publications;

    VerdictJudge(World world, Timekeeper time, Settings settings, Publications publications) {
        this.world = world;
        this.time = time;
        this.settings = settings;
        this.publications = publications;
    }

    Call begin(List<Play> plays) {
        return new Call(plays);
    }

    /** One sending of some events. */
    final class Call {
        private final List<Play> plays;
        private final List<Boolean> wereAcknowledged;
        private final long leastMillis = time.leastMillis() - (world.scenario.testClock() ? 0 : LAG_MILLIS);
        private final int firstUnpublished = publications.nextMinute();

        private Call(List<Play> plays) {
            this.plays = plays;
            wereAcknowledged = plays.stream().map(Play::isSurelyCounted).toList();
            plays.forEach(play -> play.unansweredCalls++);
        }

        /** Returns those that must be sent again. */
        List<Play> end(Verdicts verdicts) {
            List<Play> again = new ArrayList<>();
            for (int index = 0; index < plays.size(); index++) {
                Play play = plays.get(index);
                // The test clock has gone back with the disks.
                play.mayBeLost |= world.isRollbackUnseen
                        && (verdicts.verdict(index) == Verdict.COUNTED || verdicts.verdict(index) == Verdict.EARLY);
                if (verdicts.verdict(index) == Verdict.RETRY) {
                    again.add(play);
                } else if (!play.mayBeLost) {
                    play.unansweredCalls--;
                    judge(play, verdicts.verdict(index), verdicts.minute(index), wereAcknowledged.get(index));
                }
            }
            return again;
        }

        private void judge(Play play, Verdict verdict, int minute, boolean wasAcknowledged) {
            long lateAfter = time.lateAfter(play.timeMillis, leastMillis);
            long surelyLateAfter = time.lateAfter(play.timeMillis, time.mostMillis());
            long earlyBefore = play.timeMillis - settings.earliness().toMillis();
            boolean sound = switch (verdict) {
                case COUNTED ->
                    !play.toldCounted
                            && !wasAcknowledged
                            && minute >= firstUnpublished
                            && minute >= Minutes.of(leastMillis)
                            && leastMillis <= surelyLateAfter
                            && time.mostMillis() >= earlyBefore;
                case DUPLICATE -> true;
                case LATE -> time.mostMillis() > lateAfter || play.timeMillis < publications.notBeforeMillis();
                case EARLY -> !wasAcknowledged && leastMillis < earlyBefore;
                default -> !wasAcknowledged && verdict != Verdict.INVALID;
            };
            boolean inItsMinute = !verdict.acknowledged()
                    || (play.minute == Play.NOT_COUNTED
                            ? minute >= Minutes.of(play.timeMillis)
                                    && minute <= Minutes.of(Math.max(play.timeMillis, time.mostMillis()))
                            : minute == play.minute);
            world.check(
                    sound && inItsMinute,
                    Promise.P2_EXACTLY_ONCE,
                    () -> play + " is " + verdict + " in " + Minutes.format(minute)
                            + (play.minute == Play.NOT_COUNTED
                                    ? ""
                                    : ", and was acknowledged in " + Minutes.format(play.minute)));
            if (verdict.acknowledged()) {
                play.minute = minute;
            }
            play.toldCounted |= verdict == Verdict.COUNTED;
            play.capped |= verdict.status().equals("capped");
        }
    }
}
