package hushcount.cli.replay;

import hushcount.cli.send.Destination;
import hushcount.cli.send.Receipt;
import hushcount.cli.send.Refusals;
import hushcount.cli.send.Row;
import hushcount.cli.send.Totals;
import hushcount.formats.Minutes;
import java.io.IOException;
import java.time.LocalDate;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Spools the events of the wanted days, and accounts for every other record. */
final class Intake implements Destination {
    private final Spool spool;
    private final Totals totals;
    private final Refusals refusals;
    private final long firstDay;
    private final long lastDay;
    private final AtomicLong read = new AtomicLong();
    private long onOtherDays;

    Intake(Spool spool, Totals totals, Refusals refusals, @Nullable LocalDate from, @Nullable LocalDate to) {
        this.spool = spool;
        this.totals = totals;
        this.refusals = refusals;
        firstDay = from == null ? Long.MIN_VALUE : from.toEpochDay();
        lastDay = to == null ? Long.MAX_VALUE : to.toEpochDay();
    }

    @Override
    public void add(Row row) throws IOException {
        read.incrementAndGet();
        int day = Minutes.day(Minutes.of(row.timeMillis()));
        if (row.problem() == null && !Days.POSSIBLE.contains(day)) {
            row.refuse("the time is not within " + Days.POSSIBLE);
        }
        if (row.problem() != null) {
            totals.addInvalid();
            refusals.add(row.asInvalid());
            return;
        }
        if (day < firstDay || day > lastDay) {
            onOtherDays++;
        } else {
            spool.add(row);
        }
    }

    @Override
    public void skip() {
        totals.addSkipped();
    }

    @Override
    public CompletableFuture<Receipt> flush() throws IOException {
        refusals.flush();
        return Receipt.FINAL.atOnce();
    }

    long read() {
        return read.get();
    }

    long onOtherDays() {
        return onOtherDays;
    }
}
