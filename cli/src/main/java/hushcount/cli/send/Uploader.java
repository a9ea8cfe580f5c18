package hushcount.cli.send;

import hushcount.cli.api.Failure;
import hushcount.client.EventBuffer;
import hushcount.client.HushcountClient;
import hushcount.server.ingest.ParsedEvent;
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
final class Uploader implements Destination {
    private static final int BATCH_EVENTS = 4096;
    private static final int BATCH_TEXT_CHARS = 1 << 20;
    private static final int BATCHES_IN_FLIGHT = 128;

    private final HushcountClient client;
    private final List<String> fields;
    private final Totals totals;
    private final Refusals refusals;
    private final Semaphore room = new Semaphore(BATCHES_IN_FLIGHT);
    private @Nullable Batch batch;
    private CompletableFuture<?> accounted = CompletableFuture.completedFuture(null);

    Uploader(HushcountClient client, List<String> fields, Totals totals, Refusals refusals) {
        this.client = client;
        this.fields = fields;
        this.totals = totals;
        this.refusals = refusals;
    }

    @Override
    public void add(String source, ParsedEvent event) {
        if (batch != null && !batch.source.equals(source)) {
            var _ = flush();
        }
        if (batch == null) {
            batch = new Batch(source);
        }
        batch.add(event);
        if (batch.buffer.size() == BATCH_EVENTS || batch.textChars >= BATCH_TEXT_CHARS) {
            var _ = flush();
        }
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
                room.acquire();
                accounted = accounted
                        .thenAcceptBoth(client.send(full.buffer), (_, verdicts) -> full.account(verdicts))
                        .whenComplete((_, _) -> room.release());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new Failure("interrupted");
            }
        }
        return accounted;
    }

    private final class Batch {
        final String source;
        final EventBuffer buffer = client.newBuffer(BATCH_EVENTS);
        int textChars;
        private final int[] columns = fields.stream().mapToInt(buffer::column).toArray();
        private final long[] lines = new long[BATCH_EVENTS];
        private final List<String> texts = new ArrayList<>();

        Batch(String source) {
            this.source = source;
            if (!fields.containsAll(client.fields())) {
                throw new Failure("the cluster now needs the fields " + client.fields() + ". Run the command again.");
            }
        }

        void add(ParsedEvent event) {
            lines[buffer.size()] = event.line();
            if (refusals.needsRecords()) {
                texts.add(event.rawText());
                textChars += texts.getLast().length();
            }
            String problem = event.problem();
            if (problem != null) {
                buffer.addInvalid(Refusals.withoutLine(problem));
                return;
            }
            set(EventBuffer.EVENT_ID, event.eventId());
            set(EventBuffer.USER, event.user());
            for (int field = 0; field < columns.length; field++) {
                if (columns[field] >= 0) {
                    set(columns[field], event.field(field));
                }
            }
            buffer.add(event.timeMillis());
        }

        private void set(int column, ParsedEvent.Value value) {
            buffer.set(column, value.bytes(), 0, value.length());
        }

        void account(Verdicts verdicts) {
            totals.add(verdicts);
            try {
                for (int i = 0; i < verdicts.size(); i++) {
                    Verdict verdict = verdicts.verdict(i);
                    String reason = verdicts.reason(i);
                    if (reason != null) {
                        refusals.add(new Refusals.Refused(
                                source, lines[i], verdict.status(), reason, texts.isEmpty() ? "" : texts.get(i)));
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
