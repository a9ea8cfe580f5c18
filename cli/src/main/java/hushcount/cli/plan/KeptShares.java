package hushcount.cli.plan;

import hushcount.cli.api.Failure;
import hushcount.cli.plan.KeyPool.Kept;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeptShare;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.PlayHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The share of events that a rollup's caps keep, by the size of a key. A key's size is judged without the listener in hand.
 * Otherwise, in a small sample, each key that someone loops would pass for a large one, and small keys would seem to lose nothing.
 */
final class KeptShares {
    /** A bot has over so many times as many events on each of its keys as the median listener. */
    private static final double BOT_TIMES_MEDIAN = 30;

    private static final int LEAST_LISTENERS = 100;
    private static final int MINUTE_BITS = 11;

    /**
     * One listener's events in the rollup.
     *
     * @param keys the number of each of the listener's keys among all
     * @param events for each, the position of its key in {@code keys}, and below that its minute
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Day(int[] keys, int[] events) {
        double eventsPerKey() {
            return (double) events.length / keys.length;
        }
    }

    private final Audience audience;
    private final int group;
    private final int keyIndex;
    private final Question question;
    /** The share of all listeners that the sample lacks. */
    private final double unsampled;

    private final Map<Long, Integer> numbers = new HashMap<>();
    private final long[] keysByNumber;
    private final List<Day> days = new ArrayList<>();
    private final double botEventsPerKey;
    /** Each key's events in the sample, bots aside, by its number. */
    private final int[] sizes;

    KeptShares(Audience audience, int group, int keyIndex, Question question) {
        this.audience = audience;
        this.group = group;
        this.keyIndex = keyIndex;
        this.question = question;
        unsampled = Math.max(0, 1 - 1 / audience.scale());
        audience.sample().<List<Day>>forEachDiary(ArrayList::new, this::addDay).forEach(days::addAll);
        if (days.isEmpty()) {
            throw new Failure("no sampled event counts in the rollup by " + question.name()
                    + ". Check its filter, and that the catalogue has the events' tracks");
        }
        if (days.size() < LEAST_LISTENERS) {
            throw new Failure(
                    ("the sample has too few listeners in the rollup by %s: %d, and it takes %d to tell what caps keep."
                                    + " Give more listeners' events, or a larger --sample")
                            .formatted(question.name(), days.size(), LEAST_LISTENERS));
        }
        double median = days.stream().mapToDouble(Day::eventsPerKey).sorted().toArray()[days.size() / 2];
        botEventsPerKey = BOT_TIMES_MEDIAN * median;
        keysByNumber = new long[numbers.size()];
        numbers.forEach((key, number) -> keysByNumber[number] = key);
        sizes = new int[numbers.size()];
        days.stream()
                .filter(day -> !isBot(day))
                .forEach(day -> Arrays.stream(day.events).forEach(event -> sizes[day.keys[event >>> MINUTE_BITS]]++));
    }

    private boolean isBot(Day day) {
        return day.eventsPerKey() > botEventsPerKey;
    }

    private void addDay(List<Day> into, Diary diary) {
        Map<Long, Integer> positions = new LinkedHashMap<>();
        int[] events = IntStream.range(0, diary.size())
                .filter(event -> audience.sample().groupOf(diary.key(event)) == group)
                .map(event -> positions.computeIfAbsent(diary.key(event), _ -> positions.size()) << MINUTE_BITS
                        | diary.minute(event))
                .toArray();
        if (events.length > 0) {
            synchronized (numbers) {
                int[] keys = positions.keySet().stream()
                        .mapToInt(key -> numbers.computeIfAbsent(key, _ -> numbers.size()))
                        .toArray();
                into.add(new Day(keys, events));
            }
        }
    }

    /** About how many raw events the largest key has in a day. */
    double largestKey() {
        return audience.scale() * Arrays.stream(sizes).max().orElseThrow();
    }

    /** Of a key of the question's size. */
    Kept under(Calibration setting) {
        return under(setting, List.of(question.events())).getFirst();
    }

    /** See {@link KeptTables#EXACT}. */
    KeptShare.Table tableUnder(Calibration setting, double noise) {
        List<Double> events = KeptTables.sizes(largestKey(), noise);
        return KeptTables.rounded(audience.events(), events, under(setting, events));
    }

    /** Each follows from its own listener's events alone. */
    List<JudgedDay> judgedUnder(Calibration setting) {
        Admission admission = new Admission(setting);
        return days.stream().map(day -> judge(day, admission)).toList();
    }

    /** Through the product's own caps, for keys with so many raw events in a day. */
    private List<Kept> under(Calibration setting, List<Double> events) {
        List<KeyPool> pools = events.stream()
                .map(size ->
                        new KeyPool(KeyPool.Sizes.around(size / audience.scale(), sizes), days.size(), sizes.length))
                .toList();
        Admission admission = new Admission(setting);
        IntStream.range(0, days.size())
                .forEach(listener -> addTo(pools, listener, judge(days.get(listener), admission)));
        return IntStream.range(0, pools.size())
                .mapToObj(pool -> pools.get(pool).keptOf(events.get(pool), unsampled))
                .toList();
    }

    private JudgedDay judge(Day day, Admission admission) {
        Arrays.fill(admission.capStates, 0);
        PlayHistory[] histories =
                Stream.generate(PlayHistory::new).limit(day.keys.length).toArray(PlayHistory[]::new);
        int[] raw = new int[day.keys.length];
        int[] counted = new int[day.keys.length];
        for (int event : day.events) {
            int position = event >>> MINUTE_BITS;
            int minute = event - (position << MINUTE_BITS);
            admission.setPlays(keyIndex, histories[position], minute, 0);
            if (admission.countOn(1 << keyIndex, minute, 0) != 0) {
                histories[position].add(minute);
                counted[position]++;
            }
            raw[position]++;
        }
        return new JudgedDay(
                Arrays.stream(day.keys).mapToLong(key -> keysByNumber[key]).toArray(), raw, counted);
    }

    private void addTo(List<KeyPool> pools, int listener, JudgedDay judged) {
        Day day = days.get(listener);
        int[] raw = judged.raw();
        int[] counted = judged.counted();
        for (KeyPool pool : pools) {
            for (int position = 0; position < raw.length; position++) {
                int size = sizes[day.keys[position]];
                if (isBot(day) && pool.sizes.has(size)) {
                    pool.addBot(raw[position] - counted[position]);
                } else if (!isBot(day) && pool.sizes.has(size - (int) Math.round(unsampled * raw[position]))) {
                    pool.add(listener, day.keys[position], raw[position], counted[position]);
                }
            }
        }
    }
}
