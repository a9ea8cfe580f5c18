package hushcount.bench.faults.judge;

import static hushcount.bench.faults.judge.Findings.Promise.DOCUMENTED_ANSWERS;
import static hushcount.bench.faults.judge.Findings.Promise.LATEST_NEVER_GOES_BACK;
import static hushcount.bench.faults.judge.Findings.Promise.P3_WHOLE_AND_IN_ORDER;
import static hushcount.bench.faults.judge.Findings.Promise.P5_BUDGET;
import static hushcount.bench.faults.judge.Findings.Promise.RECOVERY;

import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Read;
import hushcount.bench.faults.history.History.Reply;
import hushcount.bench.faults.history.History.Rollback;
import hushcount.bench.faults.history.Keys;
import hushcount.bench.faults.history.Rules;

/** Holds a history against the promises. It has no clock and no network, and knows only the documented interface. */
public final class Judge {
    public record Ruling(
            Findings findings,
            int acknowledgedEvents,
            int doubtfulEvents,
            int otherPayloads,
            int cappedWithRoom,
            FingerprintLoss fingerprintLoss,
            WaitJudge.Waits waits,
            TotalsJudge.Comparisons totals) {}

    /** How many of heavy listeners' events fitted large caps, and how many of those were refused. */
    public record FingerprintLoss(int refused, int fitting) {}

    private Judge() {}

    public static Ruling judge(History history, Rules rules, Keys keys) {
        Findings findings = new Findings();
        // First, since they say why, and the events that they leave unanswered would crowd them out of the examples.
        history.stalls.forEach(stall -> findings.add(RECOVERY, stall));
        VerdictJudge verdicts = new VerdictJudge(rules, keys, findings);
        Fate.byUser(history.exchanges).forEach(verdicts::judgeListener);
        FingerprintLoss fingerprintLoss = verdicts.judgeFingerprints();
        new ReleaseJudge(history, rules, keys, verdicts, findings).judge();
        history.reads.forEach(read -> judgeOrder(read, findings));
        Rollback rollback = history.rollback;
        if (rollback != null) {
            judgeRollback(history, rollback, findings);
        }
        history.brokenFeeds.forEach(how -> findings.add(P3_WHOLE_AND_IN_ORDER, how));
        history.malformed.forEach(answer -> findings.add(DOCUMENTED_ANSWERS, answer));
        if (history.plans.size() > 1) {
            findings.add(P5_BUDGET, "one day has several sets of parameters: " + history.plans);
        }
        return new Ruling(
                findings,
                verdicts.certain.events(),
                verdicts.doubtful.events(),
                verdicts.otherPayloads(),
                verdicts.cappedWithRoom(),
                fingerprintLoss,
                WaitJudge.judge(history, findings),
                new TotalsJudge(history, findings).judge());
    }

    private static void judgeOrder(Read read, Findings findings) {
        int known = read.sent().published();
        if (read.reply() == Reply.LATEST && read.minute() < known) {
            findings.add(LATEST_NEVER_GOES_BACK, describe(read));
        }
        if (read.reply() == Reply.NOT_FOUND && read.minute() <= known) {
            findings.add(P3_WHOLE_AND_IN_ORDER, "a gap: " + describe(read));
        }
        if (read.reply() != Reply.NOT_FOUND
                && read.minute() >= History.minuteOf(read.answered().clockAtMost())) {
            findings.add(P3_WHOLE_AND_IN_ORDER, "published before its end: " + describe(read));
        }
    }

    private static void judgeRollback(History history, Rollback rollback, Findings findings) {
        history.reads.stream()
                .filter(read -> read.reply() != Reply.NOT_FOUND && read.minute() > rollback.lastMinute())
                .findFirst()
                .ifPresent(read -> findings.add(P5_BUDGET, "published after every disk went back: " + describe(read)));
        if (!rollback.statusExplains()) {
            findings.add(P5_BUDGET, "every disk went back, but the status names no reason and remedy");
        }
    }

    private static String describe(Read read) {
        return "%s said %s for %s, after %s had been read"
                .formatted(
                        read.via(),
                        read.reply(),
                        History.startOf(read.minute()),
                        History.startOf(read.sent().published()));
    }
}
