package hushcount.cli.plan;

import hushcount.generator.ListenerDay;
import hushcount.generator.Model;

/** The generator's listeners, keyed by track and region and grouped by region. */
public record GeneratedPopulation(Model model) implements Population {
    private static final int REGION_BITS = 8;

    public static long key(int track, int region) {
        return (long) track << REGION_BITS | region;
    }

    @Override
    public int listeners() {
        return model.shape().listeners();
    }

    @Override
    public int groups() {
        return model.shape().regions();
    }

    @Override
    public int groupOf(long key) {
        return (int) key & ((1 << REGION_BITS) - 1);
    }

    @Override
    public Reader reader() {
        ListenerDay day = new ListenerDay(model);
        return (listener, diary) -> {
            int events = day.load(listener);
            for (int event = 0; event < events; event++) {
                diary.add(day.minuteOfDay(event), key(day.track(event), day.region()));
            }
        };
    }
}
