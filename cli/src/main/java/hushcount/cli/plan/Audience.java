package hushcount.cli.plan;

import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Parameters;
import java.util.List;
import java.util.Optional;

/**
 * The listeners that a plan is for, and the sample of them that it simulates.
 *
 * @param events those of all the listeners in a day
 * @param origin where the sample comes from, in words
 */
record Audience(Population sample, long listeners, double events, String origin) {
    static Audience generated(Shape shape, int sampleEvents) {
        return generated(new Model(shape, 1), sampleEvents);
    }

    static Audience generated(Model model, int sampleEvents) {
        return generated(new GeneratedPopulation(model), model.shape(), sampleEvents);
    }

    static Audience generated(Population all, Shape shape, int sampleEvents) {
        int size = Math.clamp((long) (sampleEvents / shape.eventsPerListener()), 1, shape.listeners());
        return new Audience(
                new EvenlySpread(all, size),
                shape.listeners(),
                shape.listeners() * shape.eventsPerListener(),
                "simulated listeners");
    }

    Optional<Audience> byRollup(Parameters parameters, int keyIndex) {
        return sample.byRollup(parameters, keyIndex).map(rollup -> new Audience(rollup, listeners, events, origin));
    }

    double scale() {
        return (double) listeners / sample.listeners();
    }

    /** The generator orders its listeners by region and activity, so these are in proportion. */
    record EvenlySpread(Population all, int listeners) implements Population {
        @Override
        public int groups() {
            return all.groups();
        }

        @Override
        public int groupOf(long key) {
            return all.groupOf(key);
        }

        @Override
        public List<String> valuesOf(long key) {
            return all.valuesOf(key);
        }

        @Override
        public int keyIndex() {
            return all.keyIndex();
        }

        @Override
        public Optional<Population> byRollup(Parameters parameters, int keyIndex) {
            return all.byRollup(parameters, keyIndex).map(rollup -> new EvenlySpread(rollup, listeners));
        }

        @Override
        public Reader reader() {
            Reader reader = all.reader();
            return (listener, diary) -> reader.read((int) ((listener + 0.5) * all.listeners() / listeners), diary);
        }
    }
}
