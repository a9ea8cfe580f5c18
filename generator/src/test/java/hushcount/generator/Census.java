package hushcount.generator;

import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** The statistics of a day, taken from either view of a model. */
final class Census {
    final int[] eventsByListener;
    final int[][] eventsByRegionAndHour = new int[Regions.COUNT][24];
    final Map<Integer, Integer> eventsByTrack = new HashMap<>();
    final Map<Integer, Integer> firstMinuteByTrack = new HashMap<>();
    final Map<EventType, Integer> eventsByType = new EnumMap<>(EventType.class);
    private final LongStream.Builder listenerTracks = LongStream.builder();
    private int events;
    private long repeats;

    private Census(Model model) {
        eventsByListener = new int[model.shape().listeners()];
    }

    static Census ofListenerDays(Model model) {
        Census census = new Census(model);
        ListenerDay day = new ListenerDay(model);
        for (int listener = 0; listener < model.shape().listeners(); listener++) {
            int events = day.load(listener);
            for (int event = 0; event < events; event++) {
                census.add(listener, day.track(event), day.region(), day.type(event), day.minuteOfDay(event));
            }
        }
        return census.finish();
    }

    static Census ofTraffic(Traffic traffic) {
        Census census = new Census(traffic.model());
        Event event = new Event();
        for (long index = 0; index < traffic.pace().events(); index++) {
            traffic.read(index, event);
            int minute = Math.floorMod(event.timeMillis() / 60_000, 1440);
            census.add(event.listener(), event.track(), event.region(), event.type(), minute);
        }
        return census.finish();
    }

    private void add(int listener, int track, int region, EventType type, int minute) {
        events++;
        eventsByListener[listener]++;
        eventsByRegionAndHour[region][minute / 60]++;
        eventsByTrack.merge(track, 1, Integer::sum);
        firstMinuteByTrack.merge(track, minute, Math::min);
        eventsByType.merge(type, 1, Integer::sum);
        listenerTracks.add(((long) listener << 32) | track);
    }

    private Census finish() {
        long[] pairs = listenerTracks.build().toArray();
        Arrays.sort(pairs);
        for (int i = 1; i < pairs.length; i++) {
            repeats += pairs[i] == pairs[i - 1] ? 1 : 0;
        }
        return this;
    }

    double share(long count) {
        return (double) count / events;
    }

    /** The share of events on a track that their listener already had that day. */
    double repeatShare() {
        return share(repeats);
    }

    double shareOfTopTracks(int count) {
        return share(eventsByTrack.values().stream()
                .sorted(Comparator.reverseOrder())
                .limit(count)
                .mapToLong(n -> n)
                .sum());
    }
}
