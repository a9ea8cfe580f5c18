package hushcount.cli.send;

import hushcount.cli.api.Failure;
import hushcount.client.EventBuffer;
import hushcount.client.HushcountClient;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Batches records from any source, and accounts for each one's verdict in the order of the input. For one thread. */
public final class Uploader implements Destination {
    private static final int BATCH_EVENTS = 4096;
    private static final int BATCH_RECORD_BYTES = 1 << 20;
    /** For batches that are not accounted for yet. While a shard is stuck, that is all of them, so it must hold many. */
    private static final int ROOM_BYTES = 128 << 20;
    /** An event's source, line and verdict. */
    private static final int BYTES_PER_EVENT = 17;

    private final HushcountClient client;
    private final List<String> fields;
    private final Totals totals;
    private final Refusals refusals;
    private final Semaphore room = new Semaphore(ROOM_BYTES);
    private @Nullable Batch batch;
    private CompletableFuture<?> accounted = CompletableFuture.completedFuture(null);

    public Uploader(HushcountClient client, List<String> fields, Totals totals, Refusals refusals) {
        this.client = client;
        this.fields = fields;
        this.totals = totals;
        this.refusals = refusals;
    }

    @Override
    public void add(Row row) {
        if (batch == null) {
            batch = new Batch();
        }
        batch.add(row);
        if (batch.buffer.size() == BATCH_EVENTS || batch.recordBytes >= BATCH_RECORD_BYTES) {
            var _ = flush();
        }
    }

    @Override
    public void skip() {
        totals.addSkipped();
    }

    @Override
    public CompletableFuture<?> flush() {
        Batch full = batch;
        batch = null;
        if (accounted.isCompletedExceptionally()) {
            accounted.join();
        }
        if (full != null) {
            totals.addRead(full.buffer.size());
            try {
                int heldBytes = Math.min(ROOM_BYTES, BATCH_EVENTS * BYTES_PER_EVENT + full.recordBytes);
                room.acquire(heldBytes);
                accounted = accounted
                        .thenAcceptBoth(client.send(full.buffer), (_, verdicts) -> full.account(verdicts))
                        .whenComplete((_, _) -> room.release(heldBytes));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new Failure("interrupted");
            }
        }
        return accounted;
    }

    private final class Batch {
        final EventBuffer buffer = client.newBuffer(BATCH_EVENTS);
        int recordBytes;
        private final int[] columns = fields.stream().mapToInt(buffer::column).toArray();
        private final String[] sources = new String[BATCH_EVENTS];
        private final long[] lines = new long[BATCH_EVENTS];
        private final List<byte[]> records = new ArrayList<>();

        Batch() {
            if (!fields.containsAll(client.fields())) {
                throw new Failure("the cluster now needs the fields " + client.fields() + ". Run the command again.");
            }
        }

        void add(Row row) {
            sources[buffer.size()] = row.source();
            lines[buffer.size()] = row.line();
            if (refusals.needsRecords()) {
                records.add(row.raw());
                recordBytes += records.getLast().length;
            }
            String problem = row.problem();
            if (problem != null) {
                buffer.addInvalid(problem);
                return;
            }
            set(EventBuffer.EVENT_ID, row, Row.EVENT_ID);
            set(EventBuffer.USER, row, Row.USER);
            for (int field = 0; field < columns.length; field++) {
                if (columns[field] >= 0) {
                    set(columns[field], row, Row.FIRST_FIELD + field);
                }
            }
            buffer.add(row.timeMillis());
        }

        private void set(int column, Row row, int from) {
            buffer.set(column, row.array(from), row.offset(from), row.length(from));
        }

        void account(Verdicts verdicts) {
            totals.add(verdicts);
            try {
                for (int i = 0; i < verdicts.size(); i++) {
                    Verdict verdict = verdicts.verdict(i);
                    String reason = verdicts.reason(i);
                    if (reason != null) {
                        refusals.add(Refusals.Refused.of(
                                sources[i],
                                lines[i],
                                verdict.status(),
                                reason,
                                records.isEmpty() ? new byte[0] : records.get(i)));
                    }
                }
                refusals.flush();
            } catch (IOException e) {
                throw new UncheckedIOException(
                        new IOException("cannot write the refused events: " + e.getMessage(), e));
            }
        }
    }
}
