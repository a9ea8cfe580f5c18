package hushcount.cli.plan;

/** One day's listeners, which several threads can read, each more than once. */
public interface Population {
    int listeners();

    /** How many values the field that estimates are grouped by has; 1 if there is no such field. */
    int groups();

    /** The group, from 0, of a main key. */
    int groupOf(long key);

    /** A reader for one thread. */
    Reader reader();

    /** The day's events, judged from up to 20,000 evenly spread listeners. */
    default long approximateEvents() {
        int stride = Math.ceilDiv(Math.max(1, listeners()), 20_000);
        Reader reader = reader();
        Diary diary = new Diary();
        long events = 0;
        for (int listener = stride / 2; listener < listeners(); listener += stride) {
            diary.load(reader, listener);
            events += diary.size();
        }
        return events * stride;
    }

    /** Reads listeners. */
    interface Reader {
        /** Adds the listener's events to an empty diary, in order of time. */
        void read(int listener, Diary diary);
    }
}
