package hushcount.server.backup;

import static hushcount.server.admin.DayBackups.DAMAGED;
import static hushcount.server.admin.DayBackups.SHARDS_FIRST;
import static hushcount.server.backup.SealedBackups.await;

import hushcount.formats.Minutes;
import hushcount.server.admin.Refusal;
import hushcount.server.control.link.ControllerLink;
import hushcount.server.control.orders.ClosedDay;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.plan.CeilingGuard;
import hushcount.server.counter.copy.Backups;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.Schedule;
import hushcount.server.view.View;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Puts one day of a backup back. In whatever order its copies are offered, the day ends up with the latest end of which every counter
 * shard is at hand. The methods block, and throw {@link Refusal}. Those for a plan return the reason if they leave it out.
 */
record DayRestore(ControllerLink controller, Backups archives, StoreRestore store) {
    /** A day that is cut back loses these minutes in its surviving shards too, so more take the operator's word. */
    private static final int MOST_MINUTES_CUT_UNASKED = 10;

    private static final Optional<String> HAS_MORE = Optional.of("The cluster has more of that day.");

    Optional<String> plan(String operator, ClosedDay backup) {
        if (backup.longerIn(view().schedule())
                .filter(longer -> longer.offloaded() || shardsAreIn(longer))
                .isPresent()) {
            return HAS_MORE;
        }
        putOnRecord(operator, backup, this::shardsAreIn);
        return Optional.empty();
    }

    DayImport importer(DayImport.Marks marks, CeilingGuard ceiling) {
        return new DayImport(this::view, order -> await(controller.restore(order)), this::shardsAreIn, marks, ceiling);
    }

    /** The store may be gone, so the nodes keep the day until it has been read back from there. */
    void shard(View view, Day day, int shard, Backups.Source archive) throws IOException {
        StoreSettings settings = view.schedule().store();
        if (day.offloaded() && settings != null) {
            await(new Offloads(controller).set(settings, day, false));
        }
        archives.restore(view, day.number(), shard, archive);
    }

    /** An offloaded day is not waited for, since it is read from the store in any case. */
    Optional<String> planInStore(String operator, ClosedDay backup, boolean named) {
        Schedule before = view().schedule();
        int number = backup.day().number();
        Optional<Day> longer = backup.longerIn(before);
        if (longer.isPresent() && !cutBack(operator, longer.get(), backup, named)) {
            return HAS_MORE;
        }
        try {
            putOnRecord(operator, backup, day -> store.recallAll(view(), day));
        } catch (Refusal refusal) {
            if (refusal.status() != DAMAGED || named || before.lost().contains(number)) {
                throw refusal;
            }
            // The operator has given up these later minutes.
            return Optional.ofNullable(refusal.getMessage());
        }
        View view = view();
        Day day = view.schedule().day(number).orElse(backup.day());
        if (!day.offloaded() && !store.recallAll(view, day)) {
            throw stillFetching();
        }
        return Optional.empty();
    }

    /** Lets the day end with the backup, if that brings back shards of which there is no longer copy. Returns whether it did. */
    private boolean cutBack(String operator, Day longer, ClosedDay backup, boolean named) {
        if (longer.offloaded()) {
            return false;
        }
        View view = view();
        StoreRestore.Arrivals arrivals = store.fetch(view, longer, IntStream.range(0, longer.counterShards()));
        if (arrivals.pending()) {
            throw stillFetching();
        }
        boolean gains = false;
        for (int shard : arrivals.failures().keySet()) {
            gains = gains || (!store.holds(longer, shard) && store.holds(backup.day(), shard));
        }
        if (!gains) {
            return false;
        }
        Publication end = backup.closing();
        int cutMinutes = Objects.requireNonNull(longer.closing()).minute() - end.minute();
        if (cutMinutes > MOST_MINUTES_CUT_UNASKED && !named) {
            throw new Refusal(
                    409,
                    "The counter shards %s survive only up to %s. To end the day there, and lose the other shards' %d later minutes, name it with --day."
                            .formatted(arrivals.failures().keySet(), Minutes.format(end.minute()), cutMinutes));
        }
        if (!IntStream.range(0, longer.counterShards())
                .allMatch(shard -> arrivals.failures().containsKey(shard) || archives.reaches(view, shard, end))) {
            throw new Refusal(503, "The nodes' archives of that day do not confirm the backup's last release.");
        }
        await(controller.restore(new Protocol.Restoration(operator, backup, true)));
        return true;
    }

    /** A longer archive proves the earlier end too, so the shards of such a day can go in while it is read. */
    private void putOnRecord(String operator, ClosedDay backup, Predicate<Day> shardsAreIn) {
        try {
            await(controller.restore(new Protocol.Restoration(operator, backup, false)));
        } catch (Refusal refusal) {
            if (refusal.status() != SHARDS_FIRST || !shardsAreIn.test(backup.day())) {
                throw refusal;
            }
            await(controller.restore(new Protocol.Restoration(operator, backup, true)));
        }
        if (backup.day().number() < view().schedule().firstReadableDay()) {
            if (!shardsAreIn.test(backup.day())) {
                throw new Refusal(
                        SHARDS_FIRST, "That day stays past the retention until all its counter shards are in.");
            }
            await(controller.restore(new Protocol.Restoration(operator, backup, true)));
        }
    }

    private boolean shardsAreIn(Day day) {
        View view = view();
        Publication closing = Objects.requireNonNull(day.closing());
        return IntStream.range(0, day.counterShards()).allMatch(shard -> archives.reaches(view, shard, closing));
    }

    private View view() {
        return await(controller.freshView());
    }

    private static Refusal stillFetching() {
        return new Refusal(SHARDS_FIRST, "The nodes are still taking the day from the object store.");
    }
}
