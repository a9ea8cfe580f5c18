package hushcount.server.catalogue;

/** One of a day's known keys, and its threshold in standard deviations of its noise. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record KnownKey(byte[] bytes, float deviations) {}
