package hushcount.cli.send;

import hushcount.server.config.Json;
import hushcount.server.ingest.ParsedEvent;
import hushcount.wire.EventRules;
import hushcount.wire.Verdict;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** Prints each event as it was understood, and sends nothing. */
final class DryRun implements Destination {
    private final OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out));
    private final List<String> fields;
    private final Refusals refusals;
    private long valid;
    private long invalid;

    DryRun(List<String> fields, Refusals refusals) {
        this.fields = fields;
        this.refusals = refusals;
    }

    @Override
    public void add(String source, ParsedEvent event) throws IOException {
        String problem = event.problem() != null
                ? Refusals.withoutLine(event.problem())
                : EventRules.checkTime(event.timeMillis());
        if (problem != null) {
            invalid++;
            refusals.add(
                    new Refusals.Refused(source, event.line(), Verdict.INVALID.status(), problem, event.rawText()));
            return;
        }
        valid++;
        ObjectNode line = Json.MAPPER
                .createObjectNode()
                .put("event_id", event.eventId().toString())
                .put("user", event.user().toString())
                .put("time", Instant.ofEpochMilli(event.timeMillis()).toString());
        for (int field = 0; field < fields.size(); field++) {
            line.put(fields.get(field), event.field(field).toString());
        }
        out.write(Json.write(line));
        out.write('\n');
    }

    @Override
    public CompletableFuture<?> flush() throws IOException {
        out.flush();
        refusals.flush();
        return CompletableFuture.completedFuture(null);
    }

    long invalid() {
        return invalid;
    }

    String summary() {
        return Totals.grouped(valid) + " valid and " + Totals.grouped(invalid) + " invalid. Nothing was sent.";
    }
}
