package hushcount.generator;

/**
 * An album or a single that comes out at {@code minute} of its UTC day. Nobody plays it before then.
 *
 * @param firstTrack its tracks are numbered in a row from this one
 * @param fanShare the share of all listeners who wait for it
 */
public record Release(int album, int firstTrack, int tracks, int minute, double fanShare) {}
