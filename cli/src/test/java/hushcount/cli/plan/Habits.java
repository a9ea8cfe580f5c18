package hushcount.cli.plan;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One region's listeners, some of whose sessions play an album or a playlist in order. The other sessions mix a few hits with a long
 * tail. Nobody loops anything.
 *
 * @param furtherSessions the mean number after a listener's first
 * @param inOrder the share of sessions that play a list
 * @param devotion the same for the tenth of the listeners who like lists most
 */
record Habits(int listeners, double furtherSessions, int lists, int length, double inOrder, double devotion, long seed)
        implements Population {
    private static final int HITS = 20;
    private static final int TAIL = 1_000_000;
    private static final int SESSION_MINUTES = 120;

    Habits onDay(int day) {
        return new Habits(listeners, furtherSessions, lists, length, inOrder, devotion, 31 * seed + day);
    }

    /** The tracks from 0 up to this number are the lists' and the hits. */
    int popularTracks() {
        return lists * length + HITS;
    }

    @Override
    public int groups() {
        return 1;
    }

    @Override
    public int groupOf(long key) {
        return 0;
    }

    @Override
    public List<String> valuesOf(long key) {
        return List.of(Integer.toString(trackOf(key)), "0");
    }

    static int trackOf(long key) {
        return (int) (key / GeneratedPopulation.key(1, 0));
    }

    @Override
    public Reader reader() {
        return (listener, diary) -> {
            SplittableRandom random = new SplittableRandom(Diary.mix(seed << Integer.SIZE | listener));
            int[] starts = random.ints(1 + (int) (furtherSessions * random.nextExponential()), 0, 1320)
                    .sorted()
                    .toArray();
            int minute = 0;
            for (int start : starts) {
                minute = Math.max(minute, start);
                for (int track : session(random, listener % 10 == 0 ? devotion : inOrder)) {
                    diary.add(Math.min(minute, 1439), GeneratedPopulation.key(track, 0));
                    minute += minute < start + SESSION_MINUTES ? 3 : 0;
                }
            }
        };
    }

    private int[] session(SplittableRandom random, double shareInOrder) {
        if (random.nextDouble() < shareInOrder) {
            int first = length * random.nextInt(lists);
            int[] tracks = new int[Math.min(length, 1 + (int) (100 * random.nextExponential()))];
            Arrays.setAll(tracks, place -> first + place);
            return tracks;
        }
        int[] tracks = new int[1 + (int) (8 * random.nextExponential())];
        Arrays.setAll(
                tracks,
                _ -> lists * length + (random.nextInt(5) == 0 ? random.nextInt(HITS) : HITS + random.nextInt(TAIL)));
        return tracks;
    }
}
