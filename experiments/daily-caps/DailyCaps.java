import hushcount.generator.Discography;
import hushcount.generator.EventType;
import hushcount.generator.ListenerDay;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** The error of a small artist's week under many caps at once, if her count is divided by the best share for her size. */
public final class DailyCaps {
    private record Caps(int points, int perKey) {}

    private static final List<Caps> CAPS = IntStream.of(25_000, 50_000, 100_000, 200_000, 400_000)
            .boxed()
            .flatMap(points -> IntStream.of(64, 128, 200, 300).mapToObj(perKey -> new Caps(points, perKey)))
            .toList();
    private static final int RAW = CAPS.size();
    private static final double WEEK = 146_634;

    /** From `bench/run questions`: the week's standard deviation over its truth, at 100,000 points and a share of 0.33. */
    private static final double NOISE = 0.028;

    /** Nine in ten of all, when one artist in 37 is lost to a bot whatever the caps. */
    private static final double QUANTILE = 0.925;

    private static final Model MODEL = new Model(Shape.TIDEWELL_FANS, 1);

    public static void main(String[] args) {
        Map<Integer, int[]> weeks = new ConcurrentHashMap<>();
        int[] people = new SplittableRandom(1)
                .ints(0, MODEL.shape().listeners())
                .filter(listener -> !MODEL.isBot(listener))
                .limit(30_000)
                .toArray();
        for (int day = 2; day < 9; day++) {
            Model model = MODEL.onDay(day);
            Arrays.stream(people).parallel().forEach(listener -> play(model, listener)
                    .forEach((artist, plays) -> weeks.merge(artist, plays, DailyCaps::add)));
        }
        List<int[]> alike = weeks.values().stream()
                .filter(week -> week[RAW] > WEEK / 1.5 && week[RAW] < WEEK * 1.5)
                .toList();
        IntStream.range(0, RAW).forEach(caps -> print(caps, alike));
    }

    /** By artist, the counted plays under each of the caps, and then the raw ones. The n-th play costs 2n - 1 points. */
    private static Map<Integer, int[]> play(Model model, int listener) {
        Discography credits = model.discography().orElseThrow();
        ListenerDay day = new ListenerDay(model);
        Map<Integer, int[]> byArtist = new HashMap<>();
        int[] spent = new int[RAW];
        for (int event = 0, events = day.load(listener); event < events; event++) {
            for (int artist : new int[] {credits.artistOf(day.track(event)), credits.guestOf(day.track(event))}) {
                if (day.type(event) == EventType.PLAY && artist != Discography.NO_GUEST) {
                    int[] plays = byArtist.computeIfAbsent(artist, _ -> new int[RAW + 1]);
                    plays[RAW]++;
                    for (int caps = 0; caps < RAW; caps++) {
                        int after = spent[caps] + 2 * plays[caps] + 1;
                        if (plays[caps] < CAPS.get(caps).perKey && after <= CAPS.get(caps).points) {
                            spent[caps] = after;
                            plays[caps]++;
                        }
                    }
                }
            }
        }
        return byArtist;
    }

    private static int[] add(int[] sum, int[] part) {
        Arrays.setAll(sum, each -> sum[each] + part[each]);
        return sum;
    }

    private static void print(int caps, List<int[]> weeks) {
        double[] kept = weeks.stream().mapToDouble(week -> (double) week[caps] / week[RAW]).sorted().toArray();
        double usual = kept[kept.length / 2];
        System.out.printf("%s keep %.3f; error by share:", CAPS.get(caps), usual);
        for (double share : new double[] {0.16, 0.25, 0.33, 0.45, Double.POSITIVE_INFINITY}) {
            double noise = NOISE * Math.sqrt(CAPS.get(caps).points / 1e5 * 0.33 / share);
            SplittableRandom random = new SplittableRandom(1);
            double[] errors = IntStream.range(0, 100_000)
                    .mapToDouble(draw -> Math.abs(random.nextGaussian(kept[draw % kept.length], noise) / usual - 1))
                    .sorted()
                    .toArray();
            System.out.printf(" %.1f", 100 * errors[(int) (QUANTILE * errors.length)]);
        }
        System.out.println();
    }
}
