package hushcount.cli.send;

import hushcount.client.EventBuffer;
import hushcount.client.HushcountClient;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Records that are sent together. Each keeps its text until it has a verdict, since the cluster may come to need other
 * fields than it was read by. One thread fills it; once it is sent, any may call it.
 */
final class Batch {
    private static final int MOST_EVENTS = 4096;
    private static final int MOST_BYTES = 2 << 20;
    private static final int BYTES_PER_EVENT = 5;
    /** The objects that hold a record, besides its text. */
    private static final int BYTES_PER_RECORD = 120;

    private static final byte[] NO_TEXT = {};

    private static final class Kept {
        final int place;
        final String source;
        final long line;
        final Row.Rereader rereader;
        final boolean wasEvent;
        byte[] text;
        int indexInBuffer;

        Kept(int place, Row row) {
            this.place = place;
            source = row.source();
            line = row.line();
            rereader = row.rereader();
            wasEvent = row.problem() == null;
            text = row.raw();
        }
    }

    private final HushcountClient client;
    private final boolean reportsText;
    private final SortedMap<Integer, Refusals.Refused> refused = new TreeMap<>();
    private List<Kept> open = new ArrayList<>();
    private EventBuffer buffer;
    private @Nullable List<String> matchedFields;
    private long keptBytes;
    private boolean bufferHasEvent;
    private boolean lostEvent;
    private boolean lostAcknowledgement;

    Batch(HushcountClient client, boolean reportsText) {
        this.client = client;
        this.reportsText = reportsText;
        buffer = client.newBuffer(MOST_EVENTS);
    }

    void add(Row row) {
        Kept record = new Kept(open.size(), row);
        open.add(record);
        keptBytes += BYTES_PER_RECORD + record.text.length;
        boolean outdated = row.dependsOnFields() && !areBuffersFields(row.fields());
        put(record, outdated ? record.rereader.read(record.text, fields()) : row);
    }

    @SuppressWarnings("ReferenceEquality") // Rows share one list, which is compared only once.
    private boolean areBuffersFields(List<String> rowFields) {
        if (rowFields != matchedFields && rowFields.equals(fields())) {
            matchedFields = rowFields;
        }
        return rowFields == matchedFields;
    }

    private void put(Kept record, Row row) {
        record.indexInBuffer = buffer.size();
        String problem = row.problem();
        lostEvent |= record.wasEvent && problem != null;
        if (problem == null) {
            bufferHasEvent = true;
            // A row and a buffer with the same fields have the same columns.
            for (int column = 0; column < row.columns(); column++) {
                buffer.set(column, row.array(column), row.offset(column), row.length(column));
            }
            buffer.add(row.timeToSendMillis());
        } else if (row.dependsOnFields()) {
            buffer.addUnread(problem);
        } else {
            buffer.addInvalid(problem);
        }
    }

    /** Tells whether some record is an event by the present {@link #fields}. */
    synchronized boolean hasEvent() {
        return bufferHasEvent;
    }

    /** Tells whether a record came as an event, and was invalid when it was read again. */
    synchronized boolean lostEvent() {
        return lostEvent;
    }

    List<String> fields() {
        return buffer.columns().subList(Row.FIRST_FIELD, buffer.columns().size());
    }

    boolean isFull() {
        return buffer.size() == MOST_EVENTS || keptBytes >= MOST_BYTES;
    }

    synchronized EventBuffer buffer() {
        return buffer;
    }

    synchronized long memoryBytes() {
        return keptBytes + (long) BYTES_PER_EVENT * buffer.size();
    }

    /** Lets go of what the verdicts so far have made needless, so that a stuck shard holds only its own records. */
    synchronized void thin() {
        List<Kept> needed = new ArrayList<>();
        for (Kept record : open) {
            Verdict verdict = buffer.verdictSoFar(record.indexInBuffer);
            if (!release(record, verdict)) {
                needed.add(record);
            }
        }
        open = needed;
    }

    /** Takes the buffer's verdicts. */
    synchronized Receipt settle(Verdicts verdicts) {
        List<Kept> unanswered = new ArrayList<>();
        for (Kept record : open) {
            Verdict verdict = verdicts.verdict(record.indexInBuffer);
            release(record, verdict);
            String reason = verdicts.reason(record.indexInBuffer);
            if (verdict == Verdict.RETRY) {
                unanswered.add(record);
            } else if (reason != null) {
                refused.put(
                        record.place,
                        Refusals.Refused.of(record.source, record.line, verdict.status(), reason, record.text));
            }
        }
        // A record that was let go for its acknowledgement cannot be sent again.
        lostAcknowledgement |= verdicts.count(Verdict.RETRY) > unanswered.size();
        open = unanswered;
        return open.isEmpty() && !lostAcknowledgement ? Receipt.FINAL : Receipt.NO_VERDICT;
    }

    /** Tells whether nothing more of the record is needed. */
    private boolean release(Kept record, Verdict verdict) {
        if (verdict.acknowledged() || (verdict.refused() && !reportsText)) {
            keptBytes -= record.text.length + (verdict.acknowledged() ? BYTES_PER_RECORD : 0);
            record.text = NO_TEXT;
        }
        return verdict.acknowledged();
    }

    /** If the cluster's fields have changed, or acknowledgements were withdrawn, fills a new buffer with the records that have no verdict. */
    synchronized boolean refillAfter(Verdicts verdicts) {
        if (open.isEmpty() || (client.fields().equals(fields()) && !verdicts.hasWithdrawn())) {
            return false;
        }
        buffer = client.newBuffer(open.size());
        bufferHasEvent = false;
        open.forEach(record -> put(record, record.rereader.read(record.text, fields())));
        return true;
    }

    /** In the order of the input. */
    synchronized Collection<Refusals.Refused> refused() {
        return refused.values();
    }
}
