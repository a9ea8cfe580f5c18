package hushcount.server.admin;

/** An amount of a node's memory and of its disk: what a copy takes, or what is left for further copies. */
public record Space(long memoryBytes, long diskBytes) {
    public static final Space NONE = new Space(0, 0);

    public Space plus(Space other) {
        return new Space(memoryBytes + other.memoryBytes, diskBytes + other.diskBytes);
    }

    public Space times(double factor) {
        return new Space((long) (memoryBytes * factor), (long) (diskBytes * factor));
    }
}
