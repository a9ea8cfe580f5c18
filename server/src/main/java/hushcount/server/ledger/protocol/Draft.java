package hushcount.server.ledger.protocol;

import hushcount.formats.Minutes;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.state.Outflow;
import hushcount.wire.ByteWriter;
import hushcount.wire.Stamp;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entry that a leader is filling as it judges. */
final class Draft {
    /** About what fills an entry. */
    private static final int MOST_EXPECTED_EVENTS = 1 << 15;

    /** What the events add to one day. */
    final class Day {
        final ByteWriter effects;

        private final int day;

        private final Rows.Writer rows;
        private final IdIndex index = new IdIndex();
        private long bytesAhead;

        private Day(int day, int effectBytes) {
            this.day = day;

            int events = day == Minutes.day(openMinute) ? expectedEvents : 0;
            effects = new ByteWriter(events * effectBytes);
            // A row is usually shorter than its effect.
            rows = new Rows.Writer(events * effectBytes);
        }

        void addRow(int minute, byte[] key, int offset, int length) {
            rows.add(minute, key, offset, length);
            rowBytes += length + 1;
            if (minute != openMinute) {
                bytesAhead += Outflow.mostBytesOfRow(length);
                roomAhead -= Outflow.mostBytesOfRow(length);
            }
        }

        private Effects effects() {
            return Effects.in(effects);
        }
    }

    final Position position;

    private final Advance advance;
    private final int openMinute;
    private final List<Stamp> stamps = new ArrayList<>();
    private final List<Day> days = new ArrayList<>();
    private long roomAhead;
    private int rowBytes;
    private int expectedEvents;
    /** Nearly every event asks for the same part as the one before. */
    private @Nullable Day lastPart;
    /** Those of the other parts. */
    private int otherEffectBytes;

    Draft(Position position, Advance advance, int openMinute, long roomAhead) {
        this.position = position;
        this.advance = advance;
        this.openMinute = openMinute;
        this.roomAhead = roomAhead;
    }

    /** Sizes the buffers that are yet to be made, so that they need not grow. */
    void expect(int events) {
        expectedEvents = Math.min(events, MOST_EXPECTED_EVENTS);
    }

    void add(Stamp stamp) {
        stamps.add(stamp);
    }

    /** The part for a minute's day, which is made if there is none. */
    Day partFor(int minute, int usualEffectBytes) {
        return lastPart != null && lastPart.day == Minutes.day(minute)
                ? lastPart
                : turnTo(Minutes.day(minute), usualEffectBytes);
    }

    private Day turnTo(int day, int usualEffectBytes) {
        Day part = find(day);
        if (part == null) {
            part = new Day(day, usualEffectBytes);
            days.add(part);
        }
        lastPart = part;
        otherEffectBytes = days.stream().mapToInt(each -> each.effects.size()).sum() - part.effects.size();
        return part;
    }

    /** Every copy holds the rows of later minutes in memory, so there is a limit to them. */
    boolean hasRoomFor(int minute) {
        return minute == openMinute || roomAhead > 0;
    }

    int markOf(int day, long listenerHash, int listenerTag, long id) {
        Day part = find(day);
        return part == null ? Effects.NO_MARK : part.index.markOf(part.effects(), listenerHash, listenerTag, id);
    }

    /** About the entry's size. */
    int bytes() {
        return rowBytes + otherEffectBytes + (lastPart == null ? 0 : lastPart.effects.size());
    }

    /** Ends the draft, and leaves its effects where later look-ups and openings find them. */
    JudgedEntry finish(Recent recent) {
        days.removeIf(part -> part.effects.size() == 0);
        days.forEach(part -> recent.add(position, part.day, part.effects(), part.index, part.bytesAhead));
        return new JudgedEntry(
                position,
                advance,
                stamps,
                days.stream()
                        .map(part -> new JudgedEntry.DayPart(part.day, part.rows.view(), part.effects()))
                        .toList());
    }

    private @Nullable Day find(int day) {
        for (int at = 0; at < days.size(); at++) {
            if (days.get(at).day == day) {
                return days.get(at);
            }
        }
        return null;
    }
}
