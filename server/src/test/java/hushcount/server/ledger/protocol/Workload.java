package hushcount.server.ledger.protocol;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.FIELDS;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Fitting;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.PreferredKeys;
import hushcount.privacy.Repeats;
import hushcount.privacy.Rise;
import hushcount.privacy.RollupCaps;
import hushcount.privacy.SelfSetting;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.DayRules;
import hushcount.wire.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A clock that passes midnights, the days' rules, and events that are new, sent again, late or early. */
final class Workload {
    private static final long LATENESS_MILLIS = Duration.ofHours(1).toMillis();
    private static final long EARLINESS_MILLIS = Duration.ofMinutes(5).toMillis();
    private static final int PRODUCERS = 3;

    private static final List<Calibration> PLANS = Stream.concat(
                    Stream.of(
                                    Parameters.DEFAULT.withCaps(new Caps(30, 3, 0)),
                                    Parameters.DEFAULT.withCaps(new Caps(40, 2, 12, Repeats.SPACED)),
                                    Parameters.of(
                                                    2,
                                                    1e-9,
                                                    Lookups.ANY,
                                                    new Caps(60, 3, 0, Repeats.SPACED, SelfSetting.WITHOUT_HINTS),
                                                    FIELDS,
                                                    List.of(
                                                            new KeySpec(List.of("track"), 0.3),
                                                            new KeySpec(
                                                                    List.of("region"),
                                                                    0.1,
                                                                    new RollupCaps(20, 5, Repeats.SPACED))))
                                            .withEstimation(Parameters.DEFAULT.estimation()))
                            .map(Calibration::of),
                    // Its filter holds about half of all keys.
                    Stream.of(new PreferredKeys("7/73v9/9e/s=").onDayWith(50, 3)))
            .toList();

    /** Each is ordered a minute ahead. The clock jumps, so many come too late. */
    private static final List<Rise> RISES =
            List.of(new Rise(3, 2), new Rise(40, 4), new Rise(1430, 5), new Rise(1435, 10));

    private static final Calibration MAY_RISE = Calibration.of(PLANS.get(2)
            .parameters()
            .withCaps(new Caps(24, 3, 0, Repeats.SPACED, SelfSetting.WITHOUT_HINTS.with(new Fitting(false, 250)))));

    boolean capsRise;
    long timeMillis = Minutes.startMillis(Minutes.lastOf(DAY) - 15);

    private final RandomGenerator random;
    private final int firstPlan;
    private final List<Event> sent = new ArrayList<>();
    private final List<Event> counted = new ArrayList<>();
    private final Set<Long> sentWithNewTime = new HashSet<>();
    private final long[] tries = new long[PRODUCERS];

    Workload(RandomGenerator random) {
        this.random = random;
        firstPlan = random.nextInt(PLANS.size());
    }

    void passTime() {
        timeMillis += random.nextInt(25) == 0 ? random.nextLong(2 * LATENESS_MILLIS) : random.nextLong(50_000);
    }

    /** A day's listeners may be erased once this has passed it. */
    int firstKeptDay() {
        return Minutes.day(Minutes.of(timeMillis - LATENESS_MILLIS));
    }

    /** Today's and tomorrow's. Two days in three accept their own events all day. */
    List<DayRules> rules() {
        int today = Minutes.day(Minutes.of(timeMillis));
        return IntStream.of(today, today + 1)
                .mapToObj(day -> new DayRules(
                        day, planOf(day), LATENESS_MILLIS, EARLINESS_MILLIS, 0, false, null, (firstPlan + day) % 3 > 0))
                .toList();
    }

    private Calibration planOf(int day) {
        int nextMinute = Minutes.of(timeMillis) + 1 - Minutes.firstOf(day);
        return capsRise
                ? MAY_RISE.withRises(RISES.subList(0, Rise.periodAt(RISES, nextMinute)))
                : PLANS.get((firstPlan + day) % PLANS.size());
    }

    /** Now and then it is that of a try which was held up. */
    Stamp stamp() {
        int producer = random.nextInt(PRODUCERS);
        tries[producer] += random.nextInt(3) == 0 ? 1 : 0;
        return new Stamp(producer, Math.max(0, tries[producer] - (random.nextInt(8) == 0 ? 1 : 0)));
    }

    List<Event> events() {
        return Stream.generate(this::event).limit(1 + random.nextInt(40)).toList();
    }

    void wasCounted(Event event) {
        counted.add(event);
    }

    private Event event() {
        int kind = random.nextInt(20);
        if (kind < 4 && !sent.isEmpty()) {
            return sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), kind == 0 ? sent.size() : 60)));
        }
        if (kind == 4 && !counted.isEmpty()) {
            Event old = counted.get(random.nextInt(counted.size()));
            if (old.timeMillis() < timeMillis && sentWithNewTime.add(old.id())) {
                return new Event(old.user(), old.id(), timeMillis, old.track(), old.region());
            }
        }
        long offset = switch (random.nextInt(12)) {
            case 0 -> -random.nextLong(LATENESS_MILLIS * 5 / 4);
            case 1 -> random.nextLong(EARLINESS_MILLIS * 5 / 4);
            default -> -random.nextLong(5_000);
        };
        var event = new Event(
                random.nextInt(random.nextBoolean() ? 8 : 120),
                random.nextLong(),
                timeMillis + offset,
                "t" + random.nextInt(random.nextBoolean() ? 3 : 40),
                random.nextInt(4) == 0 ? "DE" : "US");
        sent.add(event);
        return event;
    }
}
