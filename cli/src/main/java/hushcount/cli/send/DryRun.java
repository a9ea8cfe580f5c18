package hushcount.cli.send;

import hushcount.cli.api.StandardOutput;
import hushcount.formats.Json;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** Prints each event as it was understood, and sends nothing. */
final class DryRun implements Destination {
    private final OutputStream out = new BufferedOutputStream(StandardOutput.STREAM);
    private final Refusals refusals;
    private long valid;
    private long invalid;
    private long skipped;
    private final LongSummaryStatistics timesMillis = new LongSummaryStatistics();

    DryRun(Refusals refusals) {
        this.refusals = refusals;
    }

    @Override
    public void add(Row row) throws IOException {
        if (row.problem() != null) {
            invalid++;
            refusals.add(row.asInvalid());
            return;
        }
        valid++;
        timesMillis.accept(row.timeMillis());
        ObjectNode line = Json.MAPPER
                .createObjectNode()
                .put("event_id", row.value(Row.EVENT_ID))
                .put("user", row.value(Row.USER))
                .put("time", Instant.ofEpochMilli(row.timeMillis()).toString());
        for (int field = 0; field < row.fields().size(); field++) {
            line.put(row.fields().get(field), row.value(Row.FIRST_FIELD + field));
        }
        out.write(Json.write(line));
        out.write('\n');
    }

    @Override
    public void skip() {
        skipped++;
    }

    @Override
    public CompletableFuture<Receipt> flush() throws IOException {
        out.flush();
        refusals.flush();
        return Receipt.FINAL.atOnce();
    }

    long invalid() {
        return invalid;
    }

    /** A valid event may still be refused for its time. */
    void warnOfTimes(TimeAdvice advice) {
        if (advice.isLate(timesMillis.getMin())) {
            System.err.println("Some would be late. " + advice.onLate());
        }
        if (advice.isEarly(timesMillis.getMax())) {
            System.err.println("Some would be early. " + advice.onEarly());
        }
    }

    String summary() {
        return Totals.grouped(valid) + " valid and " + Totals.grouped(invalid) + " invalid"
                + (skipped == 0 ? "" : ", and " + Totals.grouped(skipped) + " skipped") + ". Nothing was sent.";
    }
}
