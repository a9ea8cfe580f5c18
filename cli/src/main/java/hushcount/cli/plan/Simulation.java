package hushcount.cli.plan;

import static hushcount.privacy.Tree.MINUTES;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A population's day under several boundings at once, turned from listener by listener to key by key. */
public final class Simulation {
    public static final int MAX_BOUNDINGS = KeyDay.MAX_BOUNDINGS;
    private static final int PARTITIONS = 512;
    private static final int MOST_HEAVY_KEYS = 1 << (KeySample.ID_BITS - 1);

    private final Population population;
    private final double scale;
    private final List<? extends Bounding> boundings;
    private final KeySample sample;
    private final long[][] partitions = new long[PARTITIONS][];
    /** By bounding, with the raw events last: events by group and minute. */
    private final long[][] totals;

    /** Runs the day. It follows every key of a small day, and samples the smaller keys of a large one. */
    public Simulation(Population population, double scale, List<? extends Bounding> boundings) {
        this(population, scale, (int) Math.ceilDiv(population.approximateEvents() + 1, MOST_HEAVY_KEYS), boundings);
    }

    /**
     * Runs the day.
     *
     * @param scale how many real listeners each of the population's stands for
     * @param heavy keys with fewer of the population's events than this are sampled
     */
    public Simulation(Population population, double scale, int heavy, List<? extends Bounding> boundings) {
        if (boundings.size() > MAX_BOUNDINGS) {
            throw new IllegalArgumentException("a simulation takes at most " + MAX_BOUNDINGS + " boundings");
        }
        this.population = population;
        this.scale = scale;
        this.boundings = boundings;
        sample = new KeySample(population, heavy);
        List<Pass> passes = population.forEachDiary(Pass::new, Pass::add);
        totals = new long[boundings.size() + 1][population.groups() * MINUTES];
        for (Pass pass : passes) {
            for (int row = 0; row < totals.length; row++) {
                for (int cell = 0; cell < totals[row].length; cell++) {
                    totals[row][cell] += pass.totals[row][cell];
                }
            }
        }
        Arrays.parallelSetAll(partitions, partition -> {
            long[] events =
                    passes.stream().flatMapToLong(pass -> pass.take(partition)).toArray();
            Arrays.sort(events);
            return events;
        });
    }

    public int groups() {
        return population.groups();
    }

    public int indexOf(Bounding bounding) {
        return boundings.indexOf(bounding);
    }

    public double scale() {
        return scale;
    }

    /** The running total of all raw events. */
    public long[] raw() {
        return sum(boundings.size(), 0, groups());
    }

    public long[] raw(int group) {
        return sum(boundings.size(), group, group + 1);
    }

    /** The running total of all events that the bounding of this index counted. */
    public long[] counted(int bounding) {
        return sum(bounding, 0, groups());
    }

    public long[] counted(int bounding, int group) {
        return sum(bounding, group, group + 1);
    }

    /** Shows each followed key to one of several threads, and returns the threads' states. */
    public <S> List<S> forEachKey(Supplier<S> newState, BiConsumer<S, KeyDay> visit) {
        record Visitor<S>(S state, KeyDay day) {}
        List<Visitor<S>> visitors = Workers.run(
                PARTITIONS, 1, () -> new Visitor<>(newState.get(), new KeyDay(scale)), (visitor, partition) -> {
                    long[] events = partitions[partition];
                    for (int first = 0, end = 0; first < events.length; first = end) {
                        long id = events[first] >>> KeyDay.ID_SHIFT;
                        while (end < events.length && events[end] >>> KeyDay.ID_SHIFT == id) {
                            end++;
                        }
                        long key = sample.key((int) id);
                        visitor.day.load(events, first, end, key, population.groupOf(key), sample.weight(key));
                        visit.accept(visitor.state, visitor.day);
                    }
                });
        return visitors.stream().map(Visitor::state).toList();
    }

    /** Turns counts by minute into scaled running totals. */
    static void accumulate(long[] counts, double scale) {
        long total = 0;
        for (int minute = 0; minute < MINUTES; minute++) {
            total += counts[minute];
            counts[minute] = scale == 1 ? total : Math.round(total * scale);
        }
    }

    private long[] sum(int row, int firstGroup, int endGroup) {
        long[] counts = new long[MINUTES];
        for (int cell = firstGroup * MINUTES; cell < endGroup * MINUTES; cell++) {
            counts[cell % MINUTES] += totals[row][cell];
        }
        accumulate(counts, scale);
        return counts;
    }

    /** One thread's share of the listeners. */
    private final class Pass {
        private final int[][] totals = new int[boundings.size() + 1][population.groups() * MINUTES];
        private final LongStream.Builder[] followed = new LongStream.Builder[PARTITIONS];
        /** A partition has keys of one group only, so that a reader needs one group's estimator at a time. */
        private final int partitionsOfGroup = PARTITIONS / population.groups();

        private int[] cells = {};
        private int[] keyStates = {};
        private boolean[] counted = {};
        private long[] verdicts = {};

        Pass() {
            Arrays.setAll(followed, _ -> LongStream.builder());
        }

        void add(Diary diary) {
            int size = diary.size();
            if (size > cells.length) {
                cells = new int[2 * size];
                keyStates = new int[2 * size];
                counted = new boolean[2 * size];
                verdicts = new long[2 * size];
            }
            for (int event = 0; event < size; event++) {
                cells[event] = population.groupOf(diary.key(event)) * MINUTES + diary.minute(event);
                totals[boundings.size()][cells[event]]++;
                verdicts[event] = diary.firstOnKey(event) == event ? KeyDay.FIRST_ON_KEY : 0;
            }
            for (int bounding = 0; bounding < boundings.size(); bounding++) {
                Arrays.fill(keyStates, 0, size, 0);
                boundings.get(bounding).bound(diary, keyStates, counted);
                for (int event = 0; event < size; event++) {
                    int bit = counted[event] ? 1 : 0;
                    totals[bounding][cells[event]] += bit;
                    verdicts[event] |= (long) bit << bounding;
                }
            }
            for (int event = 0; event < size; event++) {
                long id = sample.idOf(diary.key(event));
                if (id >= 0) {
                    followed[population.groupOf(diary.key(event)) * partitionsOfGroup + (int) id % partitionsOfGroup]
                            .add(id << KeyDay.ID_SHIFT
                            | (long) diary.minute(event) << KeyDay.MINUTE_SHIFT
                            | verdicts[event]);
                }
            }
        }

        /** Hands over a partition's events and lets go of them. */
        LongStream take(int partition) {
            LongStream events = followed[partition].build();
            followed[partition] = LongStream.builder();
            return events;
        }
    }
}
