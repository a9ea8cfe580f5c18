package hushcount.simulation;

import hushcount.server.settings.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Makes up events: a few hot keys and a long tail, listeners who pass the caps, odd times, and resends. */
final class Workload {
    static final List<String> REGIONS = List.of("se", "br");
    static final int TRACKS = 60;
    private static final int EVENTS_A_SECOND_PER_HEAVY_LISTENER = 25;

    final List<Play> plays = new ArrayList<>();

    private final World world;
    private final Timekeeper time;
    private final Settings settings;
    private final int heavyListeners;
    private final int listeners;

    Workload(World world, Timekeeper time, Settings settings) {
        this.world = world;
        this.time = time;
        this.settings = settings;
        heavyListeners = Math.max(3, world.scenario.eventsPerSecond() / EVENTS_A_SECOND_PER_HEAVY_LISTENER);
        listeners = (int)
                (world.scenario.eventsPerSecond() * world.scenario.length().toSeconds() / 2);
    }

    static String track(int number) {
        return number % 10 == 1 ? "Ångström \"" + number + "\", live" : "t" + number;
    }

    List<Play> next(int count) {
        return Stream.generate(this::next).limit(count).distinct().toList();
    }

    /** An operator's way out gives up all that was not published before it. */
    void mayLoseFrom(int minute) {
        plays.forEach(play -> play.mayBeLost |=
                play.minute >= minute || (play.minute == Play.NOT_COUNTED && play.unansweredCalls > 0));
    }

    private Play next() {
        RandomGenerator random = world.random;
        if (!plays.isEmpty() && random.nextInt(10) == 0) {
            Play again = world.pick(plays);
            if (!again.mayBeLost) {
                return again;
            }
        }
        boolean heavy = random.nextInt(4) == 0;
        int track = heavy || random.nextInt(3) == 0 ? random.nextInt(TRACKS) : random.nextInt(random.nextInt(4) + 1);
        Play play = new Play(
                plays.size(),
                "u" + (heavy ? random.nextInt(heavyListeners) : heavyListeners + random.nextInt(listeners)),
                track(track),
                REGIONS.get(random.nextInt(5) / 4),
                time.leastMillis() + offsetMillis());
        plays.add(play);
        return play;
    }

    private long offsetMillis() {
        return switch (world.random.nextInt(20)) {
            case 0 ->
                -world.random.nextLong(
                        settings.lateness().at(time.leastMillis()).toMillis() * 3 / 2);
            case 1 -> world.random.nextLong(settings.earliness().toMillis() * 3 / 2);
            default -> -world.random.nextInt(20_000);
        };
    }
}
