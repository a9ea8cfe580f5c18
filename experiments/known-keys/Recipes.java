import hushcount.cli.plan.Bounding;
import hushcount.cli.plan.GeneratedPopulation;
import hushcount.cli.plan.Population;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.Trial;
import hushcount.generator.EventType;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Parameters;
import hushcount.server.settings.SettingsToml;
import java.util.Arrays;
import java.util.List;

/** How far the caps move the analysts' recipes from the truth, before any noise, over keys of at least 1,000 events. */
public class Recipes {
    static final String ROLLUPS = """
            [[rollups]]
            key = ["track"]
            share = 0.15
            per_key = 1
            [[rollups]]
            key = ["track", "type"]
            share = 0.15
            """;

    public static void main(String[] args) {
        for (Shape shape : List.of(Shape.ALBUMS, Shape.PLAYLISTS)) {
            var main = new GeneratedPopulation(new Model(shape.withListeners(500_000), 2));
            Parameters first = SettingsToml.parse(ROLLUPS).privacy();
            Parameters second = Trial.dayAfter(first, main, 20, 1);
            long[] listeners = sums(main.byRollup(second, 1).orElseThrow(), second, true);
            long[] types = sums(main.byRollup(second, 2).orElseThrow(), second, false);
            int play = 2 * EventType.PLAY.ordinal();
            int skip = 2 * EventType.SKIP.ordinal();
            System.out.printf(
                    "%s: %.3f of listeners counted; skip rate %.3f, and %.3f after the caps%n",
                    second.caps(),
                    (double) listeners[1] / listeners[0],
                    (double) types[skip] / types[play],
                    (double) types[skip + 1] / types[play + 1]);
        }
    }

    /** Pairs of raw and counted: of listeners, or of each type's events. */
    static long[] sums(Population population, Parameters parameters, boolean listeners) {
        Bounding everything = (diary, states, counted) -> Arrays.fill(counted, true);
        Simulation day = new Simulation(population, 1, List.of(everything, new Trial(parameters, population, 1)));
        long[] sums = new long[6];
        day.forEachKey(() -> sums, (all, key) -> {
            if (!listeners || key.total() >= 1000) {
                int at = listeners ? 0 : 2 * (GeneratedPopulation.trackOf(key.key()) % 3);
                long raw = listeners ? key.listeners(0)[1439] : key.total();
                long counted = key.counted(1)[1439];
                synchronized (all) {
                    all[at] += raw * key.weight();
                    all[at + 1] += counted * key.weight();
                }
            }
        });
        return sums;
    }
}
