package hushcount.privacy.admission;

import hushcount.privacy.Tree;
import java.util.Arrays;

/**
 * When one listener's counted events on one key took place. A ledger fills it again for each event that it judges.
 * Adding plays that never happened, or giving a later minute than the true one, can only raise a charge.
 */
public final class PlayHistory {
    private int[] minutes = new int[16];
    private int size;
    /** Plays of the day's last minute, beside those in the array. */
    private int atDayEnd;

    private int latestMinute;

    public void clear() {
        size = 0;
        atDayEnd = 0;
        latestMinute = 0;
    }

    /** Adds one play. The order does not matter. */
    public void add(int minute) {
        addOneOrTwo(minute, 1);
    }

    /** Adds one or two plays in the same minute, without a branch on which. */
    public void addOneOrTwo(int minute, int plays) {
        if (size + 2 > minutes.length) {
            minutes = Arrays.copyOf(minutes, 2 * size);
        }
        minutes[size] = minute;
        minutes[size + 1] = minute;
        size += plays;
        latestMinute = Math.max(latestMinute, minute);
    }

    /** Adds any number of plays in one minute. In the day's last minute, which stands for an unknown time, many cost no more than one. */
    public void addSeveral(int minute, int plays) {
        if (minute == Tree.MINUTES - 1) {
            atDayEnd += plays;
            latestMinute = minute;
        } else {
            addOneOrTwo(minute, Math.min(2, plays));
            if (plays > 2) {
                addSeveralSlowly(minute, plays - 2);
            }
        }
    }

    private void addSeveralSlowly(int minute, int plays) {
        for (int play = 0; play < plays; play++) {
            add(minute);
        }
    }

    public int plays() {
        return size + atDayEnd;
    }

    public int minute(int play) {
        return play < size ? minutes[play] : Tree.MINUTES - 1;
    }

    /** 0 if there are no plays. */
    public int latestMinute() {
        return latestMinute;
    }

    /** Replaces each minute by {@link #coarsened}. */
    public void coarsen(int reference) {
        for (int play = 0; play < size; play++) {
            minutes[play] = coarsened(minutes[play], reference);
        }
        latestMinute = plays() == 0 ? 0 : coarsened(latestMinute, reference);
    }

    /**
     * The last minute of the largest node of the tree that holds a minute but not the reference, which must not be
     * earlier. All minutes of such a node part from any minute at or after the reference on the same level, so those
     * minutes' charges stay exactly as they were. With the reference 600, for example, minutes 0 to 511 all become 511.
     */
    public static int coarsened(int minute, int reference) {
        return minute | (Integer.highestOneBit((minute ^ reference) | 1) - 1);
    }
}
