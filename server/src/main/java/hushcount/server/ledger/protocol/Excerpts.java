package hushcount.server.ledger.protocol;

import hushcount.server.ledger.files.IdQueries;
import hushcount.server.ledger.files.RangeIndex;
import hushcount.server.ledger.files.Ranges;
import hushcount.server.ledger.files.Reading;
import hushcount.server.ledger.files.SlotInfo;
import hushcount.server.ledger.slot.Slot;
import hushcount.wire.EventBatch;
import hushcount.wire.EventColumns;
import hushcount.wire.HashRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What stands in for the slots that are not open, during one {@link Pass}. An excerpt has only the listeners of that pass's events, so it
 * costs by the events and not by the slot's size. It is thrown away afterwards, since the log and the files get all that it has judged.
 */
final class Excerpts {
    private static final int BLOCK_EVENTS = 256;

    /** A stored slot that is closed, and the events that need it. */
    static final class Part {
        final DaySlots day;
        final HashRange range;
        final IdQueries events = new IdQueries();
        private final long wholeBytes;

        @Nullable
        Slot slot;

        private Part(DaySlots day, HashRange range, long wholeBytes) {
            this.day = day;
            this.range = range;
            this.wholeBytes = wholeBytes;
        }

        private long expectedBytes() {
            return Math.min(wholeBytes, events.size() * day.excerptBytesOfListener);
        }
    }

    /** One day's parts, in order. */
    private record Closed(List<Part> parts, RangeIndex ranges) {
        @Nullable
        Part at(long hash) {
            Part part = parts.get(ranges.numberOf(hash));
            return part.range.contains(hash) ? part : null;
        }
    }

    /** The listeners of the pass. */
    final HashRange range;

    private final Map<Integer, Closed> byDay = new TreeMap<>();
    private final Map<Integer, List<HashRange>> gaps;

    /** Takes as much of the wanted range, from its start, as keeps the excerpts within about so many bytes. */
    Excerpts(Collection<DaySlots> days, Reading files, HashRange wanted, List<EventBatch> batches, long mostBytes) {
        for (DaySlots day : days) {
            List<Part> parts = closedSlotsOf(day, files, wanted);
            if (!parts.isEmpty()) {
                byDay.put(
                        day.day,
                        new Closed(
                                parts,
                                new RangeIndex(
                                        parts.stream().map(part -> part.range).toList())));
            }
        }
        if (!byDay.isEmpty()) {
            sortOut(batches, wanted);
        }
        range = new HashRange(wanted.first(), lastHashWithin(mostBytes, wanted));
        gaps = gapsOf(days);
    }

    /** Those that the pass must read. */
    List<Part> needed() {
        return parts().stream()
                .filter(part -> part.events.size() > 0 && Ranges.overlap(part.range, range))
                .toList();
    }

    /** Whether just the same slots are still closed. One that had opened meanwhile would miss what its excerpt judges. */
    boolean stillComplete(Collection<DaySlots> days) {
        return gapsOf(days).equals(gaps);
    }

    /** Gives each of the pass's events its slot of that day: the open one, or else the excerpt. */
    void find(DaySlots day, EventColumns events, Slot[] slotOfEvent) {
        day.find(events, slotOfEvent);
        Closed closed = byDay.get(day.day);
        for (int event = 0; closed != null && event < events.size(); event++) {
            Part part = closed.at(events.listenerHashes[event]);
            if (part != null) {
                slotOfEvent[event] = Objects.requireNonNull(part.slot);
            }
        }
    }

    void close() {
        parts().stream().map(part -> part.slot).filter(Objects::nonNull).forEach(Slot::close);
    }

    private static List<Part> closedSlotsOf(DaySlots day, Reading files, HashRange wanted) {
        List<Part> parts = new ArrayList<>();
        for (HashRange gap : day.gapsIn(wanted)) {
            if (!files.days().contains(day.day)) {
                throw new IllegalStateException("a day without files must have its slot open");
            }
            for (SlotInfo stored : files.slots(day.day)) {
                if (Ranges.overlap(stored.range(), gap)) {
                    parts.add(new Part(day, Ranges.common(stored.range(), gap), stored.bytesWhenOpen()));
                }
            }
        }
        return parts;
    }

    private void sortOut(List<EventBatch> batches, HashRange wanted) {
        var block = new EventColumns(BLOCK_EVENTS);
        for (EventBatch batch : batches) {
            for (EventBatch.Cursor cursor = batch.cursor(); cursor.fill(block, wanted); ) {
                byDay.values().forEach(closed -> sortOut(block, closed));
            }
        }
    }

    private static void sortOut(EventColumns block, Closed closed) {
        for (int event = 0; event < block.size(); event++) {
            Part part = closed.at(block.listenerHashes[event]);
            if (part != null) {
                var _ = part.events.add(
                        block.listenerHashes[event], block.listenerTags[event], block.fingerprints[event]);
            }
        }
    }

    private long lastHashWithin(long mostBytes, HashRange wanted) {
        long bytes = 0;
        for (Part part : parts()) {
            bytes += part.expectedBytes();
            if (bytes > mostBytes && part.range.first() != wanted.first()) {
                return part.range.first() - 1;
            }
        }
        return wanted.last();
    }

    private Map<Integer, List<HashRange>> gapsOf(Collection<DaySlots> days) {
        Map<Integer, List<HashRange>> found = new TreeMap<>();
        days.forEach(day -> found.put(day.day, day.gapsIn(range)));
        found.values().removeIf(List::isEmpty);
        return found;
    }

    /** By their first hashes. */
    private List<Part> parts() {
        return byDay.values().stream()
                .flatMap(closed -> closed.parts.stream())
                .sorted(Comparator.comparing(part -> part.range.first(), Long::compareUnsigned))
                .toList();
    }
}
