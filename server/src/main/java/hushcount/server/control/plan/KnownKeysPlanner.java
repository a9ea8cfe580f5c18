package hushcount.server.control.plan;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.ListingLadder;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.KnownKeys;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.Day;
import hushcount.server.view.StoredCatalogue;
import hushcount.server.view.View;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the next plan's {@link KnownKeys} and prices are drafted, and how long the plan waits for them. One for each term, on its thread. It never blocks.
 */
public final class KnownKeysPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(KnownKeysPlanner.class);

    /**
     * The known keys and the prices that go into a plan.
     *
     * @param file null if the day has no known keys
     * @param prices their file; null if the day has none
     */
    public record Choice(
            @Nullable String file,
            @Nullable ListingLadder ladder,
            @Nullable String prices,
            double meanPrice) {
        static final Choice NONE = new Choice(null, null, null, 1);
    }

    /** All that a draft is made from. */
    private record Order(
            int day,
            int modelDay,
            Parameters parameters,
            @Nullable StoredCatalogue catalogue) {}

    private final KnownKeysDrafter drafter;
    private final PlanPatience patience;
    private @Nullable Order order;
    private @Nullable CompletableFuture<Choice> draft;

    public KnownKeysPlanner(Environment env, KnownKeysDrafter drafter) {
        patience = new PlanPatience(env);
        this.drafter = drafter;
    }

    /**
     * For the first day that has no plan; empty while it is worth asking again.
     *
     * @param parameters with that day's caps, from which thresholds and prices follow; null while those are still being chosen
     */
    public Optional<Choice> next(ControllerState state, @Nullable Parameters parameters, long nowMillis) {
        int day = Calendar.firstUnfrozenDay(state);
        patience.noteUnplanned(day, nowMillis);
        if (parameters == null) {
            var _ = patience.await(state, day - 1);
            order = null;
            return Optional.empty();
        }
        Optional<Choice> choice =
                KnownKeys.canList(parameters) ? choose(state, parameters, day, nowMillis) : Optional.of(Choice.NONE);
        if (choice.isPresent()) {
            stopDraft();
        }
        return choice;
    }

    private Optional<Choice> choose(ControllerState state, Parameters parameters, int day, long nowMillis) {
        int model = ImportedModel.forPlanOf(day, state.view()).map(Day::number).orElse(day - 1);
        int minute = PlanPatience.releaseOf(model);
        View.Standing standing = mayHaveListed(state, model) ? state.view().standing(minute) : View.Unreadable.NEVER;
        StoredCatalogue catalogue = state.schedule().catalogue();
        boolean coming = standing == View.Unreadable.NOT_YET;
        if (!coming && !(standing instanceof View.Published) && catalogue == null) {
            return Optional.of(Choice.NONE);
        }
        Order wanted = new Order(day, model, parameters, catalogue);
        if (patience.await(state, day - 1) || !wanted.equals(order)) {
            order = wanted;
            stopDraft();
            draft = null;
        }
        if (draft != null && draft.state() == Future.State.SUCCESS) {
            return Optional.of(draft.resultNow());
        }
        boolean underWay = draft != null && !draft.isDone();
        long spent = patience.timesSpent(state, nowMillis);
        if (underWay && spent >= 1) {
            drafter.hurry();
        }
        // Going through a catalogue may have taken up all of the first wait.
        if (underWay ? spent >= (catalogue == null ? 2 : 3) : spent >= 1 && (coming || draft != null)) {
            LOG.warn(
                    "{} has no known keys, so keys will be listed later than usual: {}",
                    Minutes.formatDay(day),
                    draft != null && draft.state() == Future.State.FAILED
                            ? draft.exceptionNow().toString()
                            : "the day before's release did not come in time");
            return Optional.of(Choice.NONE);
        }
        if (!coming && (draft == null || (!underWay && patience.takeTry()))) {
            draft = drafter.draft(state.view(), parameters, day, standing);
        }
        return Optional.empty();
    }

    private void stopDraft() {
        if (draft != null) {
            draft.cancel(false);
        }
    }

    /** A day with neither events nor known keys lists nothing, so a clock that jumps need not wait for its releases. */
    private boolean mayHaveListed(ControllerState state, int day) {
        return state.schedule()
                .day(day)
                .map(Day::plan)
                .filter(plan -> !patience.wasSkipped(day) || plan.knownKeys() != null)
                .isPresent();
    }
}
