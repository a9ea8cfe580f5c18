package hushcount.cli.plan;

import hushcount.cli.api.Failure;
import hushcount.privacy.Admission;
import hushcount.privacy.Calibration;
import hushcount.privacy.PlayHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The share of events that a rollup's caps keep, over the keys of about one size. A key's size is judged without the listener in hand.
 * Otherwise, in a small sample, each key that a bot loops would pass for a large one, and small keys would seem to lose nothing.
 */
final class KeptShares {
    /** Keys within this factor of the size are pooled. The range is widened until they have enough events. */
    private static final double ALIKE_WITHIN = 3;

    private static final int ENOUGH_EVENTS = 2000;
    private static final int KEY_SHIFT = 12;
    private static final int POOLED = 1;

    private final Population sample;
    private final int group;
    private final int keyIndex;
    private final Map<Long, Integer> sizes = new HashMap<>();
    private final List<int[]> days = new ArrayList<>();
    private final double unsampled;
    private double least;
    private double most;

    KeptShares(Audience audience, int group, int keyIndex, Question question) {
        sample = audience.sample();
        this.group = group;
        this.keyIndex = keyIndex;
        for (Map<Long, Integer> part : sample.forEachDiary(HashMap<Long, Integer>::new, this::count)) {
            part.forEach((key, size) -> sizes.merge(key, size, Integer::sum));
        }
        long all = sizes.values().stream().mapToLong(size -> size).sum();
        if (all == 0) {
            throw new Failure("no sampled event counts in the rollup by " + question.name()
                    + ". Check its filter, and that the catalogue has the events' tracks");
        }
        least = question.events() / audience.scale();
        most = least;
        do {
            least = Math.floor(least / ALIKE_WITHIN);
            most *= ALIKE_WITHIN;
        } while (sizes.values().stream()
                        .filter(this::isAlike)
                        .mapToLong(size -> size)
                        .sum()
                < Math.min(all, ENOUGH_EVENTS));
        sample.<List<int[]>>forEachDiary(ArrayList::new, this::addDay).forEach(days::addAll);
        unsampled = 1 - 1 / audience.scale();
    }

    private void count(Map<Long, Integer> byKey, Diary diary) {
        for (int event = 0; event < diary.size(); event++) {
            if (sample.groupOf(diary.key(event)) == group) {
                byKey.merge(diary.key(event), 1, Integer::sum);
            }
        }
    }

    private boolean isAlike(int size) {
        return size >= least && size <= most;
    }

    /** Each event is an int. From the top: the number of its key among the listener's, its minute, and whether it is pooled. */
    private void addDay(List<int[]> into, Diary diary) {
        Map<Long, Integer> own = new HashMap<>();
        count(own, diary);
        Map<Long, Integer> codes = new HashMap<>();
        own.forEach((key, events) -> codes.put(
                key, codes.size() << KEY_SHIFT | (isAlike(sizes.getOrDefault(key, 0) - events) ? POOLED : 0)));
        if (codes.values().stream().anyMatch(code -> (code & POOLED) != 0)) {
            into.add(IntStream.range(0, diary.size())
                    .filter(event -> sample.groupOf(diary.key(event)) == group)
                    .map(event -> codes.getOrDefault(diary.key(event), 0) | diary.minute(event) << 1)
                    .toArray());
        }
    }

    /** Through the product's own caps, less one standard error of the sample, so that a search does not favour the caps that it flatters. */
    double under(Calibration setting) {
        Admission admission = new Admission(setting);
        double[] raw = new double[days.size()];
        double[] counted = new double[days.size()];
        for (int listener = 0; listener < raw.length; listener++) {
            Arrays.fill(admission.capStates, 0);
            PlayHistory[] histories = new PlayHistory[days.get(listener).length];
            for (int event : days.get(listener)) {
                int key = event >>> KEY_SHIFT;
                int minute = (event - (key << KEY_SHIFT)) >>> 1;
                if (histories[key] == null) {
                    histories[key] = new PlayHistory();
                }
                admission.setPlays(keyIndex, histories[key], minute, 0);
                if (admission.countOn(1 << keyIndex, minute, 0) != 0) {
                    histories[key].add(minute);
                    counted[listener] += event & POOLED;
                }
                raw[listener] += event & POOLED;
            }
        }
        double all = Math.max(1, Arrays.stream(raw).sum());
        double kept = Arrays.stream(counted).sum() / all;
        double squares = IntStream.range(0, raw.length)
                .mapToDouble(listener -> Math.pow(counted[listener] - kept * raw[listener], 2))
                .sorted()
                .sum();
        return Math.max(0, kept - Math.sqrt(unsampled * squares) / all);
    }
}
