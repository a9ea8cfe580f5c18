package hushcount.server.counter.file;

/**
 * Whose counts these are.
 *
 * @param day since the epoch
 * @param origin the first minute, since the epoch, of the ledgers' history that they come from
 * @param fingerprint of the day's plan
 */
public record Identity(int shard, int day, int origin, long fingerprint) {
    /** Throws {@link DamageException} if a file lies in the place of another. */
    public void require(int wantedShard, int wantedDay) {
        if (shard != wantedShard || day != wantedDay) {
            throw new DamageException("the file is that of another shard or day");
        }
    }
}
