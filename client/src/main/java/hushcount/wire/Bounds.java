package hushcount.wire;

/** Java 17 has no {@code Math.clamp}. */
public final class Bounds {
    private Bounds() {}

    public static long clamp(long value, long least, long most) {
        return Math.min(Math.max(value, least), most);
    }

    public static int clamp(int value, int least, int most) {
        return Math.min(Math.max(value, least), most);
    }
}
