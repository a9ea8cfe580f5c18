package hushcount.server.ledger.protocol;

import static hushcount.server.ledger.Fixtures.FIELDS;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.admission.SampleAudit;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.state.ReferenceLedger;
import hushcount.server.ledger.state.ReferenceLedger.Forecast;
import hushcount.server.ledger.state.ReferenceLedger.Ruling;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.wire.HashRange;
import hushcount.wire.Stamp;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Compares a shard with {@link ReferenceLedger}. The reference takes the committed effects in the log's order, and must agree
 * that each one's event counts, or is tallied. Refusals leave nothing in the log, so for each event that waits, the oracle notes
 * what the reference would say at every moment. An answer is right if each verdict is one that the reference gave between the
 * question and the answer, and if those moments can follow each other in the order of each listener's events.
 */
final class Oracle {
    /** What an event would have been told from one moment on, until the next note. */
    private record Note(long moment, Ruling ruling, boolean changes, boolean happened) {}

    /** A batch that waits for its verdicts. */
    static final class Question {
        private final Stamp stamp;
        private final List<Event> events;
        private final boolean outranked;
        private final List<List<Note>> notes = new ArrayList<>();

        private Question(Stamp stamp, List<Event> events, boolean outranked) {
            this.stamp = stamp;
            this.events = events;
            this.outranked = outranked;
            events.forEach(_ -> notes.add(new ArrayList<>()));
        }
    }

    private record Id(long listenerHash, long id) {}

    private static final Ruling RETRY = new Ruling(Verdict.RETRY, 0);

    final Set<Verdict> seen = EnumSet.noneOf(Verdict.class);

    private final ReferenceLedger reference;
    private final Map<Id, Event> events = new HashMap<>();
    private final List<Question> open = new ArrayList<>();
    private final Set<Long> claimedCounts = new HashSet<>();
    private final Map<Long, Long> highestAsked = new HashMap<>();
    private final Map<Long, Long> highestAnswered = new HashMap<>();
    private final Map<Long, Cursor> chain = new HashMap<>();
    private final Map<Integer, Map<String, Long>> rows = new TreeMap<>();
    private final Set<Integer> children = new HashSet<>();
    private HashRange range = HashRange.ALL;
    private int openMinute;
    private long timeMillis;
    private long moment;

    Oracle(long startMillis) {
        reference = new ReferenceLedger(startMillis);
        openMinute = Minutes.of(startMillis);
    }

    Question ask(Stamp stamp, List<Event> asked) {
        asked.forEach(event -> events.merge(
                new Id(event.listenerHash(), event.id()),
                event,
                (one, other) -> one.timeMillis() > other.timeMillis() ? one : other));
        var question = new Question(stamp, asked, stamp.number() < highestAnswered.getOrDefault(stamp.producer(), 0L));
        highestAsked.merge(stamp.producer(), stamp.number(), Math::max);
        open.add(question);
        IntStream.range(0, asked.size()).forEach(at -> note(question, at, false));
        return question;
    }

    void withdraw(Question question) {
        open.remove(question);
    }

    /** For each entry that is applied, once, in the order of the log. */
    void applied(JudgedEntry entry) {
        Advance advance = entry.advance();
        reference.advance(advance.rules(), advance.timeMillis());
        reference.forgetBefore(advance.firstKeptDay());
        timeMillis = Math.max(timeMillis, advance.timeMillis());
        if (Minutes.of(timeMillis) > openMinute) {
            openMinute = Minutes.of(timeMillis);
            if (advance.splitChild() != 0 && children.add(advance.splitChild())) {
                range = range.split(2).getFirst();
            }
        }
        moment++;
        for (Question question : open) {
            IntStream.range(0, question.events.size()).forEach(at -> note(question, at, false));
        }
        for (Step step : inJudgedOrder(entry)) {
            apply(step.event, step.day, step.mark);
        }
    }

    private record Step(Event event, int day, int mark) {}

    private List<Step> inJudgedOrder(JudgedEntry entry) {
        List<Step> steps = new ArrayList<>();
        for (JudgedEntry.DayPart part : entry.days()) {
            Effects effects = part.effects();
            for (int at : effects.stream().toArray()) {
                Event event = Objects.requireNonNull(events.get(new Id(effects.listenerHash(at), effects.id(at))));
                // The reference notes a listener in the same step in which it counts or tallies her event.
                boolean isSecondEffect = SampleAudit.notes(effects.samples(at)) != 0
                        && !steps.isEmpty()
                        && steps.getLast().event.equals(event);
                if (!isSecondEffect) {
                    steps.add(new Step(event, part.day(), effects.mark(at)));
                }
            }
        }
        return steps;
    }

    private void apply(Event event, int day, int mark) {
        Forecast forecast = forecast(event);
        assertThat(forecast.changes())
                .as("%s has an effect, but is %s", event, forecast)
                .isTrue();
        Ruling ruling = forecast.ruling();
        assertThat(Effects.isCounted(mark))
                .as("%s is %s", event, ruling)
                .isEqualTo(ruling.verdict() == Verdict.COUNTED);
        if (Effects.isCounted(mark)) {
            assertThat(Minutes.firstOf(day) + Effects.minuteOf(mark)).isEqualTo(ruling.minute());
        }
        moment++;
        noteListener(event, true);
        reference.judge(event, FIELDS);
        moment++;
        noteListener(event, false);
    }

    private void noteListener(Event judged, boolean happens) {
        for (Question question : open) {
            for (int at = 0; at < question.events.size(); at++) {
                Event event = question.events.get(at);
                if (happens ? event.equals(judged) : event.user() == judged.user()) {
                    note(question, at, happens);
                }
            }
        }
    }

    private void note(Question question, int at, boolean happens) {
        Forecast forecast = forecast(question.events.get(at));
        question.notes.get(at).add(new Note(moment, forecast.ruling(), forecast.changes(), happens));
    }

    private Forecast forecast(Event event) {
        return range.contains(event.listenerHash()) ? reference.forecast(event, FIELDS) : new Forecast(RETRY, false);
    }

    void answered(Question question, Verdicts verdicts) {
        open.remove(question);
        Stamp stamp = question.stamp;
        boolean allRetry = verdicts.count(Verdict.RETRY) == verdicts.size();
        if (question.outranked) {
            assertThat(allRetry)
                    .as("a try was judged after a higher one was answered")
                    .isTrue();
        }
        highestAnswered.merge(stamp.producer(), stamp.number(), Math::max);
        if (allRetry && stamp.number() < highestAsked.getOrDefault(stamp.producer(), 0L)) {
            return;
        }
        Map<Lane, Long> reached = new HashMap<>();
        for (int at = 0; at < verdicts.size(); at++) {
            Event event = question.events.get(at);
            var told = new Ruling(verdicts.verdict(at), verdicts.minute(at));
            Lane lane = new Lane(event.user(), Minutes.day(Minutes.of(event.timeMillis())));
            reached.put(lane, momentOf(event, told, question.notes.get(at), reached.getOrDefault(lane, 0L)));
            seen.add(told.verdict());
        }
    }

    /**
     * Events whose order the log shows. An entry keeps its effects by day, and those of two days do not bear on each other, so
     * their order is lost.
     */
    private record Lane(int user, int dayOfEvent) {}

    /** The first moment from which the listener's next event can have been judged. */
    private long momentOf(Event event, Ruling told, List<Note> notes, long earliest) {
        for (int at = 0; at < notes.size(); at++) {
            Note note = notes.get(at);
            long end = at + 1 < notes.size() ? notes.get(at + 1).moment : Long.MAX_VALUE;
            if (note.ruling.equals(told) && end > earliest && (note.happened || !note.changes)) {
                if (told.verdict() != Verdict.COUNTED || claimedCounts.add(note.moment)) {
                    return Math.max(earliest, note.moment + (note.happened ? 1 : 0));
                }
            }
        }
        throw new AssertionError(
                "%s was told %s, which is not so from moment %d on: %s".formatted(event, told, earliest, notes));
    }

    /** A request's time was answered as logged. */
    void requireTime(long millis) {
        assertThat(timeMillis).as("the logged time").isGreaterThanOrEqualTo(millis);
    }

    /** For each chunk that any copy cuts. */
    void cut(Chunk chunk) {
        Cursor next = chunk.header().next();
        Cursor known = chain.putIfAbsent(next.seq(), next);
        if (known != null) {
            assertThat(next).as("a copy's chunk").isEqualTo(known);
            return;
        }
        Fixtures.sums(Fixtures.slices(chunk))
                .forEach(
                        (key, sum) -> rows.computeIfAbsent(chunk.header().from().openMinute(), _ -> new HashMap<>())
                                .merge(key, sum, Long::sum));
    }

    /** Once every minute with events is sealed. */
    void compareRows() {
        assertThat(rows).as("the rows").isEqualTo(reference.counts());
    }
}
