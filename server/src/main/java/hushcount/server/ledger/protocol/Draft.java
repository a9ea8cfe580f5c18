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
    /** One day's bytes. An epoch keeps those of the open day for its next draft, so they are neither cleared nor collected. */
    record Buffers(ByteWriter effects, ByteWriter rows, ByteWriter packs) {
        Buffers() {
            this(new ByteWriter(), new ByteWriter(), new ByteWriter());
        }
    }

    /** What the events add to one day. */
    final class Day {
        final ByteWriter effects;

        private final int day;

        private final Rows.Writer rows;
        private final IdIndex index = new IdIndex();
        private long bytesAhead;

        private Day(int day, Buffers buffers) {
            this.day = day;
            effects = buffers.effects;
            effects.clear();
            rows = new Rows.Writer(buffers.rows);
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
    private final Buffers ofOpenDay;
    private final List<Stamp> stamps = new ArrayList<>();
    private final List<Day> days = new ArrayList<>();
    private long roomAhead;
    private int rowBytes;

    /** Nearly every event asks for the same part as the one before. */
    private @Nullable Day lastPart;
    /** Those of the other parts. */
    private int otherEffectBytes;

    Draft(Position position, Advance advance, int openMinute, long roomAhead, Buffers ofOpenDay) {
        this.ofOpenDay = ofOpenDay;
        this.position = position;
        this.advance = advance;
        this.openMinute = openMinute;
        this.roomAhead = roomAhead;
    }

    void add(Stamp stamp) {
        stamps.add(stamp);
    }

    /** The part for a minute's day, which is made if there is none. */
    Day partFor(int minute) {
        return lastPart != null && lastPart.day == Minutes.day(minute) ? lastPart : turnTo(Minutes.day(minute));
    }

    private Day turnTo(int day) {
        Day part = find(day);
        if (part == null) {
            part = new Day(day, day == Minutes.day(openMinute) ? ofOpenDay : new Buffers());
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

    /** About the entry's size before its effects are packed. */
    int bytes() {
        return rowBytes + otherEffectBytes + (lastPart == null ? 0 : lastPart.effects.size());
    }

    /** Returns the encoded entry, and leaves its effects where later look-ups and openings find them. The buffers are then free. */
    byte[] finish(Recent recent) {
        days.removeIf(part -> part.effects.size() == 0);
        List<JudgedEntry.DayPart> parts = days.stream()
                .map(part -> new JudgedEntry.DayPart(part.day, part.rows.view(), part.effects()))
                .toList();
        for (Day part : days) {
            var kept = new Effects(part.effects.toByteArray(), 0, part.effects.size());
            recent.add(position, part.day, kept, part.index, part.bytesAhead);
        }
        return new JudgedEntry(position, advance, stamps, parts).encode(ofOpenDay.packs);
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
