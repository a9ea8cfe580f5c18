package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.noise.Publisher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * At the end of a run, holds every value that was read against the verdicts. It knows each day's secret and salts, so it can take
 * the noise off, and is exact at any budget.
 */
final class CountJudge {
    private record Key(int day, int keyIndex, List<String> values) {}

    private final World world;
    private final Map<Integer, DayPlan> plans;
    private final Map<Integer, Publisher> publishers = new HashMap<>();

    /** The minutes of the events that must be in a key's counts, and of those that may be. */
    private final Map<Key, List<Integer>> sure = new LinkedHashMap<>();

    private final Map<Key, List<Integer>> possible = new HashMap<>();

    CountJudge(World world, List<Play> plays, Publications publications) {
        this.world = world;
        this.plans = publications.plans();
        Map<String, List<Play>> byUser =
                plays.stream().collect(Collectors.groupingBy(play -> play.user, TreeMap::new, Collectors.toList()));
        for (DayPlan plan : plans.values()) {
            publishers.put(plan.day(), new Publisher(plan).under(publications.saltsOf(plan.day())));
            byUser.values().forEach(own -> take(plan, own));
        }
        byUser.values().forEach(this::judgeRefusals);
    }

    void judge(Analyst.Value value) {
        int day = Minutes.day(value.minute());
        Key key = new Key(day, value.keyIndex(), value.key());
        byte[] encoded = KeyCodec.encode(value.keyIndex(), value.key());
        long exact =
                value.count() - publisher(day).publish(encoded, 0, encoded.length, Minutes.ofDay(value.minute()), 0);
        long least = count(sure, key, value.minute());
        long most = least + count(possible, key, value.minute());
        world.check(
                exact >= least && exact <= most,
                Promise.P2_EXACTLY_ONCE,
                () -> value + " is " + exact + " without its noise, but the verdicts give " + least + " to " + most);
    }

    /** A download holds every key whose count has passed the threshold. */
    void judge(Analyst.Download download) {
        int day = Minutes.day(download.minute());
        for (Key key : sure.keySet()) {
            if (key.day() == day
                    && key.keyIndex() == download.keyIndex()
                    && !download.keys().contains(key.values())) {
                byte[] encoded = KeyCodec.encode(key.keyIndex(), key.values());
                int minute = Minutes.ofDay(download.minute());
                int listed = publisher(day)
                        .firstListed(encoded, 0, encoded.length, minute, minute, count(sure, key, download.minute()));
                world.check(
                        listed == Publisher.NOT_LISTED,
                        Promise.P3_WHOLE_AND_IN_ORDER,
                        () -> "the download of " + Minutes.format(download.minute()) + " lacks " + key.values());
            }
        }
    }

    private void take(DayPlan plan, List<Play> own) {
        Calibration calibration = plan.calibration();
        List<Play> counted = countedOn(plan.day(), own);
        List<Play> doubted = own.stream().filter(Play::isInDoubt).toList();
        world.check(
                new Spending(calibration, 0, counted).mayFit(),
                Promise.P4_CAPS,
                () -> "these were all counted on one day: " + counted);
        for (int keyIndex = 0; keyIndex < calibration.parameters().keys().size(); keyIndex++) {
            List<String> fields = calibration.parameters().keys().get(keyIndex).fields();
            // A rollup has caps of its own, and no verdict tells of them.
            boolean allCount = keyIndex == 0 || new Spending(calibration, keyIndex, own).surelyFits();
            for (Play play : counted) {
                add(allCount ? sure : possible, new Key(plan.day(), keyIndex, play.key(fields)), play.minute);
            }
            for (Play play : doubted) {
                add(possible, new Key(plan.day(), keyIndex, play.key(fields)), Minutes.of(play.timeMillis));
            }
        }
    }

    /** Pacing and filters aside, an event is refused only if, on one of the days that it may have been judged on, it does not fit. */
    private void judgeRefusals(List<Play> own) {
        if (plans.isEmpty()
                || own.stream().noneMatch(play -> play.capped)
                || own.stream().anyMatch(play -> play.mayBeLost)
                || plans.values().stream()
                        .anyMatch(plan -> new Spending(plan.calibration(), 0, own).mayLoseWhatFits())) {
            return;
        }
        for (Play refused : own) {
            if (refused.capped && refused.minute == Play.NOT_COUNTED) {
                boolean fits = plans.values().stream()
                        .allMatch(plan -> new Spending(
                                        plan.calibration(),
                                        0,
                                        own.stream()
                                                .filter(play -> play.equals(refused)
                                                        || play.isInDoubt()
                                                        || (play.isSurelyCounted()
                                                                && (Minutes.day(play.minute) == plan.day()
                                                                        || !plans.containsKey(
                                                                                Minutes.day(play.minute)))))
                                                .toList())
                                .surelyFits());
                world.check(!fits, Promise.P4_CAPS, () -> refused + " was capped, although it fits");
            }
        }
    }

    private static List<Play> countedOn(int day, List<Play> plays) {
        return plays.stream()
                .filter(play -> play.isSurelyCounted() && Minutes.day(play.minute) == day)
                .toList();
    }

    private Publisher publisher(int day) {
        return Objects.requireNonNull(publishers.get(day));
    }

    private static void add(Map<Key, List<Integer>> minutes, Key key, int minute) {
        minutes.computeIfAbsent(key, _ -> new ArrayList<>()).add(minute);
    }

    private static long count(Map<Key, List<Integer>> minutes, Key key, int through) {
        return minutes.getOrDefault(key, List.of()).stream()
                .filter(minute -> minute <= through)
                .count();
    }
}
