package hushcount.wire;

/**
 * A producer's word on how far it has come. It is sent on a timer, with or without events, and the cluster marks the time that turns
 * late before a known source has passed it. Readers see such marks, so nothing here may come from an event or its verdict.
 *
 * @param producer drawn at random when it starts
 * @param source the name under which later runs and other processes go on with the same input; empty if there is none
 * @param isFirst the cluster has answered none of this producer's yet
 * @param isLast the producer is ending on purpose
 */
public record Watermark(long producer, String source, boolean isFirst, boolean isLast, Reach reach) {
    public static final int METHOD = 4;
    public static final int MOST_NAME_CHARACTERS = 64;

    private static final int VERSION = 1;

    /**
     * The producer has taken in all that some parts of its source held a while ago. An age needs no agreement on the time.
     *
     * @param allParts 0 if the producer cannot see into its source, and knows only that it turns nothing away
     */
    public record Reach(long behindMillis, int parts, int allParts) {
        public Reach {
            if (behindMillis < 0 || behindMillis > Long.MAX_VALUE / 2 || parts < 0 || parts > allParts) {
                throw new MalformedException("a watermark's age or parts are out of range");
            }
        }

        public static Reach presumed(long behindMillis) {
            return new Reach(behindMillis, 0, 0);
        }

        public boolean isPresumed() {
            return allParts == 0;
        }
    }

    public Watermark {
        if (!isName(source)) {
            throw new MalformedException("a source's name has at most 64 printable ASCII characters");
        }
    }

    public static boolean isName(String source) {
        return source.length() <= MOST_NAME_CHARACTERS && source.chars().allMatch(c -> c >= ' ' && c <= '~');
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeByte(VERSION)
                .writeLong(producer)
                .writeString(source)
                .writeBoolean(isFirst)
                .writeBoolean(isLast)
                .writeVarint(reach.behindMillis)
                .writeVarint(reach.parts)
                .writeVarint(reach.allParts)
                .toByteArray();
    }

    public static Watermark decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        in.expectVersion(VERSION, "watermark");
        Watermark read = new Watermark(
                in.readLong(),
                in.readString(),
                in.readBoolean(),
                in.readBoolean(),
                new Reach(in.readVarlong(), in.readVarint(), in.readVarint()));
        in.expectEnd();
        return read;
    }
}
