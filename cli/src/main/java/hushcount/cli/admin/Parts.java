package hushcount.cli.admin;

import hushcount.cli.api.Failure;
import java.io.IOException;

/** Runs the parts of a backup or restore. One part's failure does not keep the others from their turn. */
final class Parts {
    interface Work {
        void run() throws IOException;
    }

    interface WorkIfNeeded {
        /** Returns whether there was anything to do. */
        boolean run() throws IOException;
    }

    private final String done;
    private int tried;
    private int failed;

    /** @param done such as "restored" */
    Parts(String done) {
        this.done = done;
    }

    void attempt(Object name, Work work) {
        attemptIfNeeded(name, () -> {
            work.run();
            return true;
        });
    }

    /** Returns whether the part was needed, and is done. */
    boolean attemptIfNeeded(Object name, WorkIfNeeded work) {
        try {
            boolean needed = work.run();
            tried++;
            if (needed) {
                System.out.println(name + " is " + done + ".");
            }
            return needed;
        } catch (Failure | IOException e) {
            fail(name, Failure.describe(e));
            return false;
        }
    }

    void succeed(Object name) {
        attempt(name, () -> {});
    }

    void fail(Object name, String reason) {
        System.err.println(name + " is not " + done + ": " + reason);
        tried++;
        failed++;
    }

    void requireAll() {
        if (failed > 0) {
            throw new Failure(failed + " of " + tried + " parts failed");
        }
    }
}
