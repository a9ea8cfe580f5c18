package hushcount.server.counter.file;

/**
 * What vouches for one closed minute.
 *
 * @param history a hash of the ledgers' chain heads
 * @param digest covers the shard's day up to this minute
 * @param seed of the minute's salt: the controller's, plus any tags with which the ledgers sealed it
 */
public record MinuteStamp(long history, long digest, long seed) {}
