package hushcount.simulation;

import hushcount.server.identity.Genesis;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that decides a run.
 *
 * @param settings a settings file's text
 * @param snapshotBytes how much a replica applies between two snapshots
 * @param length of the load, and of the faults
 * @param faults in their order; while each lasts, a mishap may strike too
 * @param disaster what the operator must mend once the faults are over
 * @param fleet if the cluster is to be measured
 */
public record Scenario(
        long seed,
        int nodes,
        int counterShards,
        boolean testClock,
        Instant start,
        String settings,
        long memoryBytes,
        long snapshotBytes,
        int producers,
        int eventsPerSecond,
        Duration length,
        List<Fault> faults,
        @Nullable Disaster disaster,
        @Nullable Fleet fleet) {
    private static final Instant MIDNIGHT = Instant.parse("2027-03-02T00:00:00Z");
    private static final Instant NEARLY_NOON = MIDNIGHT.minusSeconds(43_210);

    private static final String ROLLUPS = """
            [[rollups]]
            key = ["track"]
            share = 0.2
            """;

    private static final List<String> SETTINGS = List.of(
            "",
            ROLLUPS,
            "[privacy]\nepsilon = 20.0\n[caps]\npoints = 1200\nper_key = 5\n",
            "[privacy]\nepsilon = 20.0\n[retention]\ndays = 1\n" + ROLLUPS,
            "[privacy]\nepsilon = 20.0\n[caps]\npoints = 12\nper_key = 2\n[time]\nlateness = \"30m\"\n",
            "[privacy]\nepsilon = 20.0\nlookups = \"listed\"\n[caps]\npoints = 14\nper_key = 3\nper_hour = 9\nrepeats = \"spaced\"\n");

    /** Growth is listed twice, since hardly anything else splits a ledger. */
    private static final List<Fault> FAULTS = Stream.concat(Stream.of(Fault.values()), Stream.of(Fault.GROW))
            .filter(fault -> !List.of(
                            Fault.ORDEAL,
                            Fault.SPARING,
                            Fault.SHORTAGE,
                            Fault.LAST_RESORT,
                            Fault.STALE_NODE,
                            Fault.KILL_EACH_IN_TURN)
                    .contains(fault))
            .toList();

    /** A small cluster with a hard life. Most pass a midnight. */
    public static Scenario of(long seed) {
        return small(seed, List.of(3, 3, 3, 3, 4, 4, 5, 6), SETTINGS, "");
    }

    /** The same with next to no noise. Only then do so few listeners get estimates that are not null. Nodes allow it only on a test clock. */
    public static Scenario exact(long seed) {
        return small(
                seed,
                List.of(3, 4, 5),
                List.of("[privacy]\nepsilon = 1e7\n[caps]\npoints = 12\nper_key = 2\n"),
                "",
                true);
    }

    /** The same with two or three cells. In some, each node is a head of its cell. */
    public static Scenario relayed(long seed) {
        return seed % 2 == 0
                ? small(seed, List.of(6, 7, 9), SETTINGS, cells(3))
                : small(seed, List.of(9, 10), SETTINGS, cells(5));
    }

    /** The seeds go through every ordeal with three nodes, then with four or five, then in two cells, and begin again. */
    public static Scenario ordeal(long seed) {
        Scenario base = switch (Math.floorMod(seed / Ordeal.ALL.size(), 3)) {
            case 0 -> small(seed, List.of(3), SETTINGS, "");
            case 1 -> small(seed, List.of(4, 5), SETTINGS, "");
            default -> small(seed, List.of(6, 7), SETTINGS, cells(3));
        };
        return base.withOnly(
                Fault.ORDEAL,
                Ordeal.of(seed).beside() == Ordeal.Beside.MIDNIGHT ? MIDNIGHT.minusSeconds(40) : NEARLY_NOON);
    }

    /** The seeds go through every {@link Sparing} with the fewest nodes that it takes, then with one more, and begin again. */
    public static Scenario sparing(long seed) {
        int fewest = Sparing.of(seed).judge() == Sparing.Judge.DRAIN ? 4 : 3;
        int nodes = fewest + Math.floorMod(seed / Sparing.ALL.size(), 2);
        return small(seed, List.of(nodes), SETTINGS, "").withOnly(Fault.SPARING, NEARLY_NOON);
    }

    /** The seeds go through every {@link Shortage}. */
    public static Scenario shortage(long seed) {
        return small(seed, List.of(Shortage.of(seed).nodes()), SETTINGS, "").withOnly(Fault.SHORTAGE, NEARLY_NOON);
    }

    /** The seeds go through every {@link LastResort}. Midnight is near, so that an abandoned day soon ends. */
    public static Scenario lastResort(long seed) {
        return small(seed, List.of(5), SETTINGS, "").withOnly(Fault.LAST_RESORT, MIDNIGHT.minusSeconds(240));
    }

    /** The same with two cells. */
    public static Scenario lastResortInCells(long seed) {
        return small(seed, List.of(6), SETTINGS, cells(3)).withOnly(Fault.LAST_RESORT, MIDNIGHT.minusSeconds(240));
    }

    /** On the real clock, under a light load. */
    private Scenario withOnly(Fault fault, Instant from) {
        return new Scenario(
                seed,
                nodes,
                counterShards,
                false,
                from,
                settings,
                4L << 30,
                snapshotBytes,
                producers,
                10,
                Duration.ofSeconds(30),
                List.of(fault),
                null,
                null);
    }

    /** The seeds go through the kinds of {@link StaleNode}, with three nodes. */
    public static Scenario staleNode(long seed) {
        StaleNode kind = StaleNode.of(seed);
        return new Scenario(
                seed,
                3,
                3,
                kind == StaleNode.TIGHT_DISK_BEFORE_A_PLAN,
                MIDNIGHT.minus(kind.beforeMidnight),
                "",
                4L << 30,
                1 << 14,
                2,
                20,
                Duration.ofSeconds(20),
                List.of(Fault.STALE_NODE),
                null,
                null);
    }

    private static String cells(int size) {
        return "[cluster]\ncell_size = " + size + "\n";
    }

    private static Scenario small(long seed, List<Integer> sizes, List<String> settings, String moreSettings) {
        return small(seed, sizes, settings, moreSettings, false);
    }

    private static Scenario small(
            long seed, List<Integer> sizes, List<String> settings, String moreSettings, boolean needsTestClock) {
        SplittableRandom random = new SplittableRandom(seed);
        boolean testClock = random.nextInt(3) > 0 || needsTestClock;
        int nodes = World.pick(random, sizes);
        List<Fault> faults = Stream.generate(() -> World.pick(random, FAULTS))
                .limit(random.nextInt(2, 6))
                .toList();
        return new Scenario(
                seed,
                nodes,
                random.nextInt(2, 7),
                testClock,
                MIDNIGHT.minusSeconds(random.nextInt(10, testClock ? 400 : 100)),
                World.pick(random, settings) + moreSettings,
                random.nextInt(4) == 0 ? 48L << 20 : 4L << 30,
                1L << random.nextInt(11, 16),
                2,
                testClock ? 80 : 30,
                Duration.ofSeconds(testClock ? 20 : 70),
                faults,
                testClock && random.nextBoolean() ? World.pick(random, Disaster.OF_MACHINES) : null,
                null);
    }

    /** A cluster as {@code init} makes it, with default settings on the real clock. */
    public static Scenario of(long seed, Fleet fleet, Duration length, List<Fault> faults) {
        return new Scenario(
                seed,
                fleet.nodes(),
                Genesis.counterShardsFor(fleet.nodes()),
                false,
                MIDNIGHT.minus(Duration.ofHours(12)),
                fleet.cellSize() == 0 ? "" : cells(fleet.cellSize()),
                4L << 30,
                32 << 20,
                fleet.producers(),
                fleet.eventsPerSecond(),
                Collections.max(List.of(length, fleet.shortestRun())),
                faults,
                null,
                fleet);
    }
}
