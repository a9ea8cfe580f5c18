package hushcount.cli.replay;

import hushcount.cli.send.Destination;
import hushcount.cli.send.Progress;
import hushcount.cli.send.Receipt;
import hushcount.cli.send.Refusals;
import hushcount.cli.send.Row;
import hushcount.cli.send.RowRules;
import hushcount.cli.send.Totals;
import hushcount.formats.Minutes;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps the events of the wanted time, and accounts for every other record. */
final class Intake implements Destination {
    private final Keeper keeper;
    private final Totals totals;
    private final Refusals refusals;
    private final long firstMillis;
    private final long endMillis;
    private final AtomicLong read = new AtomicLong();
    private final DayEvidence evidence = new DayEvidence();
    private long atOtherTimes;

    interface Keeper {
        void add(Row row) throws IOException;
    }

    Intake(Keeper keeper, Totals totals, Refusals refusals, long firstMillis, long endMillis) {
        this.keeper = keeper;
        this.totals = totals;
        this.refusals = refusals;
        this.firstMillis = firstMillis;
        this.endMillis = endMillis;
    }

    void read(PastEvents.Input sources, RowRules rules) throws IOException {
        try (Progress _ = new Progress(() -> "Sorting: " + Totals.grouped(read.get()) + " records read")) {
            sources.forEach(source -> source.sendTo(this, rules));
        }
        evidence.endFile();
    }

    @Override
    public void add(Row row) throws IOException {
        read.incrementAndGet();
        int day = Minutes.day(Minutes.of(row.timeMillis()));
        if (row.problem() == null && !Days.POSSIBLE.contains(day)) {
            row.refuse("the time is not within " + Days.POSSIBLE);
        }
        evidence.note(row.source(), row.problem() == null, row.timeMillis());
        if (row.problem() != null) {
            totals.addInvalid();
            refusals.add(row.asInvalid());
            return;
        }
        if (row.timeMillis() < firstMillis || row.timeMillis() >= endMillis) {
            atOtherTimes++;
        } else {
            keeper.add(row);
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

    DayEvidence evidence() {
        return evidence;
    }

    long atOtherTimes() {
        return atOtherTimes;
    }
}
