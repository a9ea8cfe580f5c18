import hushcount.generator.ListenerDay;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** What each way to remember a heavy listener's plays by key costs in counted events, at equal sizes. */
public class PlaysByKey {
    record Day(long[] keys, int[] minutes) {}

    record Rule(int points, int perKey, boolean spaced) {}

    interface Plays {
        /** At least the key's plays, shifted left by 11, and at least the minute of the latest. */
        int get(long key);

        void add(long key, int playsBefore, int minute);
    }

    static final double[] OVERLAPS = overlaps();

    public static void main(String[] args) {
        List<Day> natural = days(Shape.FULL_RATE.withListeners(40_000));
        List<Day> distinct = natural.stream()
                .map(day -> new Day(
                        IntStream.range(0, day.keys.length).mapToLong(i -> mix(day.keys[0] + i)).toArray(), day.minutes))
                .toList();
        Map<String, IntFunction<Plays>> squared = new java.util.LinkedHashMap<>();
        squared.put("filter", lines -> new Filter(lines, 8, 4, 7));
        squared.put("count-min, 2 cells", lines -> new CountMin(lines, 4, 0, 2));
        squared.put("count-min, 3 cells", lines -> new CountMin(lines, 4, 0, 3));
        Map<String, IntFunction<Plays>> spaced = new java.util.LinkedHashMap<>();
        spaced.put("filter, no times", lines -> new Filter(lines, 8, 4, 7));
        spaced.put("filter, 1 word of 128 min", lines -> new Filter(lines, 7, 4, 7));
        spaced.put("filter, 2 words of 128 min", lines -> new Filter(lines, 6, 4, 7));
        spaced.put("filter, 2 words of 64 min", lines -> new Filter(lines, 6, 5, 6));
        spaced.put("filter, 2 words of 32 min", lines -> new Filter(lines, 6, 6, 5));
        spaced.put("filter, 3 words of 64 min", lines -> new Filter(lines, 5, 5, 6));
        spaced.put("count-min, 5+3 bits", lines -> new CountMin(lines, 5, 3, 2));
        for (Rule rule : List.of(new Rule(4000, 4, false), new Rule(8000, 4, false), new Rule(12000, 16, false))) {
            compare("full-rate", natural, rule, squared);
        }
        compare("no repeats", distinct, new Rule(3000, 4, false), squared);
        compare("no repeats", distinct, new Rule(100_000, 1, false), squared);
        for (Rule rule : List.of(new Rule(3000, 4, true), new Rule(5000, 4, true), new Rule(8000, 16, true))) {
            compare("full-rate", natural, rule, spaced);
        }
    }

    /** Listeners of 2,500 to 3,500 events. */
    static List<Day> days(Shape shape) {
        ListenerDay source = new ListenerDay(new Model(shape, 1));
        List<Day> days = new ArrayList<>();
        for (int listener = 0; listener < shape.listeners(); listener += 13) {
            int events = source.load(listener);
            long salt = mix(listener);
            if (events >= 2500 && events <= 3500) {
                days.add(new Day(
                        IntStream.range(0, events).mapToLong(i -> mix(salt + source.track(i))).toArray(),
                        IntStream.range(0, events).map(source::minuteOfDay).toArray()));
            }
        }
        return days;
    }

    static void compare(String name, List<Day> days, Rule rule, Map<String, IntFunction<Plays>> candidates) {
        double exact = days.stream().mapToLong(day -> counted(day, rule, new Exact())).sum();
        double events = days.stream().mapToLong(day -> day.keys.length).sum();
        System.out.printf("%s, %s: %.1f%% count. Lost at 1, 2, 3, 4 KB:%n", name, rule, 100 * exact / events);
        candidates.forEach((candidate, make) -> {
            System.out.printf("  %-28s", candidate);
            for (int lines : new int[] {16, 32, 48, 64}) {
                long counted = days.stream().mapToLong(day -> counted(day, rule, make.apply(lines))).sum();
                System.out.printf(" %6.2f%%", 100 * (exact - counted) / exact);
            }
            System.out.println();
        });
    }

    static int counted(Day day, Rule rule, Plays known) {
        int counted = 0;
        double spent = 0;
        for (int event = 0; event < day.keys.length; event++) {
            int state = known.get(day.keys[event]), plays = state >>> 11, minute = day.minutes[event];
            int level = 12 - (32 - Integer.numberOfLeadingZeros(Math.min(state & 2047, minute) ^ minute));
            double cost = 1 + 2 * plays * (rule.spaced ? OVERLAPS[level] : 1);
            if (plays < rule.perKey && spent + cost <= rule.points) {
                known.add(day.keys[event], plays, minute);
                spent += cost;
                counted++;
            }
        }
        return counted;
    }

    static double[] overlaps() {
        List<Double> shares = Calibration.of(Parameters.DEFAULT).levelShares();
        double[] overlaps = new double[13];
        double above = shares.getFirst();
        for (int level = 1; level < 12; above += shares.get(level++)) {
            overlaps[level] = Math.max(overlaps[level - 1], above - shares.get(level));
        }
        overlaps[12] = 1;
        return overlaps;
    }

    static final class Exact implements Plays {
        final Map<Long, Integer> states = new HashMap<>();

        public int get(long key) {
            return states.getOrDefault(key, 0);
        }

        public void add(long key, int playsBefore, int minute) {
            states.put(key, playsBefore + 1 << 11 | minute);
        }
    }

    /** Each (key, n-th play) sets a bit in each of a line's first words. The other words are cells of coarse times. */
    static final class Filter implements Plays {
        final int lines, words, cellsInLine, timeShift;
        final long[] bits;
        final int[] times;

        Filter(int lines, int words, int timeBits, int timeShift) {
            this.lines = lines;
            this.words = words;
            this.timeShift = timeShift;
            cellsInLine = 64 / timeBits;
            bits = new long[8 * lines];
            times = new int[8 * lines * cellsInLine];
        }

        public int get(long key) {
            int plays = 0, time = 2047;
            while (has(key, plays)) {
                plays++;
            }
            for (int word = words; word < 8; word++) {
                time = Math.min(time, (times[cell(key, word)] + 1 << timeShift) - 1);
            }
            return plays << 11 | time;
        }

        boolean has(long key, int play) {
            long spread = mix(key + play + 1), all = 1;
            for (int word = 0; word < words; word++) {
                all &= bits[line(key, play) + word] >>> (spread >>> 6 * word);
            }
            return all != 0 && play < 1000;
        }

        public void add(long key, int playsBefore, int minute) {
            long spread = mix(key + playsBefore + 1);
            for (int word = 0; word < words; word++) {
                bits[line(key, playsBefore) + word] |= 1L << (spread >>> 6 * word);
            }
            for (int word = words; word < 8; word++) {
                times[cell(key, word)] = minute >> timeShift;
            }
        }

        int line(long key, int play) {
            return 8 * below(mix(~key + play / 4), lines);
        }

        int cell(long key, int word) {
            return (line(key, 0) + word) * cellsInLine + below(mix(key - word), cellsInLine);
        }
    }

    /** Count-min within one line, with conservative updates. A full cell stands for any number of plays. */
    static final class CountMin implements Plays {
        final int lines, cellsInLine, full, timeShift, probes;
        final int[] counts, times;

        CountMin(int lines, int countBits, int timeBits, int probes) {
            this.lines = lines;
            this.probes = probes;
            cellsInLine = 512 / (countBits + timeBits);
            full = (1 << countBits) - 1;
            timeShift = 11 - timeBits;
            counts = new int[lines * cellsInLine];
            times = new int[lines * cellsInLine];
        }

        public int get(long key) {
            int plays = full, time = 2047;
            for (int probe = 0; probe < probes; probe++) {
                plays = Math.min(plays, counts[cell(key, probe)]);
                time = Math.min(time, (times[cell(key, probe)] + 1 << timeShift) - 1);
            }
            return (plays == full ? 65_535 : plays) << 11 | time;
        }

        public void add(long key, int playsBefore, int minute) {
            for (int probe = 0; probe < probes; probe++) {
                counts[cell(key, probe)] = Math.max(counts[cell(key, probe)], playsBefore + 1);
                times[cell(key, probe)] = minute >> timeShift;
            }
        }

        int cell(long key, int probe) {
            return below(key, lines) * cellsInLine + below(mix(key + probe + 1), cellsInLine);
        }
    }

    static int below(long bits, int bound) {
        return (int) ((bits >>> 32) * bound >>> 32);
    }

    static long mix(long x) {
        x = (x ^ x >>> 30) * 0xbf58476d1ce4e5b9L;
        x = (x ^ x >>> 27) * 0x94d049bb133111ebL;
        return x ^ x >>> 31;
    }
}
