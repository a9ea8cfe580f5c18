package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.formats.Minutes;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.Schedule;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tells a copy which days are over, also while it has no leader.
 *
 * <p>The answer is <i>agreed</i> if it rests on the present day's plan and on a time that most clocks of the shard or of the
 * controller have reached. Listeners must go on time without those too, so the node otherwise guesses. It takes the lateness
 * of the last settings that it saw, and carries the last agreed time on by its monotonic clock, but never beyond its wall
 * clock. A guess binds only this node: see {@link EarlyErasures}. Ask every few seconds. Not thread-safe.
 */
final class Horizon {
    /** A machine's two clocks can jump together, so the rest of a longer gap between two questions is in doubt. */
    static final Duration LONGEST_STEP = Duration.ofSeconds(10);

    /** A node whose time has leapt may have missed a change of the lateness, or have a wrong clock, and is about to hear of it. */
    static final Duration WAIT_FOR_PLAN = Duration.ofMinutes(1);

    /** A node that restarts and hears no other clock for so long goes by its own, if a time daemon has set that. */
    static final Duration WAIT_FOR_OTHER_CLOCKS = Duration.ofMinutes(5);

    private final Clock own;
    private final ClusterClock cluster;

    /** The last agreed time, carried on to the last question. */
    private OptionalLong carriedMillis = OptionalLong.empty();

    /** What {@link #LONGEST_STEP} has left out of that. */
    private long doubtedMillis;

    /** Empty once a time has been agreed since the restart. */
    private OptionalLong aloneSinceMillis = OptionalLong.empty();

    private long askedAtMillis;
    private long awakeSinceMillis;

    /**
     * All that erasure needs of the view.
     *
     * @param latenessMillisByDay the last of these days has no plan yet, and stands for all later ones
     * @param groups whose clocks to ask, in this order
     */
    record Outlook(NavigableMap<Integer, Long> latenessMillisByDay, List<List<String>> groups) {
        static Outlook of(View view, List<List<String>> shards) {
            Schedule schedule = view.schedule();
            NavigableMap<Integer, Long> lateness = new TreeMap<>();
            schedule.days()
                    .forEach(day ->
                            lateness.put(day.number(), day.lateness().limit().toMillis()));
            if (!lateness.isEmpty()) {
                lateness.put(
                        lateness.lastKey() + 1,
                        schedule.latenessOfUnplannedDays().orElseThrow().toMillis());
            }
            List<String> controller = view.topology().roster().controller().members();
            return new Outlook(
                    lateness,
                    Stream.concat(shards.stream(), Stream.of(controller))
                            .distinct()
                            .toList());
        }

        int firstKeptDay(OptionalLong now) {
            var today = now.isPresent() ? latenessMillisByDay.floorEntry(dayOf(now.getAsLong())) : null;
            return today == null ? 0 : dayOf(now.getAsLong() - today.getValue());
        }

        boolean hasPlanAt(OptionalLong now) {
            return now.isPresent() && latenessMillisByDay.higherKey(dayOf(now.getAsLong())) != null;
        }
    }

    Horizon(Clock own, ClusterClock cluster) {
        this.own = own;
        this.cluster = cluster;
        askedAtMillis = steadyMillis();
        awakeSinceMillis = askedAtMillis - WAIT_FOR_PLAN.toMillis();
    }

    /**
     * The first day whose listeners may be kept, be that agreed or a guess; 0 while there is neither. A gap that no other clock
     * has contradicted within the wait is taken for a pause.
     */
    int firstKeptDay(View view, List<String> members) {
        Outlook outlook = Outlook.of(view, List.of(members));
        OptionalLong trusted = trustedMillis(outlook);
        return outlook.firstKeptDay(doubtedMillis > 0 && hasWaited() ? carriedPlus(doubtedMillis) : trusted);
    }

    /** The same, if it is agreed. */
    OptionalInt agreedFirstDay(View view, List<String> members) {
        Outlook outlook = Outlook.of(view, List.of(members));
        OptionalLong now = agreedMillis(outlook);
        return outlook.hasPlanAt(now) ? OptionalInt.of(outlook.firstKeptDay(now)) : OptionalInt.empty();
    }

    /** For a node that has restarted: the true time has reached this, since an earlier process trusted it. */
    void resumeFrom(long trustedMillis) {
        carriedMillis = OptionalLong.of(trustedMillis);
        aloneSinceMillis = OptionalLong.of(steadyMillis());
    }

    /** A time that is reached even if this machine's clocks have jumped. Empty if there is none, or while the node waits for the plan of that time's day. */
    OptionalLong trustedMillis(Outlook outlook) {
        // In this order, or a time that was agreed just before a pause would pass for one after it.
        long gapMillis = steadyMillis() - askedAtMillis;
        OptionalLong agreed = agreedMillis(outlook);
        carryOn(gapMillis, agreed);
        makeUpForDowntime(agreed);
        OptionalLong now = agreed.isPresent() ? agreed : carriedPlus(0);
        return hasWaited() || outlook.hasPlanAt(now) ? now : OptionalLong.empty();
    }

    private void makeUpForDowntime(OptionalLong agreed) {
        if (agreed.isPresent()) {
            aloneSinceMillis = OptionalLong.empty();
        } else if (askedAtMillis - aloneSinceMillis.orElse(askedAtMillis) >= WAIT_FOR_OTHER_CLOCKS.toMillis()
                && cluster.isOwnClockSet()) {
            carriedMillis = OptionalLong.of(own.currentTimeMillis());
            aloneSinceMillis = OptionalLong.empty();
        }
    }

    private OptionalLong carriedPlus(long millis) {
        return carriedMillis.stream()
                .map(carried -> Math.min(carried + millis, own.currentTimeMillis()))
                .findFirst();
    }

    private boolean hasWaited() {
        return askedAtMillis - awakeSinceMillis >= WAIT_FOR_PLAN.toMillis();
    }

    private void carryOn(long gapMillis, OptionalLong agreed) {
        askedAtMillis += gapMillis;
        OptionalLong carried = carriedMillis.stream()
                .map(millis -> millis + Math.min(gapMillis, LONGEST_STEP.toMillis()))
                .findFirst();
        // The monotonic clock of a machine that is suspended stands still, so only the others' clocks show that gap.
        long missedMillis = agreed.isPresent() ? agreed.getAsLong() - carried.orElse(0) : 0;
        if (Math.max(gapMillis, missedMillis) > LONGEST_STEP.toMillis()) {
            awakeSinceMillis = askedAtMillis;
        }
        carriedMillis = agreed.isPresent() ? agreed : carried;
        doubtedMillis = agreed.isPresent() ? 0 : doubtedMillis + Math.max(0, gapMillis - LONGEST_STEP.toMillis());
    }

    private OptionalLong agreedMillis(Outlook outlook) {
        return outlook.groups().stream()
                .filter(group -> group.size() > 1)
                .flatMapToLong(group -> cluster.agreedMillis(group).stream())
                .findFirst();
    }

    private long steadyMillis() {
        return Math.floorDiv(own.nanoTime(), 1_000_000);
    }

    private static int dayOf(long millis) {
        return Minutes.day(Minutes.of(millis));
    }
}
