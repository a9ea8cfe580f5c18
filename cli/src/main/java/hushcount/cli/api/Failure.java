package hushcount.cli.api;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Ends a command with a message for its user, and no stack trace. */
public final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean mayPass;

    public Failure(String message) {
        this(message, null, false);
    }

    public Failure(String context, Throwable cause) {
        this(context + ": " + describe(cause), cause, false);
    }

    private Failure(String message, @Nullable Throwable cause, boolean mayPass) {
        super(message, cause);
        this.mayPass = mayPass;
    }

    /** The cluster cannot answer just now. */
    static Failure outage(String message, @Nullable Throwable cause) {
        return new Failure(cause == null ? message : message + ": " + describe(cause), cause, true);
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
        return mayPass;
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
