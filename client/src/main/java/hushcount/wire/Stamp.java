package hushcount.wire;

/**
 * Orders one producer's tries. Once a shard has judged a batch, it judges none of that producer's with a lower number.
 * So a try that was held up cannot count an event that its resend had refused.
 *
 * @param producer drawn at random when the producer starts
 * @param number starts at 0, and rises whenever the producer gives up on a try
 */
public record Stamp(long producer, long number) {
    /** For a batch that is sent only once. */
    public static final Stamp NONE = new Stamp(0, 0);
}
