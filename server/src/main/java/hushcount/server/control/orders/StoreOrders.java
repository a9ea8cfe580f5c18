package hushcount.server.control.orders;

import hushcount.formats.Minutes;
import hushcount.server.admin.NodeReport;
import hushcount.server.admin.Refusal;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.control.release.CutOffEnds;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.settings.Settings;
import hushcount.server.settings.StoreAddress;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Day;
import hushcount.server.view.LostDays;
import hushcount.server.view.Progress;
import hushcount.server.view.Schedule;
import hushcount.server.view.StoreWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides what concerns the object store. The methods throw {@link Refusal}. */
public record StoreOrders(ControllerState state, NodeReports nodeReports) {
    public static final String IF_THE_STORE_IS_GONE =
            "If the present store is gone for good, restore a backup. Failing that, apply settings that still name it but lack"
                    + " store.local_days, wait until `hushcount status` names the missing days, run `hushcount admin give-up-days`, and then change the store.";

    /** A claim's name has nine digits for it. */
    private static final int LAST_GENERATION = 999_999_999;

    /** A halted cluster may be a copy, or may have been put back, so it gets no name until it goes on. */
    public Optional<ControllerState> nameWriter(Supplier<? extends RandomGenerator> random) {
        Schedule old = state.schedule();
        return old.store() == null
                        || old.writer() != null
                        || state.progress().halted()
                        || state.topology().roster().level().predatesRelease5()
                ? Optional.empty()
                : Optional.of(state.with(old.withWriter(StoreWriter.draw(random.get()))));
    }

    Decision takeOver(int from) {
        StoreWriter own = state.schedule().writer();
        if (from < 0 || from >= LAST_GENERATION) {
            throw new Refusal(400, "from must be the other_store_writer of the status.");
        }
        Progress resumed = state.progress().without(Progress.Hold.REPLACED);
        if (own == null || state.schedule().store() == null || resumed.halted()) {
            throw new Refusal(409, "Only a cluster that has a store and is not halted can take a folder over.");
        }
        return new Decision(
                own.generation() > from
                        ? state
                        : state.with(state.schedule().withWriter(own.withGeneration(from + 1)))
                                .with(resumed),
                "take-over-store",
                Map.of("taken_over", true));
    }

    /** Until the upgrade ends, every cluster that lacks its folder passes for a rehearsal. */
    Decision declareRehearsal() {
        StoreWriter own = state.schedule().writer();
        if (own == null || state.schedule().store() == null || state.progress().halted()) {
            throw new Refusal(409, "Only a cluster that has a store and is not halted can be declared a rehearsal.");
        }
        return new Decision(
                own.rehearses() || state.topology().roster().level().admitsRelease6()
                        ? state
                        : state.with(state.schedule().withWriter(own.rehearsing())),
                "declare-rehearsal",
                Map.of("rehearsal", true));
    }

    /** So that it acknowledges no event that it cannot publish. 6.0.0 cannot read the hold, so until the upgrade ends only releases wait. */
    public Optional<ControllerState> haltAsReplaced() {
        return state.topology().roster().level().admitsRelease6()
                ? Optional.empty()
                : Optional.of(state.with(state.progress().with(Progress.Hold.REPLACED)));
    }

    /** For a {@code give-up-days} that finds nothing to give up while the store fails, which must not pass for a success. */
    public void requireNoDayIsOffloaded() {
        if (archivedDays().stream().anyMatch(Day::offloaded)) {
            throw new Refusal(
                    409,
                    "Nothing is given up, since the nodes do not miss the days that only the object store has. "
                            + IF_THE_STORE_IS_GONE);
        }
    }

    /** Ends a day with the backup's last release. The later minutes stay in doubt, since another backup may have them. */
    Decision cutBackTo(ClosedDay backup) {
        Schedule old = state.schedule();
        Day longer = backup.longerIn(old).orElseThrow();
        String name = Minutes.formatDay(longer.number());
        requireInformedReports(longer);
        if (state.progress().rolledBack()
                || state.progress().copied()
                || state.view().mayBeCounted(longer.number())
                || IntStream.range(0, longer.counterShards()).noneMatch(shard -> isLost(longer, shard))) {
            throw new Refusal(
                    409,
                    "The nodes may have more of " + name
                            + " than this backup. Bring the silent ones back or drain them, end any halt, and restore again.");
        }
        ControllerState next = CutOffEnds.note(
                state,
                state.with(old.with(backup.day())
                        .with(old.lost().and(LostDays.between(longer.number(), longer.number() + 1)))));
        return new Decision(
                Objects.equals(state.progress().published(), longer.closing())
                        ? next.with(state.progress().endingAt(backup.closing()))
                        : next,
                "restore " + name + ", losing the releases after "
                        + Minutes.format(backup.closing().minute()),
                Map.of("restored", name));
    }

    /** The longer day may have been put on record a moment ago. */
    private void requireInformedReports(Day day) {
        nodeReports.watchMoves(state.view());
        boolean isAnyOld = IntStream.range(0, day.counterShards())
                .anyMatch(shard -> holdersOf(shard)
                        .anyMatch(node -> nodeReports.up(node)
                                && nodeReports.informedCounter(node, shard).isEmpty()));
        if (isAnyOld) {
            throw new Refusal(503, "The nodes have yet to say which days they have. Ask again.");
        }
    }

    private boolean isLost(Day day, int shard) {
        return day.givenUpShards().contains(shard)
                || holdersOf(shard)
                        .allMatch(node -> nodeReports
                                .counter(node, shard)
                                .map(copy -> copy.lackedDays().contains(day.number()))
                                .orElseGet(() -> nodeReports.isSilent(node)
                                        && state.policy().draining().contains(node)));
    }

    private Stream<String> holdersOf(int shard) {
        return state.topology().counters().get(shard).holders().stream();
    }

    /** Marks exactly the order's days as held by the store alone. */
    public Decision offload(Protocol.Offload order) {
        Schedule old = state.schedule();
        if (old.version() != order.scheduleVersion()) {
            throw new Refusal(409, "The days have changed since the store was searched for them.");
        }
        List<Day> days = old.days().stream()
                .map(day -> day.withOffloaded(order.days().contains(day.number())))
                .toList();
        return new Decision(state.with(old.withDays(old.firstMinute(), days)), null, "");
    }

    /** It is only put on record here. The leader carries it out. */
    Decision skipCheck(long nowMillis) {
        return new Decision(
                OperatorsWord.takenUntil(nowMillis, state.with(state.policy())),
                "skip-store-check",
                Map.of("skipped", true));
    }

    /** The store may go only once the nodes have reported a copy of every day. */
    void requireNoDayIsLeftBehind(Settings next) {
        if (next.store() != null || state.schedule().store() == null) {
            return;
        }
        if (archivedDays().stream().anyMatch(Day::offloaded)) {
            throw new Refusal(
                    409,
                    "Only the object store has the older days. Take store.local_days out first, and wait until `hushcount status` shows no problem. "
                            + IF_THE_STORE_IS_GONE);
        }
        List<Day> lacked = daysThatTheNodesLack();
        if (!lacked.isEmpty()) {
            throw new Refusal(
                    409,
                    "Only the object store may have all of "
                            + Minutes.formatDay(lacked.getFirst().number())
                            + ". Wait until `hushcount status` shows no problem. If the store is gone, restore a backup or run `hushcount admin give-up-days`.");
        }
    }

    /**
     * A new store must answer, since releases will wait for it. It may take another's place only with every day that the nodes lack, also
     * one that is on its way back to them.
     */
    public void requireFitStore(Settings next, BiConsumer<StoreAddress, List<Day>> requireDaysIn) {
        StoreSettings from = state.schedule().store();
        StoreSettings to = next.store();
        if (to != null && (from == null || !from.address().equals(to.address()))) {
            requireDaysIn.accept(to.address(), from == null ? List.of() : daysThatTheNodesLack());
        }
    }

    /** Those of which the store may have the last copy of some counter shard. */
    private List<Day> daysThatTheNodesLack() {
        List<Day> archived = archivedDays();
        if (archived.isEmpty()) {
            return archived;
        }
        nodeReports.watchMoves(state.view());
        List<List<NodeReport.CounterCopy>> shards = IntStream.range(
                        0, state.topology().counters().size())
                .mapToObj(this::informedCopiesOf)
                .toList();
        return archived.stream()
                .filter(day -> day.offloaded()
                        || shards.stream()
                                .anyMatch(copies -> copies.stream()
                                        .allMatch(copy -> copy.lackedDays().contains(day.number()))))
                .toList();
    }

    private List<Day> archivedDays() {
        return state.schedule().days().stream()
                .filter(day -> day.state().isArchived()
                        && day.number() >= state.schedule().firstRetainedDay())
                .toList();
    }

    private List<NodeReport.CounterCopy> informedCopiesOf(int shard) {
        List<NodeReport.CounterCopy> copies = holdersOf(shard)
                .flatMap(node -> nodeReports.informedCounter(node, shard).stream())
                .toList();
        if (copies.isEmpty()) {
            throw new Refusal(503, "No node of counter " + shard + " has said yet which days it has. Ask again.");
        }
        return copies;
    }
}
