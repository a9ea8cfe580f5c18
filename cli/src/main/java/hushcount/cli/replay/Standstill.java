package hushcount.cli.replay;

import hushcount.cli.api.Failure;
import hushcount.server.admin.Status;
import hushcount.server.view.NodeMemory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Notices that a throw-away node has stopped for lack of room. A real one would wait for an operator, but nobody looks after this one. */
final class Standstill {
    static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);

    /** A checkpoint or a release may free room, so one look is not enough. */
    private static final int LOOKS = 8;

    private record Progress(
            @Nullable Instant clock, @Nullable Instant published) {}

    private final Path folder;
    private @Nullable Progress last;
    private int looks;

    Standstill(Path folder) {
        this.folder = folder;
    }

    /** Throws a {@link Failure} that says what to do. */
    void check(Status status) {
        boolean lacksDisk = has(status, Status.DISK_IS_FULL);
        Progress progress = new Progress(status.clock(), status.publishedMinute());
        looks = (lacksDisk || has(status, NodeMemory.IS_FULL)) && progress.equals(last) ? looks + 1 : 0;
        last = progress;
        if (looks >= LOOKS) {
            throw new Failure(
                    lacksDisk
                            ? "the disk of " + folder
                                    + " has too little room. Up to 2 GiB must stay free. Make room, or name"
                                    + " another folder with HUSHCOUNT_JAVA_OPTS=-Djava.io.tmpdir=FOLDER"
                            : "these events need more memory than this machine has");
        }
    }

    private static boolean has(Status status, String problem) {
        return status.problems().stream().anyMatch(text -> text.contains(problem));
    }
}
