package hushcount.cli.plan;

import hushcount.generator.EventType;
import hushcount.generator.ListenerDay;
import hushcount.generator.Model;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The generator's listeners, keyed by track and region and grouped by region. */
public record GeneratedPopulation(Model model) implements Population {
    private static final int REGION_BITS = 8;

    public static long key(int track, int region) {
        return (long) track << REGION_BITS | region;
    }

    public static int trackOf(long key) {
        return (int) (key >>> REGION_BITS);
    }

    public static int regionOf(long key) {
        return (int) key & ((1 << REGION_BITS) - 1);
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
        return regionOf(key);
    }

    @Override
    public List<String> valuesOf(long key) {
        return List.of(Integer.toString(trackOf(key)), Integer.toString(regionOf(key)));
    }

    @Override
    public Optional<Population> byRollup(Parameters parameters, int keyIndex) {
        KeySpec rollup = parameters.keys().get(keyIndex);
        return Set.of("track", "region", "type").containsAll(rollup.fields())
                ? Optional.of(new ByRollup(
                        this, keyIndex, rollup.fields(), parameters.estimation().groups(rollup)))
                : Optional.empty();
    }

    @Override
    public Reader reader() {
        ListenerDay day = new ListenerDay(model);
        return (listener, diary) -> {
            int events = day.load(listener);
            for (int event = 0; event < events; event++) {
                diary.add(day.minuteOfDay(event), key(day.track(event), day.region()));
                diary.delayLast(day.delayMinutes(event));
            }
        };
    }

    private record ByRollup(GeneratedPopulation main, int keyIndex, List<String> fields, boolean grouped)
            implements Population {
        private static final int TYPES = EventType.values().length;

        @Override
        public int listeners() {
            return main.listeners();
        }

        @Override
        public int groups() {
            return grouped ? main.groups() : 1;
        }

        @Override
        public int groupOf(long key) {
            return grouped ? main.groupOf(key) : 0;
        }

        @Override
        @SuppressWarnings("EnumOrdinal") // Never stored.
        public Reader reader() {
            ListenerDay day = new ListenerDay(main.model);
            boolean byTrack = fields.contains("track");
            boolean byRegion = fields.contains("region");
            boolean byType = fields.contains("type");
            return (listener, diary) -> {
                int events = day.load(listener);
                for (int event = 0; event < events; event++) {
                    int track = day.track(event);
                    int trackAndType = (byTrack ? TYPES * track : 0)
                            + (byType ? day.type(event).ordinal() : 0);
                    diary.add(
                            day.minuteOfDay(event),
                            key(trackAndType, byRegion ? day.region() : 0),
                            key(track, day.region()));
                    diary.delayLast(day.delayMinutes(event));
                }
            };
        }
    }
}
