package hushcount.bench.accuracy;

import hushcount.bench.Figures;
import hushcount.cli.plan.Forecast;
import hushcount.cli.plan.PlannedDay;
import hushcount.cli.plan.RegionByRegion;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import hushcount.privacy.Rise;
import java.util.List;

/** A day of a hundred billion events at the default settings, measured region by region. Only the third has known keys and prices. */
record HeavyDay(List<Rise> rises, Forecast first, Forecast second, Forecast third) {
    static final int EVENTS_FOR_CAPS = 60_000_000;

    static HeavyDay of(Shape shape, long seed, double regionEvents) {
        Model model = new Model(shape, seed);
        Calibration first = Forecast.firstDay(model.onDay(2), EVENTS_FOR_CAPS, Parameters.DEFAULT);
        Parameters second = Forecast.dayAfter(model, EVENTS_FOR_CAPS, first.parameters());
        PlannedDay third = RegionByRegion.dayAfter(model.onDay(1), regionEvents / 4, EVENTS_FOR_CAPS, second, ~seed);
        List<Forecast> days = RegionByRegion.measure(
                model.onDay(2),
                regionEvents,
                List.of(PlannedDay.first(first), PlannedDay.first(Calibration.of(second)), third),
                seed);
        return new HeavyDay(first.rises(), days.get(0), days.get(1), days.get(2));
    }

    Figures figures() {
        return new Figures()
                .put("rises", rises)
                .put("first_day", DayComparison.describe(first, new Figures()))
                .put("second_day", DayComparison.describe(second, new Figures()))
                .put("third_day", DayComparison.describe(third, new Figures()));
    }
}
