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

    /** Each size in a table is so many times the one before. */
    private static final double SIZE_STEP = 4;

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

    /** For the sizes from the largest key's down to that of the noise, as the setting {@code kept} takes them. */
    KeptShare.Table tableUnder(Calibration setting, double noise) {
        double smallest = Math.clamp(noise / 2, 1, Math.max(1, largestKey()));
        List<Double> events = Stream.iterate(
                        Math.max(1, largestKey()), size -> size >= smallest, size -> size / SIZE_STEP)
                .toList();
        List<Kept> measured = under(setting, events);
        List<KeptShare> table = new ArrayList<>();
        for (int row = 0; row < events.size(); row++) {
            Kept kept = measured.get(row);
            // Where the share falls steeply with the size, a key between two rows may lie well off the line between
            // them.
            double step = Math.max(
                    Math.abs(kept.share() - measured.get(Math.max(0, row - 1)).share()),
                    Math.abs(kept.share()
                            - measured.get(Math.min(events.size() - 1, row + 1)).share()));
            long count = Math.max(1, Advice.rounded(kept.share() * events.get(row)));
            if (table.isEmpty() || count < table.getFirst().count()) {
                table.addFirst(new KeptShare(
                        count,
                        Math.max(KeptShare.LEAST_SHARE, Math.rint(100 * kept.share()) / 100),
                        Math.min(1, Math.ceil(100 * Math.hypot(kept.stddev(), step / 4)) / 100)));
            }
        }
        return new KeptShare.Table(Advice.rounded(audience.events()), table);
    }

    /** Through the product's own caps, for keys with so many raw events in a day. */
    private List<Kept> under(Calibration setting, List<Double> events) {
        List<KeyPool> pools = events.stream()
                .map(size ->
                        new KeyPool(KeyPool.Sizes.around(size / audience.scale(), sizes), days.size(), sizes.length))
                .toList();
        Admission admission = new Admission(setting);
        IntStream.range(0, days.size()).forEach(listener -> judge(listener, admission, pools));
        return IntStream.range(0, pools.size())
                .mapToObj(pool -> pools.get(pool).keptOf(events.get(pool), unsampled))
                .toList();
    }

    private void judge(int listener, Admission admission, List<KeyPool> pools) {
        Day day = days.get(listener);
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
