package hushcount.bench.faults.judge;

import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Exchange;
import hushcount.bench.faults.history.History.Moment;
import hushcount.bench.faults.history.History.Play;
import hushcount.bench.faults.history.History.Result;
import hushcount.bench.faults.history.History.Status;
import hushcount.bench.faults.history.Rules;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One event, and every attempt to send it, in the order of sending. Its payload is the first attempt's. */
record Fate(Play play, List<Attempt> attempts) {
    record Attempt(Exchange exchange, Play play, Result result) {
        Status status() {
            return result.status();
        }

        Moment sent() {
            return exchange.sent();
        }

        Moment answered() {
            return exchange.answered();
        }

        @Override
        public String toString() {
            return "%s%s via %s between %s and %s"
                    .formatted(
                            status(),
                            status().acknowledges() ? " in " + History.startOf(result.minute()) : "",
                            exchange.via(),
                            Instant.ofEpochMilli(sent().clockAtLeast()),
                            Instant.ofEpochMilli(answered().clockAtMost()));
        }
    }

    static Collection<List<Fate>> byUser(Collection<Exchange> exchanges) {
        Map<Integer, Fate> fates = new HashMap<>();
        Map<Integer, List<Fate>> users = new HashMap<>();
        for (Exchange exchange : exchanges.stream()
                .sorted(Comparator.comparingLong(each -> each.sent().nanos()))
                .toList()) {
            for (int i = 0; i < exchange.plays().size(); i++) {
                Play play = exchange.plays().get(i);
                fates.computeIfAbsent(play.id(), _ -> new Fate(play, new ArrayList<>(1)))
                        .attempts
                        .add(new Attempt(exchange, play, exchange.results().get(i)));
            }
        }
        fates.values()
                .forEach(fate -> users.computeIfAbsent(fate.play().user(), _ -> new ArrayList<>())
                        .add(fate));
        return users.values();
    }

    /** The acknowledgement that arrived first. */
    @Nullable
    Attempt acknowledgement() {
        return attempts.stream()
                .filter(attempt -> attempt.status().acknowledges())
                .min(Comparator.comparingLong(attempt -> attempt.answered().nanos()))
                .orElse(null);
    }

    int ownMinute() {
        return History.minuteOf(play.timeMillis());
    }

    /** No attempt can count it in a minute that had been read before the first was sent. */
    int firstPossibleMinute() {
        return Math.max(ownMinute(), attempts.getFirst().sent().published() + 1);
    }

    /** In any later minute it would have been late. */
    int lastPossibleMinute(Rules rules) {
        return History.minuteOf(rules.lateness().lastChance(play.timeMillis()));
    }

    /** Its id is known until its day is past the lateness. */
    long rememberedUntil(Rules rules) {
        int midnight = (ownMinute() / History.DAY_MINUTES + 1) * History.DAY_MINUTES;
        return rules.lateness().lastChance(History.startOf(midnight).toEpochMilli());
    }

    boolean wasLateFromTheStart(Rules rules) {
        return rules.lateness().lastChance(play.timeMillis())
                < attempts.getFirst().sent().clockAtLeast();
    }

    @Override
    public String toString() {
        List<String> answered = attempts.stream()
                .filter(attempt -> attempt.status() != Status.RETRY)
                .map(attempt -> attempt + (attempt.play().equals(play) ? "" : " as " + attempt.play()))
                .toList();
        return "event %d of user %d on key %d at %s, sent %d times: %s"
                .formatted(
                        play.id(),
                        play.user(),
                        play.key(),
                        Instant.ofEpochMilli(play.timeMillis()),
                        attempts.size(),
                        answered);
    }
}
