package hushcount.server.ledger.state;

import hushcount.formats.Minutes;
import hushcount.server.view.Origin;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The small part of a shard's state, as one value that other threads may read.
 *
 * @param timeMillis the latest time in the log
 * @param horizonMillis days that end at or before it are forgotten, and events before it are late unless their day accepts them
 * @param rules of the open minute's day and later ones
 * @param children the shards that were split from this one
 */
public record Standing(
        HashRange range,
        int openMinute,
        long timeMillis,
        long horizonMillis,
        List<DayRules> rules,
        List<Integer> children) {
    /** Of a shard that begins empty. */
    public static Standing first(Origin origin, Origin.Shard shard) {
        return new Standing(shard.range(), origin.firstMinute(), 0, origin.notBeforeMillis(), List.of(), List.of());
    }

    public Optional<DayRules> rulesOf(int day) {
        return rules.stream().filter(known -> known.day() == day).findFirst();
    }

    /** Whether logging the controller's rules would add something: their day, or a rise of its caps. */
    public boolean lacks(DayRules planned) {
        return rulesOf(planned.day())
                .map(logged -> !logged.following(planned, openMinute).equals(logged))
                .orElse(true);
    }

    /** Whether every event is now judged as at that time, with no retry for lack of a plan. */
    public boolean hasReached(long millis) {
        if (timeMillis < millis || !hasBegun()) {
            return timeMillis >= millis;
        }
        return rulesOf(Minutes.day(openMinute))
                .flatMap(today -> rulesOf(Minutes.day(Minutes.of(timeMillis + today.earlinessMillis()))))
                .isPresent();
    }

    /** Whether some event of the batch would count in a day whose keys need a field that the batch lacks. */
    public boolean lacksField(EventBatch batch) {
        for (DayRules day : rules) {
            if (!batch.fields().containsAll(day.calibration().parameters().fields())) {
                for (EventBatch.Cursor event = batch.cursor(); event.next(); ) {
                    if (Minutes.day(minuteFor(event.timeMillis())) == day.day()) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Whether the entry takes the horizon into a later day, so that the earlier ones' listeners must go. */
    public boolean forgetsDayAt(Entry entry) {
        return forgetsDayBy(after(entry.rules(), entry.timeMillis()));
    }

    public boolean forgetsDayBy(Standing later) {
        return horizonMillis > 0 && later.firstKeptDay() > firstKeptDay();
    }

    public int firstKeptDay() {
        return Minutes.day(Minutes.of(horizonMillis));
    }

    /**
     * Whether an event of that time is too old to count. An event never counts before its own day, so the open day's ids tell of
     * every event of that day whether it has counted, unless a replica has erased them early.
     */
    public boolean isLate(long eventMillis, DayRules today) {
        return eventMillis < horizonMillis
                && !(today.wholeDay()
                        && firstKeptDay() <= today.day()
                        && eventMillis >= Minutes.startMillis(Minutes.firstOf(today.day())));
    }

    /** Marks the late events whose days are forgotten by now. */
    public void markForgotten(EventBatch batch, Verdicts verdicts) {
        if (verdicts.count(Verdict.LATE) == 0) {
            return;
        }
        long firstKeptMillis = Minutes.startMillis(Minutes.firstOf(firstKeptDay()));
        for (EventBatch.Cursor event = batch.cursor(); event.next(); ) {
            if (event.timeMillis() < firstKeptMillis) {
                verdicts.markMayHaveCounted(event.index());
            }
        }
    }

    /** A shard that was made ahead of its first minute judges nothing until the clock gets there. */
    public boolean hasBegun() {
        return timeMillis >= Minutes.startMillis(openMinute);
    }

    /** The minute that an event of that time counts in, if it counts. */
    public int minuteFor(long eventMillis) {
        return Math.max(openMinute, Minutes.of(eventMillis));
    }

    /** Takes in an entry's rules and time. The time never goes back, nor the horizon into a day that is forgotten. */
    public Standing after(List<DayRules> news, long loggedMillis) {
        long time = Math.max(timeMillis, loggedMillis);
        int open = Math.max(openMinute, Minutes.of(time));
        List<DayRules> known = new ArrayList<>();
        long horizon = horizonMillis;
        for (DayRules day : Stream.concat(rules.stream(), news.stream()).toList()) {
            if (day.day() >= Minutes.day(open) && known.stream().noneMatch(other -> other.day() == day.day())) {
                known.add(news.stream()
                        .filter(planned -> planned.day() == day.day())
                        .reduce(day, (logged, planned) -> logged.following(planned, openMinute)));
                if (day.day() == Minutes.day(open)) {
                    long earliest = day.reachesBack() ? Minutes.startMillis(Minutes.firstOf(firstKeptDay())) : horizon;
                    horizon = Math.max(earliest, time - day.latenessMillis());
                }
            }
        }
        return new Standing(range, open, time, horizon, List.copyOf(known), children);
    }

    public Standing forgettingBefore(int day) {
        long horizon = Math.max(horizonMillis, Minutes.startMillis(Minutes.firstOf(day)));
        return new Standing(range, openMinute, timeMillis, horizon, rules, children);
    }

    /** The parent's, after a child has taken the upper half of its range. */
    public Standing withoutChild(int child) {
        return with(
                range.split(2).getFirst(),
                Stream.concat(children.stream(), Stream.of(child)).toList());
    }

    public Standing with(HashRange newRange, List<Integer> newChildren) {
        return new Standing(newRange, openMinute, timeMillis, horizonMillis, rules, newChildren);
    }

    public void writeTo(ByteWriter out) {
        out.writeLong(range.first()).writeLong(range.last());
        out.writeInt(openMinute).writeLong(timeMillis).writeLong(horizonMillis);
        DayRules.writeAll(rules, out);
        out.writeVarint(children.size());
        children.forEach(out::writeVarint);
    }

    public static Standing readFrom(ByteReader in) {
        return new Standing(
                new HashRange(in.readLong(), in.readLong()),
                in.readInt(),
                in.readLong(),
                in.readLong(),
                DayRules.readAll(in),
                Stream.generate(in::readVarint).limit(in.readCount()).toList());
    }
}
