package hushcount.server.ledger.protocol;

/**
 * Sizes that bound a leader's work. None of them changes a verdict, so copies may differ in them.
 *
 * @param entryBytes an entry is proposed once it has reached this size, so it can be larger by one event
 * @param proposedBytes no further entry is proposed while so much waits to be committed
 * @param idsInLookUp a pass looks up so many ids on one thread, and further ones on several, by slot
 * @param replayBytes a warm follower collects so much of a slot's effects before it replays them. An effect costs several times as
 *     much alone, but a takeover waits for all that are collected.
 * @param excerptBytes about the most memory that the {@link Excerpts} of one pass take
 */
public record Limits(int entryBytes, int proposedBytes, int idsInLookUp, int replayBytes, int excerptBytes) {
    /** A replica takes entries of up to 4 MiB, and refuses them once 16 MiB wait. */
    public static final Limits DEFAULT = new Limits(2 << 20, 8 << 20, 64, 256 << 10, 48 << 20);
}
