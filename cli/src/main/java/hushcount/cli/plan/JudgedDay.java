package hushcount.cli.plan;

/** What a rollup's caps make of one listener's day: for each of her keys, her events and how many of them count. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record JudgedDay(long[] keys, int[] raw, int[] counted) {}
