package hushcount.server.control.plan;

import hushcount.env.Environment;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Parameters;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Puts the next day's plan together from its caps, known keys, prices and catalogue. One for each term, on its thread. */
public final class DayPlanner {
    /** After an outage, the counters may need this long before they can release what the plan is made from. */
    private static final Duration LONGEST_RESTART = Duration.ofMinutes(2);

    private final Environment env;
    private final CapPlanner caps;
    private final KnownKeysPlanner knownKeys;
    private final CataloguePlanner catalogues;
    private final long termBeganNanos;
    private final int firstMinuteOfTerm;

    /** @param firstMinuteOfTerm the first minute that earlier leaders left unpublished */
    public DayPlanner(
            Environment env,
            CapPlanner caps,
            KnownKeysPlanner knownKeys,
            CataloguePlanner catalogues,
            int firstMinuteOfTerm) {
        this.env = env;
        this.caps = caps;
        this.knownKeys = knownKeys;
        this.catalogues = catalogues;
        this.firstMinuteOfTerm = firstMinuteOfTerm;
        termBeganNanos = env.nanoTime();
    }

    /** For the first day that has no plan; empty while it is worth asking again. */
    public Optional<DayPlan> next(ControllerState state, long nowMillis) {
        if (catalogues.isAwaited(state) || awaitsRestart(state)) {
            return Optional.empty();
        }
        // Both are asked every time, so that their waits run side by side.
        Optional<Parameters> parameters = caps.next(state, nowMillis);
        Optional<KnownKeysPlanner.Choice> known = knownKeys.next(state, parameters.orElse(null), nowMillis);
        if (parameters.isEmpty() || known.isEmpty()) {
            return Optional.empty();
        }
        return catalogues.next(state, nowMillis).map(frozen -> planOf(state, parameters.get(), known.get(), frozen));
    }

    /** After {@link #next} has given no plan: the members of the controller that could make it in this node's place. */
    public List<String> betterPlanners(ControllerState state) {
        return catalogues.betterPlanners(state);
    }

    private boolean awaitsRestart(ControllerState state) {
        return state.progress().testClockMillis() == 0
                && state.progress().nextMinute() == firstMinuteOfTerm
                && state.view().standing(PlanPatience.releaseOf(Calendar.firstUnfrozenDay(state) - 1))
                        == View.Unreadable.NOT_YET
                && env.nanoTime() - termBeganNanos < LONGEST_RESTART.toNanos();
    }

    private DayPlan planOf(
            ControllerState state,
            Parameters parameters,
            KnownKeysPlanner.Choice known,
            CataloguePlanner.Frozen frozen) {
        Parameters chosen = frozen.applyTo(
                parameters.priced(known.meanPrice()), state.policy().settings().watch());
        return new DayPlan(
                        frozen.day(),
                        Calibration.of(chosen).withPrices(known.prices()),
                        DaySecret.generate(env.secureRandom()),
                        known.file())
                .withListingLadder(known.ladder())
                .withCatalogue(
                        chosen.needCatalogue() && frozen.catalogue().rows() > 0
                                ? frozen.catalogue().id()
                                : null);
    }
}
