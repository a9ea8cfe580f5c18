package hushcount.server.admin;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A request that cannot be carried out, with the HTTP status that says why. */
public final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The causes that a program may act on. One status stands for several causes, so it must not be guessed from. */
    public enum Type {
        NOT_PUBLISHED_YET(404),
        BEFORE_THE_CLUSTER(404),
        /** The day is before the cluster too, but an import can still bring it in. */
        MAY_BE_IMPORTED(404),
        /** The minute was abandoned or lost. */
        NO_RELEASE(404),
        PAST_RETENTION(410),
        /** The operator has accepted the loss of a part of the day. A copy may still turn up. */
        GIVEN_UP(503),
        /** The day has no key or rollup with those fields. */
        NO_SUCH_KEY(400),
        /** The minute lies between two releases of an hourly or daily rollup. */
        BETWEEN_RELEASES(400),
        /** The rollup's filter leaves a value out. */
        FILTERED_OUT(400),
        OUTSIDE_SCOPE(404);

        private final int status;

        Type(int status) {
            this.status = status;
        }

        /** The problem's {@code type}, as RFC 9457 has it. */
        public String uri() {
            return "urn:hushcount:problem:" + name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    private final int status;
    private final @Nullable Type type;

    public Refusal(int status, String detail) {
        this(status, null, detail);
    }

    public Refusal(Type type, String detail) {
        this(type.status, type, detail);
    }

    private Refusal(int status, @Nullable Type type, String detail) {
        super(detail);
        this.status = status;
        this.type = type;
    }

    /** The same cause in other words. */
    public Refusal saying(String detail) {
        return new Refusal(status, type, detail);
    }

    public int status() {
        return status;
    }

    public @Nullable Type type() {
        return type;
    }
}
