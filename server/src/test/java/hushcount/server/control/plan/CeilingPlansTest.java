package hushcount.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.adaptive.Guarantee;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.identity.Ceiling;
import hushcount.server.identity.Genesis;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** The ceiling against plans as the planners make them, with chosen caps, the watch list and the catalogue's rollups. */
class CeilingPlansTest {
    private static final Ceiling WEEK = new Ceiling(null, 1e-9, new Ceiling.Window(1, 7));
    private static final String ROLLUP = "rollups = [{key = ['artist'], share = 0.2, from_catalogue = true}]\n";

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void theLargestAcceptedSettingsAlwaysGetAPlanAndNoTotalPassesTheCeiling(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int days = random.nextInt(2, 9);
        // The sampler's error weighs most at a daily epsilon of about 0.3.
        Ceiling.Window window = new Ceiling.Window(Math.sqrt(days) * random.nextDouble(0.3, 0.8), days);
        Ceiling ceiling = new Ceiling(null, 1e-9, window);
        String more = "privacy.delta = %s\nwatch.share = %s\n%s"
                .formatted(
                        random.nextBoolean() ? 1e-9 : 1e-12,
                        random.nextBoolean() ? 0.1 : 0.5,
                        random.nextBoolean() ? ROLLUP : "");
        Settings settings = largestAccepted(ceiling, more);
        CeilingGuard guard = new CeilingGuard(ceiling);
        ControllerState state = new PaperCluster(3, 0, settings).state;
        List<Parameters> spent = new ArrayList<>();
        boolean hasCatalogue = random.nextInt(4) > 0;
        for (int step = 0; step <= days; step++) {
            DayPlan wanted = planOf(state, Calendar.firstUnfrozenDay(state), hasCatalogue);
            guard.requireRoomForImport(state.view(), planOf(state, state.view().firstLiveDay() - 1, hasCatalogue));
            state = freeze(state, guard, hasCatalogue);
            assertThat(state.schedule().days().getLast().plan()).isEqualTo(wanted);
            spent.addFirst(wanted.calibration().parameters());
            assertThat(Guarantee.ofDays(spent.stream().limit(days).toList()).epsilon())
                    .isLessThanOrEqualTo(
                            settings.possiblePlans().guaranteeOf(days).epsilon() * 1.005)
                    .isLessThanOrEqualTo(window.epsilon());
        }
    }

    @Test
    void settingsThat6AcceptedAtTheCeilingsDeltaPassItAtNoSmallerOne() {
        double epsilon = largestAccepted(WEEK, "watch.share = 0").privacy().epsilon();
        ControllerState state =
                new PaperCluster(3, 0, settings(1.1 * epsilon, "watch.share = 0\nprivacy.delta = 1e-12")).state;
        CeilingGuard guard = new CeilingGuard(WEEK);
        List<Parameters> spent = new ArrayList<>();
        for (int day = 0; day < 7; day++) {
            state = freeze(state, guard, false);
            spent.add(state.schedule().days().getLast().plan().calibration().parameters());
        }

        assertThat(Guarantee.ofDays(spent).epsilon()).isBetween(0.95, 1.0);
    }

    @Test
    void settingsThat6AcceptedStillOpenAndGetEveryPlanButImportNoDayAboveItsShare() {
        Settings settings =
                settings(largestAccepted(WEEK, "watch.share = 0").privacy().epsilon(), "watch.share = 0.5");
        assertThatThrownBy(() -> WEEK.check(settings)).hasMessageContaining("above the ceiling");
        ControllerState first = new PaperCluster(3, 0, settings).state;
        ObjectNode stored =
                Json.MAPPER.valueToTree(Genesis.create(first.topology().roster().nodes(), settings, List.of(), null));
        assertThat(Json.MAPPER
                        .treeToValue(stored.set("ceiling", Json.MAPPER.valueToTree(WEEK)), Genesis.class)
                        .ceiling())
                .isEqualTo(WEEK);

        CeilingGuard guard = new CeilingGuard(WEEK);
        ControllerState state = first;
        for (int step = 0; step < 8; step++) {
            state = freeze(state, guard, true);
        }
        assertThat(state.schedule().days()).hasSize(first.schedule().days().size() + 8);
        assertThatThrownBy(() -> guard.requireRoomForImport(
                        first.view(), planOf(first, first.view().firstLiveDay() - 1, true)))
                .hasMessageContaining("would pass the ceiling");
    }

    @Test
    void settingsAboveADailyCeilingGetNoPlanHoweverTheyCameIn() {
        ControllerState state = new PaperCluster(3, 0, settings(20, "")).state;
        CeilingGuard guard = new CeilingGuard(new Ceiling(2.0, null));
        DayPlan plan = planOf(state, Calendar.firstUnfrozenDay(state), false);

        assertThat(guard.admit(state, _ -> Optional.of(plan))).isEmpty();
        assertThat(guard.problem(state).orElseThrow()).contains("the daily ceiling");
        assertThatThrownBy(() -> guard.requireRoomForImport(state.view(), plan))
                .hasMessageContaining("the daily ceiling");
    }

    @Test
    void aKeptTableIsRefusedUnderAnyCeilingUnlessADayHasItAlready() {
        Settings kept = SettingsToml.parse("""
                [[rollups]]
                key = ["track"]
                share = 0.1
                publish = "daily"
                points = 9
                per_key = 3
                kept_under = {points = 9, per_key = 3, events = 70}
                kept = [{count = 5, share = 0.5, stddev = 0}]
                """);
        assertThatThrownBy(() -> new Ceiling(20.0, null).check(kept)).hasMessageContaining("rollups.kept");
        new Ceiling(20.0, null).check(kept, List.of(CapChooser.firstDay(kept.privacy())));
    }

    private static ControllerState freeze(ControllerState state, CeilingGuard guard, boolean hasCatalogue) {
        int day = Calendar.firstUnfrozenDay(state);
        return Calendar.freeze(
                        state,
                        Minutes.startMillis(Minutes.firstOf(day)),
                        _ -> guard.admit(state, asked -> Optional.of(planOf(asked, day, hasCatalogue))))
                .orElseThrow();
    }

    /** A day with a catalogue has a timed release. */
    private static DayPlan planOf(ControllerState state, int day, boolean hasCatalogue) {
        Settings settings = state.policy().settings();
        Parameters chosen = CapChooser.firstDay(settings.privacy());
        Parameters keys = hasCatalogue
                ? settings.watch().addTo(chosen, "track")
                : new CataloguePlanner.Frozen(day, Catalogue.EMPTY, false).applyTo(chosen, settings.watch());
        return new DayPlan(day, Calibration.of(keys), new DaySecret("%064x".formatted(day)));
    }

    /** As an operator finds it, in the refusal of a larger epsilon. */
    private static Settings largestAccepted(Ceiling ceiling, String more) {
        String refusal = catchThrowable(() -> ceiling.check(settings(20, more))).getMessage();
        Settings largest = settings(Double.parseDouble(refusal.replaceFirst(".*The most that fits is ", "")), more);
        ceiling.check(largest);
        return largest;
    }

    private static Settings settings(double epsilon, String more) {
        return SettingsToml.parse("privacy.epsilon = " + epsilon + "\n" + more);
    }
}
