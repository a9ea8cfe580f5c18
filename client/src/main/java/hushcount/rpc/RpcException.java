package hushcount.rpc;

import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Why a call has no answer. After a time-out or a lost connection, the request may or may not have been handled. */
public final class RpcException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The kinds of failure. */
    public enum Kind {
        /** The handler failed, or there is none; the message is the remote one. */
        REMOTE,
        TIMEOUT,
        /** There is no connection, or it was lost. */
        UNREACHABLE,
        /** Too much is in flight. The request was not handled. */
        OVERLOADED,
        /** The server refused the token. */
        UNAUTHORIZED,
        /** The two ends are of releases that cannot work together. */
        INCOMPATIBLE
    }

    private final Kind kind;

    public RpcException(Kind kind, String message) {
        this(kind, message, null);
    }

    RpcException(Kind kind, String message, @Nullable Throwable cause) {
        // A dead peer fails many calls, and the stack would show only the reader or the timer.
        super(message, cause, false, false);
        this.kind = kind;
    }

    public Kind kind() {
        return kind;
    }

    /** Removes the wrapper that futures put around a failure. */
    public static Throwable unwrap(Throwable failure) {
        boolean wrapper = failure instanceof CompletionException || failure instanceof ExecutionException;
        return wrapper ? Objects.requireNonNullElse(failure.getCause(), failure) : failure;
    }

    public static boolean is(Kind kind, Throwable failure) {
        return unwrap(failure) instanceof RpcException refusal && refusal.kind == kind;
    }

    /** Whether the peer runs, but one end does not accept the other's certificate, token or release. */
    public static boolean isRejection(Throwable failure) {
        return is(Kind.UNAUTHORIZED, failure)
                || is(Kind.INCOMPATIBLE, failure)
                || unwrap(failure).getCause() instanceof SSLException;
    }

    /** The message of a failure, or its type if it has none. */
    public static String describe(Throwable failure) {
        Throwable cause = unwrap(failure);
        return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }
}
