package hushcount.cli.api;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Ends a command with a message for its user, and no stack trace. */
public final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Failure(String message) {
        super(message);
    }

    public Failure(String context, Throwable cause) {
        super(context + ": " + describe(cause), cause);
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
