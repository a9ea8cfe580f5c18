package hushcount.server.control.plan;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.RollupRule;
import hushcount.privacy.WatchList;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.control.placement.SharedFileCopies;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.StoredCatalogue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Freezes the stored catalogue with the next plan, and fits that day's rollups to it. One for each term, on its thread. */
public final class CataloguePlanner {
    private static final Logger LOG = LoggerFactory.getLogger(CataloguePlanner.class);

    /** A catalogue that was only just stored is no reason to change the leader. */
    private static final Duration USUAL_COPY = Duration.ofSeconds(3);

    /** A day takes no events without a plan, so a copy that no member can finish is given up. */
    private static final Duration LONGEST_COPY = Duration.ofMinutes(10);

    /**
     * What a day's plan takes from the catalogue.
     *
     * @param catalogue empty if there is none to freeze
     * @param hasReleases whether some release would be watched on that day
     */
    public record Frozen(int day, Catalogue catalogue, boolean hasReleases) {
        public static Frozen of(int day, Catalogue catalogue) {
            return new Frozen(
                    day, catalogue, catalogue.itemsWatchedOn(day).findAny().isPresent());
        }

        /**
         * The day's keys. A rollup that the catalogue cannot fill is left out, since it would publish noise around zero, and the
         * main key gets its share.
         */
        public Parameters applyTo(Parameters settings, WatchList watch) {
            boolean describesEvents = settings.keys().stream()
                    .anyMatch(key ->
                            key.rule().fromCatalogue().isEmpty() && key.fields().contains(catalogue.field()));
            List<KeySpec> rollups = new ArrayList<>();
            for (KeySpec rollup : settings.rollups()) {
                List<String> needed = rollup.rule().fromCatalogue();
                if (needed.isEmpty() || (describesEvents && catalogue.columns().containsAll(needed))) {
                    rollups.add(withIds(
                            rollup,
                            Stream.concat(settings.keys().stream(), rollups.stream())
                                    .toList()));
                } else {
                    LOG.warn(
                            "{} has no rollup {}: no catalogue with the columns {} was at hand when its plan was frozen",
                            Minutes.formatDay(day),
                            rollup.fields(),
                            needed);
                }
            }
            Parameters fitted = settings.tryRollups(rollups).orElse(settings);
            return describesEvents && hasReleases ? withWatchList(fitted, watch) : fitted;
        }

        private Parameters withWatchList(Parameters others, WatchList watch) {
            Parameters watching = watch.addTo(others, catalogue.field());
            if (watch.share() > 0 && watching.equals(others)) {
                LOG.warn(
                        "The releases of {} are not watched, since the settings leave no room for the watch list",
                        Minutes.formatDay(day));
            }
            return watching;
        }

        /** An id beside its name keeps two artists or albums of that name apart. */
        private KeySpec withIds(KeySpec rollup, List<KeySpec> taken) {
            RollupRule rule = rollup.rule();
            List<String> ids = catalogue.columns().stream()
                    .filter(column -> !rollup.fields().contains(column)
                            && rule.fromCatalogue().contains(Catalogue.NAME_COLUMNS.getOrDefault(column, "")))
                    .toList();
            List<String> fields =
                    Stream.concat(rollup.fields().stream(), ids.stream()).toList();
            if (fields.size() > KeySpec.MAX_FIELDS
                    || taken.stream().anyMatch(key -> Set.copyOf(key.fields()).equals(Set.copyOf(fields)))) {
                return rollup;
            }
            List<String> columns =
                    Stream.concat(rule.fromCatalogue().stream(), ids.stream()).toList();
            return new KeySpec(
                    fields,
                    rollup.share(),
                    rollup.caps(),
                    new RollupRule(columns, rule.where(), rule.publishing(), rule.kept()));
        }
    }

    /**
     * A day's final keys.
     *
     * @param catalogue the file that they need, if any
     * @param lacksCatalogue whether one is stored that they had to do without
     */
    record Fitted(Parameters parameters, @Nullable String catalogue, boolean lacksCatalogue) {}

    /** All that they follow from. Fitting may read the whole catalogue, so it is not repeated for the same order. */
    private record Order(
            int day,
            Parameters chosen,
            WatchList watch,
            @Nullable StoredCatalogue stored,
            boolean isLacked) {}

    private final LocalFiles files;
    private final NodeReports nodeReports;
    private final PlanPatience patience;
    private @Nullable Order order;
    private @Nullable Fitted fitted;

    public CataloguePlanner(Environment env, LocalFiles files, NodeReports nodeReports) {
        this.files = files;
        this.nodeReports = nodeReports;
        patience = new PlanPatience(env);
    }

    /** For the first day that has no plan. Without a readable copy, it fits the keys to an empty catalogue. */
    Fitted fit(ControllerState state, Parameters chosen) {
        var wanted = new Order(
                Calendar.firstUnfrozenDay(state),
                chosen,
                state.policy().settings().watch(),
                state.schedule().catalogue(),
                lackedFile(state).isPresent());
        if (fitted == null || !wanted.equals(order)) {
            Optional<Frozen> stored = read(state, wanted.day);
            Frozen frozen = stored.orElse(new Frozen(wanted.day, Catalogue.EMPTY, false));
            Parameters keys = frozen.applyTo(chosen, wanted.watch);
            boolean isNeeded = keys.needCatalogue() && frozen.catalogue.rows() > 0;
            fitted = new Fitted(keys, isNeeded ? frozen.catalogue.id() : null, stored.isEmpty());
            // A copy that has failed under this reading may be replaced before the next.
            order = stored.isEmpty() == wanted.isLacked ? wanted : null;
        }
        return fitted;
    }

    /** Until shortly before the day, the operator may still bring a lost catalogue back. */
    boolean mayGoWithout(ControllerState state, long nowMillis) {
        return !isAwaited(state) && patience.timesSpent(state, nowMillis) > 0;
    }

    /** Whether this node lacks a catalogue that can still be had. The wait begins with the first call for a day. */
    boolean isAwaited(ControllerState state) {
        var _ = patience.await(state, Calendar.firstUnfrozenDay(state) - 1);
        return lackedFile(state)
                .filter(file -> !holders(state).isEmpty() || !(files.isLost(file) || patience.hasWaited(LONGEST_COPY)))
                .isPresent();
    }

    /** The members that should lead the controller in this node's place, since they could make the plan. */
    List<String> betterPlanners(ControllerState state) {
        return lackedFile(state).isPresent() && patience.hasWaited(USUAL_COPY) ? holders(state) : List.of();
    }

    private Optional<String> lackedFile(ControllerState state) {
        return Optional.ofNullable(state.schedule().catalogue())
                .map(StoredCatalogue::file)
                .filter(file -> files.content(file).isEmpty());
    }

    private List<String> holders(ControllerState state) {
        return new SharedFileCopies(state, nodeReports).plannersWithCatalogue();
    }

    private Optional<Frozen> read(ControllerState state, int day) {
        try {
            return Catalogue.of(state.view(), files).map(catalogue -> Frozen.of(day, catalogue));
        } catch (CheckedFile.UnreadableException beingReplaced) {
            return Optional.empty();
        }
    }
}
