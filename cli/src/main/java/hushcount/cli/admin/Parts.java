package hushcount.cli.admin;

import hushcount.cli.api.Failure;
import java.io.IOException;

/** Runs the parts of a backup or restore. One part's failure does not keep the others from their turn. */
final class Parts {
    interface Work {
        void run() throws IOException;
    }

    private final String done;
    private int tried;
    private int failed;

    /** @param done such as "restored" */
    Parts(String done) {
        this.done = done;
    }

    void attempt(Object name, Work work) throws IOException {
        tried++;
        try {
            work.run();
            System.out.println(name + " is " + done + ".");
        } catch (Failure e) {
            System.err.println(name + " is not " + done + ": " + e.getMessage());
            failed++;
        }
    }

    void requireAll() {
        if (failed > 0) {
            throw new Failure(failed + " of " + tried + " parts failed");
        }
    }
}
