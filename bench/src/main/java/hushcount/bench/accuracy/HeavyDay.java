package hushcount.bench.accuracy;

import hushcount.bench.Figures;
import hushcount.cli.plan.Forecast;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Parameters;
import java.util.List;

/** A day of a hundred billion events at the default settings, projected from a sample of its listeners. */
record HeavyDay(Forecast first, Forecast second, Forecast third) {
    static HeavyDay of(Shape shape, long seed, int sampleEvents) {
        Model model = new Model(shape, seed);
        Parameters second = Forecast.dayAfter(model, sampleEvents, Parameters.DEFAULT);
        Parameters third = Forecast.dayAfter(model.onDay(1), sampleEvents, second);
        List<Forecast> days =
                Forecast.projected(model.onDay(2), sampleEvents, List.of(Parameters.DEFAULT, second, third));
        return new HeavyDay(days.get(0), days.get(1), days.get(2));
    }

    Figures figures() {
        return new Figures()
                .put("first_day", DayComparison.describe(first, new Figures()))
                .put("second_day", DayComparison.describe(second, new Figures()))
                .put("third_day", DayComparison.describe(third, new Figures()));
    }
}
