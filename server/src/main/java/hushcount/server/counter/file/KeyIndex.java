package hushcount.server.counter.file;

/** Finds a key's ordinal: its place among the day's keys in the order in which this copy first saw them, or in an archive by hash. */
public interface KeyIndex {
    int ABSENT = -1;

    /** Reads as much of the file for an absent key as for a present one. Damage throws; it never makes a key look absent. */
    int ordinalOf(KeyId key);
}
