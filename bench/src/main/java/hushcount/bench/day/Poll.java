package hushcount.bench.day;

import hushcount.bench.fleet.Distinct;
import hushcount.bench.fleet.Nodes;
import hushcount.bench.fleet.Sample;
import hushcount.generator.Event;
import hushcount.generator.Traffic;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * The keys of some events of one day, drawn at random, from which that day's {@link UsefulShare} is estimated. Every
 * machine draws the same ones.
 */
final class Poll {
    /** In place of the value of a key that is not listed, or whose estimate is null. */
    static final long NO_VALUE = -1;

    static final int MOMENTS = 24;

    private static final int FIRST_MOMENT = 30;
    /** Odd, since a release's noise depends on its minute's binary digits. */
    private static final int MOMENTS_APART = 61;

    private static final int DRAWS = 3000;

    private final Instant midnight;
    private final Sample keys;
    private final int[] draws;

    /**
     * What the cluster showed.
     *
     * @param draws the number of each drawn event's key; a large key is drawn many times
     * @param figures for each moment, the figure that an analyst would take for each key
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Answers(int[] draws, List<long[]> figures) {}

    private Poll(Traffic traffic, int day) {
        midnight = DayLoad.MIDNIGHT.plus(Duration.ofDays(day));
        long first = traffic.pace().dueBefore(Duration.ofDays(day).toNanos());
        long events = traffic.pace().dueBefore(Duration.ofDays(day + 1).toNanos()) - first;
        Event event = new Event();
        long[] drawn = new long[DRAWS];
        for (int draw = 0; draw < DRAWS; draw++) {
            traffic.read(first + Math.floorMod(Distinct.mix(~draw), events), event);
            drawn[draw] = Sample.keyOf(event);
        }
        keys = new Sample(traffic, Arrays.stream(drawn).distinct().toArray());
        draws = Arrays.stream(drawn).mapToInt(keys::numberOf).toArray();
    }

    static List<Poll> ofDays(Traffic traffic, int days) {
        return IntStream.range(0, days).mapToObj(day -> new Poll(traffic, day)).toList();
    }

    /** The first moment whose release holds this minute of the day, or {@link #MOMENTS} if none does. */
    static int firstMomentWith(int minute) {
        return Math.ceilDiv(minute - FIRST_MOMENT, MOMENTS_APART);
    }

    Sample keys() {
        return keys;
    }

    Answers answered(List<long[]> figures) {
        return new Answers(draws, figures);
    }

    Answers ask(Nodes nodes) {
        return answered(IntStream.range(0, MOMENTS)
                .mapToObj(moment -> midnight.plus(Duration.ofMinutes(FIRST_MOMENT + (long) moment * MOMENTS_APART)))
                .map(minute -> Map.of("minute", minute.toString(), "keys", keys.keys()))
                .map(question -> nodes.ask(api -> api.post("/v1/counts", question))
                        .require()
                        .required("rows")
                        .valueStream()
                        .mapToLong(Poll::figureOf)
                        .toArray())
                .toList());
    }

    private static long figureOf(JsonNode row) {
        JsonNode figure = row.required(row.has("estimate") ? "estimate" : "count");
        return row.required("listed").asBoolean() && figure.isNumber() ? Math.round(figure.asDouble()) : NO_VALUE;
    }
}
