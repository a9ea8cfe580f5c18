package hushcount.server.control.plan;

import hushcount.env.Environment;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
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
        // Known keys name their rollups by position, so the catalogue must have settled those first.
        Optional<CataloguePlanner.Fitted> keys =
                caps.next(state, nowMillis).map(chosen -> catalogues.fit(state, chosen));
        // Asked even without keys, so that the waits run side by side.
        Optional<KnownKeysPlanner.Choice> known = knownKeys.next(
                state, keys.map(CataloguePlanner.Fitted::parameters).orElse(null), nowMillis);
        if (keys.isEmpty()
                || known.isEmpty()
                || (keys.get().lacksCatalogue() && !catalogues.mayGoWithout(state, nowMillis))) {
            return Optional.empty();
        }
        return Optional.of(planOf(Calendar.firstUnfrozenDay(state), keys.get(), known.get()));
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

    private DayPlan planOf(int day, CataloguePlanner.Fitted keys, KnownKeysPlanner.Choice known) {
        Calibration calibration =
                Calibration.of(keys.parameters().priced(known.meanPrice())).withPrices(known.prices());
        return new DayPlan(day, calibration, DaySecret.generate(env.secureRandom()), known.file())
                .withListingLadder(known.ladder())
                .withCatalogue(keys.catalogue());
    }
}
