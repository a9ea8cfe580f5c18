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

    /** Reads listeners. */
    interface Reader {
        /** Adds the listener's events to an empty diary, in order of time. */
        void read(int listener, Diary diary);
    }
}
