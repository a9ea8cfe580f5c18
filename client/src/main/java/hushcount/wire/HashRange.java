package hushcount.wire;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;

/** The 64-bit listener hashes from first to last, unsigned and inclusive. */
public record HashRange(long first, long last) {
    public static final HashRange ALL = new HashRange(0, -1);

    public HashRange {
        if (Long.compareUnsigned(first, last) > 0) {
            throw new MalformedException("a hash range ends before it starts");
        }
    }

    public boolean contains(long hash) {
        return Long.compareUnsigned(hash - first, last - first) <= 0;
    }

    /** Cuts the range into consecutive parts whose sizes differ by at most one. */
    public List<HashRange> split(int parts) {
        return IntStream.range(0, parts)
                .mapToObj(part -> new HashRange(cut(part, parts), cut(part + 1, parts) - 1))
                .toList();
    }

    private long cut(int part, int parts) {
        BigInteger size = new BigInteger(Long.toUnsignedString(last - first)).add(BigInteger.ONE);
        return first
                + size.multiply(BigInteger.valueOf(part))
                        .divide(BigInteger.valueOf(parts))
                        .longValue();
    }

    @Override
    public String toString() {
        return "%016x-%016x".formatted(first, last);
    }
}
