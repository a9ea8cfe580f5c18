package hushcount.cli.send;

import hushcount.cli.api.Table;
import hushcount.formats.Json;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** What became of the records read. The statuses, with {@code unanswered}, always add up to {@code read}. */
public final class Totals {
    static final String DELETED = "deleted";

    private static final List<Verdict> VERDICTS = List.of(Verdict.values());

    private final long[] byVerdict = new long[VERDICTS.size()];
    private long read;
    private long skipped;
    private long deleted;

    synchronized void addRead(int records) {
        read += records;
    }

    synchronized void add(Verdicts verdicts) {
        for (int i = 0; i < verdicts.size(); i++) {
            byVerdict[verdicts.verdict(i).code()]++;
        }
    }

    public synchronized void addSkipped() {
        read++;
        skipped++;
    }

    /** For records that their source lost before they were read. */
    synchronized void addDeleted(long records) {
        read += records;
        deleted += records;
    }

    synchronized long deleted() {
        return deleted;
    }

    /** For a record that is never sent. */
    public synchronized void addInvalid() {
        read++;
        byVerdict[Verdict.INVALID.code()]++;
    }

    public synchronized long of(Verdict verdict) {
        return byVerdict[verdict.code()];
    }

    public synchronized long read() {
        return read;
    }

    synchronized long acknowledged() {
        return VERDICTS.stream()
                .filter(Verdict::acknowledged)
                .mapToLong(this::of)
                .sum();
    }

    synchronized long refused() {
        return VERDICTS.stream().filter(Verdict::refused).mapToLong(this::of).sum();
    }

    public synchronized long unanswered() {
        return read - skipped - deleted - acknowledged() - refused();
    }

    public synchronized Map<String, Long> byStatus() {
        Map<String, Long> statuses = new LinkedHashMap<>();
        statuses.put("read", read);
        for (Verdict verdict : VERDICTS) {
            if (verdict != Verdict.RETRY) {
                statuses.merge(verdict.status(), of(verdict), Long::sum);
            }
        }
        statuses.put("skipped", skipped);
        if (deleted > 0) {
            statuses.put(DELETED, deleted);
        }
        statuses.put("unanswered", unanswered());
        return statuses;
    }

    public synchronized Table table() {
        Table table = new Table(List.of("status", "events", ""));
        for (Verdict verdict : VERDICTS) {
            if (verdict != Verdict.RETRY && (verdict.acknowledged() || of(verdict) > 0)) {
                table.add(
                        verdict.status(),
                        grouped(of(verdict)),
                        verdict.refused() ? String.valueOf(verdict.reason()) : "");
            }
        }
        if (skipped > 0) {
            table.add("skipped", grouped(skipped), "left out by --where");
        }
        if (deleted > 0) {
            table.add(DELETED, grouped(deleted), "Kafka deleted them before they were read");
        }
        if (unanswered() > 0) {
            table.add("unanswered", grouped(unanswered()), "sending them again is safe");
        }
        table.add("total", grouped(read), "");
        return table;
    }

    /** With the events that lay outside the wanted days, and were never sent. */
    public synchronized String reportBeside(long leftOut, boolean json) {
        if (json) {
            Map<String, Long> statuses = byStatus();
            statuses.put("other_days", leftOut);
            statuses.merge("read", leftOut, Long::sum);
            return Json.MAPPER.writeValueAsString(statuses);
        }
        return table()
                + (leftOut > 0 ? "\n" + grouped(leftOut) + " more events are of other times, and were left out." : "");
    }

    public static String grouped(long number) {
        return String.format(Locale.ROOT, "%,d", number);
    }
}
