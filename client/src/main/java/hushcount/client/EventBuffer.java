package hushcount.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.wire.EventRules;
import hushcount.wire.EventRules.TextFault;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Events on their way to the client, with no object per event. For each event, {@link #set} its columns and then
 * {@link #add} it. A bad event keeps its place and gets the verdict {@code invalid}. One thread fills a buffer, and it
 * is sent once.
 */
public final class EventBuffer {
    public static final int EVENT_ID = 0;
    public static final int USER = 1;

    private static final int UNSET = -1;
    private static final byte[] NOT_UTF8 = {(byte) 0xff};

    /**
     * What a buffer hands over when it is sent.
     *
     * @param invalid why events were invalid whatever the cluster's fields, by their index; they are in no run
     * @param unread the same for those that are invalid if the cluster still needs all of the fields
     * @param followsRoute whether the caller was asked only for the fields that the cluster needed then
     */
    record Contents(
            int size,
            List<String> fields,
            List<EventRun> runs,
            Map<Integer, String> invalid,
            Map<Integer, String> unread,
            boolean followsRoute) {}

    /** A column's value. It names its event, so that nothing need be cleared between events. */
    private static final class Cell {
        byte[] bytes = NOT_UTF8;
        int offset;
        int length;
        int event = UNSET;

        /** Negative if the value is missing. */
        int lengthFor(int wantedEvent) {
            return event == wantedEvent ? length : UNSET;
        }
    }

    private final ShardIndex shards;
    private final BlockPool blocks;
    /** The cluster's come first, so that the usual run is sent as it is. */
    private final List<String> fields;

    private final boolean followsRoute;
    private final List<String> columns;
    private final Cell[] cells;
    private final Cell eventId;
    private final Cell user;
    private final Cell[] cellOfField;
    private List<EventRun> runs = new ArrayList<>();
    private Map<Integer, String> invalid = new HashMap<>();
    private Map<Integer, String> unread = new HashMap<>();
    private volatile @Nullable Verdicts soFar;
    private @Nullable EventBlock block; // null once sent
    private int size;

    /** The columns are the given fields, and then any others that the route needs. */
    EventBuffer(ShardIndex shards, BlockPool blocks, List<String> given, boolean followsRoute, int expectedEvents) {
        this.shards = shards;
        this.blocks = blocks;
        this.followsRoute = followsRoute;
        List<String> needed = shards.route().fields();
        fields = union(needed, given);
        columns = union(List.of("event_id", "user"), union(given, needed));
        cells = Stream.generate(Cell::new).limit(columns.size()).toArray(Cell[]::new);
        eventId = cells[EVENT_ID];
        user = cells[USER];
        cellOfField =
                fields.stream().map(field -> cells[columns.indexOf(field)]).toArray(Cell[]::new);
        block = blocks.take(expectedEvents, shards.route().shards().size());
    }

    private static List<String> union(List<String> first, List<String> second) {
        return first.equals(second)
                ? first
                : List.copyOf(Stream.concat(first.stream(), second.stream())
                        .distinct()
                        .toList());
    }

    /** The names of the columns: {@code event_id}, {@code user}, and then the fields. */
    public List<String> columns() {
        return columns;
    }

    /** The number of a column, or -1 if this buffer has no use for it. */
    public int column(String name) {
        return columns.indexOf(name);
    }

    /** Gives the next event a value, as UTF-8. The bytes are read by {@link #add}, and must not change until then. */
    @SuppressWarnings("ReferenceEquality")
    public EventBuffer set(int column, byte[] bytes, int offset, int length) {
        Cell cell = cells[column];
        // Mostly the same array again, and storing a reference costs the collector's barrier.
        if (cell.bytes != bytes) {
            cell.bytes = bytes;
        }
        cell.offset = Objects.checkFromIndexSize(offset, length, bytes.length);
        cell.length = length;
        cell.event = size;
        return this;
    }

    public EventBuffer set(int column, String text) {
        byte[] bytes = hasLoneSurrogate(text) ? NOT_UTF8 : text.getBytes(UTF_8);
        return set(column, bytes, 0, bytes.length);
    }

    /** Encoding would turn a lone surrogate into '?', and so merge different ids. */
    private static boolean hasLoneSurrogate(String text) {
        for (int at = 0; at < text.length(); ) {
            int codePoint = text.codePointAt(at);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                return true;
            }
            at += Character.charCount(codePoint);
        }
        return false;
    }

    /** Adds the event whose columns were just set. A column that was not set is missing. */
    public void add(long timeMillis) {
        EventBlock open = requireUnsent();
        boolean usual = EventRules.checkTime(timeMillis) == null
                && open.ids()
                        .addIfUsual(
                                user.bytes,
                                user.offset,
                                user.lengthFor(size),
                                eventId.bytes,
                                eventId.offset,
                                eventId.lengthFor(size));
        if (!usual) {
            String reason = checkIdsAndTime(timeMillis);
            if (reason != null) {
                addInvalid(reason);
                return;
            }
            open.ids().add(user.bytes, user.offset, user.length, eventId.bytes, eventId.offset, eventId.length);
        }
        for (Cell value : cellOfField) {
            if (!open.addIfUsual(value.bytes, value.offset, value.lengthFor(size))) {
                addUnusualValue(open, value);
            }
        }
        if (open.endEvent(size, timeMillis)) {
            open.drainTo(runs, shards, fields);
            block = blocks.next(open, shards.route().shards().size());
        }
        size++;
    }

    private void addUnusualValue(EventBlock open, Cell value) {
        TextFault fault = check(value);
        if (fault == null) {
            open.addValue(value.bytes, value.offset, value.length);
        } else {
            open.addBadValue(fault);
        }
    }

    /** Holds the place of an event that the caller could not even read. */
    public void addInvalid(String reason) {
        requireUnsent();
        invalid.put(size, reason);
        size++;
    }

    /**
     * Holds the place of an event that the caller could not read by this buffer's fields. It gets {@code invalid} if the
     * cluster still needs them all, and else {@code retry}.
     */
    public void addUnread(String reason) {
        requireUnsent();
        unread.put(size, reason);
        size++;
    }

    /**
     * An event's verdict, which it may have long before the buffer's future completes; until then {@code retry}. An acknowledgement
     * can still be {@linkplain Verdicts#withdrawAcknowledgements withdrawn}.
     */
    public Verdict verdictSoFar(int index) {
        Verdicts verdicts = soFar;
        // A verdict is one byte, so a read that races with it is merely late.
        return verdicts == null ? Verdict.RETRY : verdicts.verdict(index);
    }

    /** The number of events added. */
    public int size() {
        return size;
    }

    private @Nullable String checkIdsAndTime(long timeMillis) {
        for (int column = EVENT_ID; column <= USER; column++) {
            TextFault fault = check(cells[column]);
            if (fault != null) {
                return fault.reason(columns.get(column));
            }
        }
        return EventRules.checkTime(timeMillis);
    }

    private @Nullable TextFault check(Cell value) {
        return value.event != size ? TextFault.MISSING : EventRules.checkText(value.bytes, value.offset, value.length);
    }

    private EventBlock requireUnsent() {
        if (block == null) {
            throw new IllegalStateException("this buffer was already sent");
        }
        return block;
    }

    /** Encodes what is left. The buffer can still be added to and sent. */
    Contents contents() {
        requireUnsent().drainTo(runs, shards, fields);
        return new Contents(size, fields, runs, invalid, unread, followsRoute);
    }

    /** Lets go of the {@link #contents}, since a caller may keep the buffer for longer than the client needs them. */
    void markSent() {
        blocks.giveBack(requireUnsent());
        block = null;
        runs = List.of();
        invalid = Map.of();
        unread = Map.of();
    }

    void watch(Verdicts verdicts) {
        soFar = verdicts;
    }
}
