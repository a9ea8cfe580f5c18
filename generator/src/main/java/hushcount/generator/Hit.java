package hushcount.generator;

/**
 * A track that nobody plays before {@code startMinute} of the UTC day. Its share of the new choices of sessions begun
 * after that grows evenly to {@code share} over {@code rampMinutes}, and stays there until midnight.
 */
public record Hit(int track, int startMinute, int rampMinutes, double share) {}
