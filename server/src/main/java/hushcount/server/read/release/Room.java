package hushcount.server.read.release;

/** One read's share of its node. A claim throws a refusal if there is none to be had. */
public interface Room {
    /** The most keys that one read may ask for. */
    int MOST_KEYS = 250_000;

    /** For a caller that has no limits to keep. */
    Room UNLIMITED = new Room() {
        @Override
        public void reserve(long bytes) {}

        @Override
        public void reuse(long bytes) {}

        @Override
        public void takeTurn() {}
    };

    /** Claims more heap, until the answer is written. It comes before the allocation. */
    void reserve(long bytes);

    /** Lets later claims have heap that is no longer held. */
    void reuse(long bytes);

    /** Waits for one of the cores that large reads share. Long work calls it again and again, and then lets others go first. */
    void takeTurn();

    /** The same for a look-up of some thousands of counts, which passes the larger reads. */
    default void takeLookUpTurn() {
        takeTurn();
    }

    /** Waits for a turn at a little work that needs no counter. Those who have waited for the same merge all come to it at once. */
    default void takeShortTurn() {}

    /** Names how the answer can go on with next to no heap, which a slow reader's may have to. */
    default void offerToShrink(Runnable shrink) {}

    /** Counts a look-up against the token's limits, which may make it wait. */
    default void admitLookUp(Exposure exposure) {}
}
