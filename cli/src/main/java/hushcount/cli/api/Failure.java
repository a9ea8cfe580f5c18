package hushcount.cli.api;

import hushcount.server.admin.Refusal;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Ends a command with a message for its user, and no stack trace. */
public final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;

    private enum Kind {
        FINAL,
        OUTAGE,
        MISUSE
    }

    private final Kind kind;

    /** The problem's {@code type}, if the cluster has refused a request. */
    private String type = "";

    public Failure(String message) {
        this(message, null, Kind.FINAL);
    }

    public Failure(String context, Throwable cause) {
        this(context + ": " + describe(cause), cause, Kind.FINAL);
    }

    private Failure(String message, @Nullable Throwable cause, Kind kind) {
        super(message, cause);
        this.kind = kind;
    }

    /** The command line is wrong, whatever any file or cluster holds. */
    public static Failure misuse(String message) {
        return new Failure(message, null, Kind.MISUSE);
    }

    /** The cluster cannot answer just now. */
    static Failure outage(String message, @Nullable Throwable cause) {
        return new Failure(cause == null ? message : message + ": " + describe(cause), cause, Kind.OUTAGE);
    }

    /** Something that waits. */
    public interface Wait<T> {
        T get() throws InterruptedException;
    }

    public static <T> T unlessInterrupted(Wait<T> wait) {
        try {
            return wait.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new Failure("interrupted");
        }
    }

    /** Whether asking again later may succeed. */
    public boolean mayPass() {
        return kind == Kind.OUTAGE;
    }

    Failure ofType(String problemType) {
        type = problemType;
        return this;
    }

    public boolean isRefusalFor(Refusal.Type... causes) {
        return Stream.of(causes).anyMatch(cause -> cause.uri().equals(type));
    }

    public boolean isMisuse() {
        return kind == Kind.MISUSE;
    }

    /** What went wrong, in words. */
    public static String describe(Throwable problem) {
        Throwable cause = problem.getCause();
        boolean wrapper = problem instanceof UncheckedIOException
                || problem instanceof CompletionException
                || problem instanceof ExecutionException;
        if (wrapper && cause != null) {
            return describe(cause);
        }
        String message = problem.getMessage();
        return switch (problem) {
            case NoSuchFileException e -> e.getFile() + " does not exist";
            case AccessDeniedException e -> "no permission for " + e.getFile();
            case FileAlreadyExistsException e -> e.getFile() + " exists already";
            default -> message == null ? problem.toString() : message;
        };
    }
}
