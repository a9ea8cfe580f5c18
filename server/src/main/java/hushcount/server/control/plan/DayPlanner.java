package hushcount.server.control.plan;

import hushcount.env.Environment;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.server.admin.Status;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts the next day's plan together from its caps, known keys, prices and catalogue. One for each term, on its thread. */
public final class DayPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(DayPlanner.class);

    /** After an outage, the counters may need this long before they can release what the plan is made from. */
    private static final Duration LONGEST_RESTART = Duration.ofMinutes(2);

    private final Environment env;
    private final CapPlanner caps;
    private final KnownKeysPlanner knownKeys;
    private final CataloguePlanner catalogues;
    private final long termBeganNanos;
    private final int firstMinuteOfTerm;
    private @Nullable RuntimeException failure;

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
        try {
            Optional<DayPlan> plan = tryNext(state, nowMillis);
            failure = null;
            return plan;
        } catch (RuntimeException e) {
            // Every leader would fail alike, and none would then take the order that mends the settings.
            if (failure == null) {
                LOG.error("The next day cannot be planned", e);
            }
            failure = e;
            return Optional.empty();
        }
    }

    public Status addTo(Status status) {
        return failure == null
                ? status
                : status.withProblem("the next day cannot be planned, and takes no events until it is (" + failure
                        + "); take back the last change of the settings or the catalogue, and report this bug");
    }

    private Optional<DayPlan> tryNext(ControllerState state, long nowMillis) {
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
