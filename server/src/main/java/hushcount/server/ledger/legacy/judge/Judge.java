package hushcount.server.ledger.legacy.judge;

import static hushcount.server.ledger.legacy.table.EventBlock.CAPACITY;

import hushcount.formats.Minutes;
import hushcount.privacy.Parameters;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.CapRule;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.legacy.table.EventBlock;
import hushcount.server.ledger.legacy.table.ListenerDay;
import hushcount.server.ledger.state.BlockKeys;
import hushcount.server.ledger.state.BlockRows;
import hushcount.server.ledger.state.CompiledDayRules;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Outflow;
import hushcount.server.ledger.state.RowSink;
import hushcount.server.ledger.state.Standing;
import hushcount.wire.EventBatch;
import hushcount.wire.EventColumns;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives events their verdicts, and counts those that pass, as if one by one. It looks a whole block of events up, and then
 * decides and stores it in <i>runs</i>, whose events count in one minute and have different listeners. Most blocks are one run.
 */
final class Judge {
    /** An event has this verdict until something speaks against it. */
    private static final byte COUNTED = Verdict.COUNTED.code();

    private final Days days;
    private final Outflow outflow;
    private final List<CompiledDayRules> books = new ArrayList<>();

    private final EventBlock block = new EventBlock(Parameters.MAX_KEYS);
    private final EventColumns events = block.events;
    private final Runs runs = new Runs();
    private final BlockKeys keys;
    private final BlockRows rows;
    private final byte[] codes = new byte[CAPACITY];
    private final int[] minutes = new int[CAPACITY];
    /** The events that are late, or not of the open minute, or lack a field. */
    private final int[] unusual = new int[CAPACITY];

    private final int[] undecided = new int[CAPACITY];

    /** @param sink takes the rows to the outflow */
    Judge(Genesis.HashKey countKey, Days days, Outflow outflow, RowSink sink) {
        this.days = days;
        this.outflow = outflow;
        this.keys = new BlockKeys(countKey, events);
        this.rows = new BlockRows(countKey, events, keys, sink);
    }

    /** Events that this shard cannot judge now are left at {@link Verdict#RETRY}, as are those of days after the last. */
    Verdicts judge(Standing now, EventBatch batch, int lastDay) {
        Verdicts verdicts = new Verdicts(batch.count());
        turnBooksTo(now, batch, lastDay);
        CompiledDayRules today = bookOf(Minutes.day(now.openMinute()));
        if (today != null && now.hasBegun()) {
            for (EventBatch.Cursor cursor = batch.cursor(); cursor.fill(events, now.range()); ) {
                keys.copy(cursor.array());
                judgeBlock(now, today);
                verdicts.setAll(events.indexes, codes, minutes, events.size());
            }
        }
        return verdicts;
    }

    private void turnBooksTo(Standing now, EventBatch batch, int lastDay) {
        books.removeIf(book -> book.rules.day() < Minutes.day(now.openMinute()) || book.rules.day() > lastDay);
        for (DayRules rules : now.rules()) {
            if (rules.day() <= lastDay && bookOf(rules.day()) == null) {
                books.add(new CompiledDayRules(rules));
            }
        }
        books.forEach(book -> book.turnTo(batch));
    }

    private void judgeBlock(Standing now, CompiledDayRules today) {
        int size = events.size();
        runs.cut(events.listenerHashes, size);
        checkTimes(now, today);
        if (today.hasAllFields()) {
            keys.make(today);
            tellOfKeys(today, 0, size);
        }
        find(today, 0, size);
        for (int from = 0, to; from < size; from = to) {
            to = runs.endOf(from);
            if (codes[from] == COUNTED && minutes[from] != now.openMinute()) {
                judgeAhead(now, today, from);
            } else {
                if (from > 0) {
                    find(today, from, from + 1);
                }
                judgeRun(now, today, from, to, now.openMinute());
            }
        }
        rows.addOpen(today, now.openMinute(), size);
    }

    private void tellOfKeys(CompiledDayRules book, int from, int to) {
        for (int key = 0; key < book.keyCount(); key++) {
            block.setKeys(key, keys.hashes()[key], from, to);
        }
    }

    /** See {@link Ledger#findCounted}. */
    void findCounted(EventColumns asked, int[] countedMinutes) {
        int size = asked.size();
        System.arraycopy(asked.listenerHashes, 0, events.listenerHashes, 0, size);
        System.arraycopy(asked.listenerTags, 0, events.listenerTags, 0, size);
        System.arraycopy(asked.fingerprints, 0, events.fingerprints, 0, size);
        Arrays.fill(minutes, -1);
        for (int index = 0; index < days.size(); index++) {
            days.table(index).findIds(block, 0, size);
            markDuplicates(days.table(index), Minutes.firstOf(days.day(index)), 0, size);
        }
        System.arraycopy(minutes, 0, countedMinutes, 0, size);
    }

    private void checkTimes(Standing now, CompiledDayRules today) {
        Arrays.fill(codes, COUNTED);
        Arrays.fill(minutes, now.openMinute());
        long latestMillis = now.timeMillis() + today.rules.earlinessMillis();
        long usualEnd = Math.min(latestMillis + 1, Minutes.startMillis(now.openMinute() + 1));
        int count = listOutside(now.horizonMillis(), today.hasAllFields() ? usualEnd : 0);
        for (int at = 0; at < count; at++) {
            checkTime(now, unusual[at], latestMillis);
        }
    }

    private int listOutside(long fromMillis, long toMillis) {
        int count = 0;
        for (int event = 0, size = events.size(); event < size; event++) {
            long millis = events.timesMillis[event];
            unusual[count] = event;
            count += (int) (((millis - fromMillis) | (toMillis - 1 - millis)) >>> (Long.SIZE - 1));
        }
        return count;
    }

    private void checkTime(Standing now, int event, long latestMillis) {
        long millis = events.timesMillis[event];
        minutes[event] = now.minuteFor(millis);
        CompiledDayRules book = bookOf(Minutes.day(minutes[event]));
        if (millis < now.horizonMillis()) {
            codes[event] = Verdict.LATE.code();
        } else if (millis > latestMillis) {
            codes[event] = Verdict.EARLY.code();
        } else if (book == null || !book.hasAllFields()) {
            codes[event] = Verdict.RETRY.code();
        } else {
            runs.isolate(event);
        }
    }

    /** Seeks the events in the table that they would count in, and their ids in the other days' too. */
    private void find(CompiledDayRules book, int from, int to) {
        for (int index = 0; index < days.size(); index++) {
            if (days.day(index) == book.rules.day()) {
                days.table(index).find(block, from, to);
            } else {
                days.table(index).findIds(block, from, to);
            }
        }
    }

    /** Judges an event of a later minute, which is a run by itself. */
    private void judgeAhead(Standing now, CompiledDayRules today, int event) {
        int minute = minutes[event];
        CompiledDayRules book = Objects.requireNonNull(bookOf(Minutes.day(minute)));
        if (book != today) {
            keys.makeAnew(book, event);
            tellOfKeys(book, event, event + 1);
        }
        find(book, event, event + 1);
        judgeRun(now, book, event, event + 1, minute);
        rows.addAhead(book, minute, event);
    }

    private void judgeRun(Standing now, CompiledDayRules book, int from, int to, int minute) {
        for (int index = days.size() - 1; index >= 0; index--) {
            markDuplicates(days.table(index), Minutes.firstOf(days.day(index)), from, to);
        }
        ListenerDay table = days.find(book.rules.day());
        if (table == null && IntStream.range(from, to).anyMatch(event -> codes[event] == COUNTED)) {
            table = days.open(book.rules.day(), book.rules.calibration().parameters(), now.range());
            table.find(block, from, events.size());
        }
        if (table != null) {
            boolean hasRoom = outflow.hasRoomFor(minute);
            int left = countFirstPlays(book.admission, table, from, to, minute, hasRoom);
            charge(book, table, left, minute, hasRoom);
            table.store(block);
        }
    }

    private void markDuplicates(ListenerDay table, int firstMinute, int from, int to) {
        for (int event = from; event < to; event++) {
            int counted = table.countedMinute(event);
            if (counted >= 0) {
                codes[event] = Verdict.DUPLICATE.code();
                minutes[event] = firstMinute + counted;
            }
        }
    }

    /** Returns how many events it has left in {@link #undecided}. */
    private int countFirstPlays(Admission admission, ListenerDay table, int from, int to, int minute, boolean hasRoom) {
        int minuteOfDay = Minutes.ofDay(minute);
        int left = 0;
        for (int event = from; event < to; event++) {
            if (codes[event] != COUNTED) {
                continue;
            }
            if (hasRoom && table.noteIfFirstPlay(block, event, admission, minuteOfDay)) {
                rows.count(event, 1);
            } else {
                undecided[left++] = event;
            }
        }
        return left;
    }

    /** Listeners share the room for rows, so a lack of it may put an event off but never changes what the event adds. */
    private void charge(CompiledDayRules book, ListenerDay table, int count, int minute, boolean hasRoom) {
        Admission admission = book.admission;
        int minuteOfDay = Minutes.ofDay(minute);
        for (int at = 0; at < count; at++) {
            int event = undecided[at];
            admission.preferred = keys.isPreferred(event, book);
            long id = events.fingerprints[event];
            table.readStates(event, admission);
            CapRule.Fit fit =
                    admission.fit(minuteOfDay, Minutes.of(events.timesMillis[event]) - (minute - minuteOfDay), id);
            rows.turnTo(event);
            if (fit != CapRule.Fit.FITS
                    && (!admission.samplesRefusal(minuteOfDay, id) || table.wasTallied(block, event))) {
                codes[event] = verdictFor(fit).code();
            } else if (!hasRoom) {
                codes[event] = Verdict.RETRY.code();
            } else if (fit == CapRule.Fit.FITS) {
                int countedKeys = admission.count(minuteOfDay, id, events.listenerHashes[event], rows);
                rows.count(event, countedKeys);
                table.noteCounted(block, event, admission, countedKeys, minuteOfDay);
            } else {
                codes[event] = verdictFor(fit).code();
                admission.sampleRefusal(minuteOfDay, id, rows);
                table.noteTallied(block, event, admission, minuteOfDay);
            }
        }
    }

    private static Verdict verdictFor(CapRule.Fit fit) {
        return switch (fit) {
            case FITS -> Verdict.COUNTED;
            case PER_KEY -> Verdict.CAPPED_PER_KEY;
            case POINTS -> Verdict.CAPPED_POINTS;
            case PER_HOUR -> Verdict.CAPPED_PER_HOUR;
        };
    }

    private @Nullable CompiledDayRules bookOf(int day) {
        for (int index = 0; index < books.size(); index++) {
            if (books.get(index).rules.day() == day) {
                return books.get(index);
            }
        }
        return null;
    }
}
