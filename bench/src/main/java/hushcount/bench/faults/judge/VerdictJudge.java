package hushcount.bench.faults.judge;

import static hushcount.bench.faults.history.History.DAY_MINUTES;
import static hushcount.bench.faults.judge.Findings.Promise.P2_EXACTLY_ONCE;
import static hushcount.bench.faults.judge.Findings.Promise.P4_CAPS;
import static hushcount.bench.faults.judge.Findings.Promise.RECOVERY;
import static hushcount.bench.faults.judge.Findings.Promise.REFUSALS_ARE_JUSTIFIED;

import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Play;
import hushcount.bench.faults.history.History.Status;
import hushcount.bench.faults.history.Keys;
import hushcount.bench.faults.history.Rules;
import hushcount.bench.faults.judge.Fate.Attempt;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Judges the verdicts, one listener at a time, and works out which counts they allow. */
final class VerdictJudge {
    private static final Set<Status> UNKNOWN_TO_THE_LEDGER = EnumSet.of(Status.COUNTED, Status.CAPPED, Status.EARLY);

    private static final int SUSPECTS = 3;

    /** Of the events that fit large caps, the share that short fingerprints may refuse. */
    private static final double FINGERPRINT_LOSS = 0.0003;

    /** How often a run that loses just that share may fail by the secret's luck. */
    private static final double FALSE_ALARMS = 1e-6;

    /** The same for one listener, of whom a run has many. */
    private static final double FALSE_ALARMS_A_LISTENER = 1e-9;

    private record Account(int day, int kind) {}

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Counted(int[] keys, int minute) {}

    /** The acknowledged events. */
    final Expected certain = new Expected();

    /** Events that an attempt without an answer may have counted, in the first minute of each day that it could. */
    final Expected doubtful = new Expected();

    /** Acknowledged events, on the keys of rollups whose own caps may have refused them. */
    final Expected perhapsInRollup = new Expected();

    /** How many of those its points cannot pay for, by the rollup's number in place of a key. */
    final Expected beyondRollupPoints = new Expected();

    private final List<Fate> refused = new ArrayList<>();
    private final Rules rules;
    private final Keys keys;
    private final Findings findings;
    private final Map<Account, Spending> spent = new HashMap<>();
    private final Map<Account, Spending> perhapsSpent = new HashMap<>();
    private final List<Counted> acknowledged = new ArrayList<>();
    private int otherPayloads;
    private int cappedWithRoom;
    private int fingerprintedEvents;
    private int lostToFingerprints;

    VerdictJudge(Rules rules, Keys keys, Findings findings) {
        this.keys = keys;
        this.rules = rules;
        this.findings = findings;
    }

    void judgeListener(List<Fate> fates) {
        spent.clear();
        perhapsSpent.clear();
        acknowledged.clear();
        for (Fate fate : fates) {
            Attempt acknowledgement = fate.acknowledgement();
            if (acknowledgement != null) {
                judgeAcknowledged(fate, acknowledgement);
                charge(fate, acknowledgement.result().minute());
            } else if (fate.play().wellFormed()) {
                refused.add(fate);
            }
        }
        fates.stream().filter(this::isInDoubt).forEach(this::allowFor);
        expectAcknowledged();
        int lostByOthers = lostToFingerprints;
        for (Fate fate : fates) {
            if (fate.attempts().stream().allMatch(attempt -> attempt.status() == Status.RETRY)) {
                findings.add(RECOVERY, "never got a verdict: " + fate);
            }
            if (wasForgotten(fate)) {
                findings.add(P2_EXACTLY_ONCE, "acknowledged, then forgotten: " + fate);
            }
            Set<Status> uncaused = fate.attempts().stream()
                    .filter(attempt -> !isJustified(fate, attempt))
                    .map(Attempt::status)
                    .collect(Collectors.toCollection(HashSet::new));
            cappedWithRoom += uncaused.contains(Status.CAPPED) ? 1 : 0;
            if (uncaused.contains(Status.CAPPED) && (mayBeThinned(fate) || blameFingerprints(fate))) {
                uncaused.remove(Status.CAPPED);
            }
            if (!uncaused.isEmpty()) {
                findings.add(REFUSALS_ARE_JUSTIFIED, "refused without cause: " + fate);
            }
        }
        int events = perhapsSpent.entrySet().stream()
                .filter(account -> account.getKey().kind() == 0)
                .mapToInt(account -> account.getValue().fingerprintedEvents())
                .sum();
        fingerprintedEvents += events;
        int lost = lostToFingerprints - lostByOthers;
        if (lost > mostLostToAPair() * mostPairs(events, FALSE_ALARMS_A_LISTENER)) {
            findings.add(
                    REFUSALS_ARE_JUSTIFIED,
                    "%d of %d events that had room were refused to the listener of %s"
                            .formatted(lost, events, fates.getFirst()));
        }
    }

    /** Tells whether short fingerprints may have refused an event that had room. It then takes that room, so no other is lost for it. */
    private boolean blameFingerprints(Fate fate) {
        OptionalInt judged = unexplainedCaps(fate)
                .flatMapToInt(attempt -> oneMinuteInEachHour(fate, attempt))
                .filter(minute -> on(perhapsSpent, minute).mayHaveShortFingerprints())
                .findFirst();
        judged.ifPresent(minute -> {
            on(perhapsSpent, minute).add(keys.of(fate.play()), minute);
            lostToFingerprints++;
        });
        return judged.isPresent();
    }

    /** After the last listener. Beyond the documented share, it allows only for chance: a pair of keys that is taken for one loses several events at once. */
    Judge.FingerprintLoss judgeFingerprints() {
        if (lostToFingerprints > perKey() * mostPairs(fingerprintedEvents, FALSE_ALARMS)) {
            findings.add(
                    REFUSALS_ARE_JUSTIFIED,
                    "%d of heavy listeners' %d events that had room were refused"
                            .formatted(lostToFingerprints, fingerprintedEvents));
        }
        return new Judge.FingerprintLoss(lostToFingerprints, fingerprintedEvents);
    }

    /** How many pairs of keys may be taken for one: a Poisson count is higher with at most that chance. */
    private long mostPairs(int events, double chance) {
        double mean = FINGERPRINT_LOSS * events / perKey();
        double logTerm = -mean;
        double tail = -Math.expm1(logTerm);
        long pairs = 0;
        while (tail > chance) {
            pairs++;
            logTerm += Math.log(mean / pairs);
            tail -= Math.exp(logTerm);
        }
        return pairs;
    }

    /** One key's events, or as many as the points that the two are overcharged would have paid for. */
    private int mostLostToAPair() {
        return Math.max(perKey(), perKey() * perKey() / 2);
    }

    private int perKey() {
        return rules.kinds().getFirst().perKey();
    }

    /** How many resends with another payload came back as duplicates. */
    int otherPayloads() {
        return otherPayloads;
    }

    /** How many events were capped although they surely had room, as only pacing or short fingerprints may do. */
    int cappedWithRoom() {
        return cappedWithRoom;
    }

    /** The refused events that could explain a count that became too high in this minute, slowest answer first. */
    List<Fate> suspects(int key, int minute) {
        return refused.stream()
                .filter(fate -> IntStream.of(keys.of(fate.play())).anyMatch(each -> each == key))
                .filter(fate -> minute >= fate.firstPossibleMinute() && minute <= fate.lastPossibleMinute(rules))
                .sorted(Comparator.comparingLong(
                        fate -> fate.attempts().getLast().sent().nanos()
                                - fate.attempts().getLast().answered().nanos()))
                .limit(SUSPECTS)
                .toList();
    }

    private void judgeAcknowledged(Fate fate, Attempt first) {
        int minute = first.result().minute();
        long clock = first.answered().clockAtMost();
        otherPayloads += (int) fate.attempts().stream()
                .filter(each ->
                        each.status() == Status.DUPLICATE && !each.play().equals(fate.play()))
                .count();
        if (fate.attempts().stream()
                        .filter(each -> each.status() == Status.COUNTED)
                        .count()
                > 1) {
            findings.add(P2_EXACTLY_ONCE, "counted twice: " + fate);
        } else if (fate.attempts().stream()
                .anyMatch(each -> each.status().acknowledges() && each.result().minute() != minute)) {
            findings.add(P2_EXACTLY_ONCE, "acknowledged in two minutes: " + fate);
        }
        if (minute < fate.firstPossibleMinute() || minute > Math.max(fate.ownMinute(), History.minuteOf(clock))) {
            findings.add(P2_EXACTLY_ONCE, "counted in an impossible minute: " + fate);
        }
        if (!fate.play().wellFormed()
                || fate.wasLateFromTheStart(rules)
                || fate.play().timeMillis() > clock + rules.earlinessMillis()) {
            findings.add(P2_EXACTLY_ONCE, "should have been refused: " + fate);
        }
    }

    /** Once an event is acknowledged, it is a duplicate whatever its payload, and late only once its id may be forgotten. */
    private boolean wasForgotten(Fate fate) {
        long acknowledged = fate.attempts().stream()
                .filter(each -> each.status().acknowledges() || each.status() == Status.COMMITTED)
                .mapToLong(each -> each.answered().nanos())
                .min()
                .orElse(Long.MAX_VALUE);
        return fate.attempts().stream()
                .filter(each -> each.sent().nanos() > acknowledged)
                .anyMatch(each -> UNKNOWN_TO_THE_LEDGER.contains(each.status())
                        || (each.status() == Status.LATE
                                && each.answered().clockAtMost() < fate.rememberedUntil(rules)));
    }

    private void charge(Fate fate, int minute) {
        int[] played = keys.of(fate.play());
        if (!on(spent, minute).mayHaveRoomFor(played, minute)) {
            findings.add(P4_CAPS, "acknowledged beyond the caps: " + fate);
        }
        on(spent, minute).add(played, minute);
        addToPerhapsSpent(played, minute);
        acknowledged.add(new Counted(played, minute));
    }

    private void addToPerhapsSpent(int[] played, int minute) {
        for (int kind = 0; kind < played.length; kind++) {
            on(perhapsSpent, minute, kind).add(played, minute);
        }
    }

    /**
     * Which events a rollup's own caps keep depends on the order of arrival. Where they may have refused some, a key can
     * hold at most the earliest that its cap allows.
     */
    private void expectAcknowledged() {
        Map<List<Integer>, Integer> byDayAndKey = new HashMap<>();
        Map<List<Integer>, Integer> byDayAndKind = new HashMap<>();
        acknowledged.sort(Comparator.comparingInt(Counted::minute));
        for (Counted event : acknowledged) {
            IntStream.Builder sure = IntStream.builder().add(event.keys[0]);
            for (int kind = 1; kind < event.keys.length; kind++) {
                int key = event.keys[kind];
                int nth = byDayAndKey.merge(List.of(event.minute / DAY_MINUTES, key), 1, Integer::sum);
                if (on(perhapsSpent, event.minute, kind).surelyHolds(key)) {
                    sure.add(key);
                } else if (nth <= rules.kinds().get(kind).perKey()) {
                    perhapsInRollup.add(new int[] {key}, event.minute);
                    // Each costs a point at least.
                    if (byDayAndKind.merge(List.of(event.minute / DAY_MINUTES, kind), 1, Integer::sum)
                            > rules.kinds().get(kind).points()) {
                        beyondRollupPoints.add(new int[] {kind}, event.minute);
                    }
                }
            }
            certain.add(sure.build().toArray(), event.minute);
        }
    }

    private boolean isInDoubt(Fate fate) {
        return fate.play().wellFormed()
                && fate.attempts().stream().anyMatch(attempt -> attempt.status().leavesDoubt())
                && fate.acknowledgement() == null
                && !fate.wasLateFromTheStart(rules);
    }

    /** An event that the caps had no room for is not allowed for, so counting it shows as a wrong count. */
    private void allowFor(Fate fate) {
        int[] played = keys.of(fate.play());
        int allowed = History.NO_MINUTE;
        for (int minute = fate.firstPossibleMinute(); minute <= fate.lastPossibleMinute(rules); minute++) {
            if (minute / 60 != allowed / 60 && on(spent, minute).mayHaveRoomFor(played, minute)) {
                addToPerhapsSpent(played, minute);
                if (minute / DAY_MINUTES != allowed / DAY_MINUTES) {
                    doubtful.add(played, minute);
                }
                allowed = minute;
            }
        }
    }

    private boolean isJustified(Fate fate, Attempt attempt) {
        Play play = attempt.play();
        return switch (attempt.status()) {
            case COUNTED, DUPLICATE, RETRY -> true;
            case COMMITTED -> play.wellFormed();
            case INVALID -> !play.wellFormed();
            case LATE ->
                rules.lateness()
                        .mayRefuse(
                                play.timeMillis(),
                                attempt.sent().clockAtLeast(),
                                attempt.answered().clockAtMost());
            case EARLY -> play.timeMillis() > attempt.sent().clockAtLeast() + rules.earlinessMillis();
            case CAPPED ->
                oneMinuteInEachHour(fate, attempt)
                        .anyMatch(minute -> !on(perhapsSpent, minute).surelyHasRoomFor(keys.of(play), minute));
        };
    }

    private Stream<Attempt> unexplainedCaps(Fate fate) {
        return fate.attempts().stream()
                .filter(attempt -> attempt.status() == Status.CAPPED && !isJustified(fate, attempt));
    }

    private boolean mayBeThinned(Fate fate) {
        return unexplainedCaps(fate)
                .allMatch(attempt -> oneMinuteInEachHour(fate, attempt)
                        .anyMatch(minute -> on(perhapsSpent, minute).mayBeThinned()));
    }

    /** Of the minutes in which the attempt could have been judged. */
    private static IntStream oneMinuteInEachHour(Fate fate, Attempt attempt) {
        int first = Math.max(fate.ownMinute(), attempt.sent().published() + 1);
        int last = Math.max(first, History.minuteOf(attempt.answered().clockAtMost()));
        return IntStream.rangeClosed(first / 60, last / 60).map(hour -> Math.max(first, hour * 60));
    }

    private Spending on(Map<Account, Spending> accounts, int minute) {
        return on(accounts, minute, 0);
    }

    private Spending on(Map<Account, Spending> accounts, int minute, int kind) {
        return accounts.computeIfAbsent(new Account(minute / DAY_MINUTES, kind), _ -> new Spending(rules, kind));
    }
}
