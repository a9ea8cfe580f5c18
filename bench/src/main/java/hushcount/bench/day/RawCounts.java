package hushcount.bench.day;

import java.util.List;

/**
 * One day's events on the keys of its {@link Poll}, whatever their verdicts.
 *
 * @param byMoment for each moment, those on each key since the moment before; and last, those of the rest of the day
 */
record RawCounts(List<int[]> byMoment) {}
