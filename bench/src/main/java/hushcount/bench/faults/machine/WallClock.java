package hushcount.bench.faults.machine;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import hushcount.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A node's wall clock, which can be set while the node runs. It takes Debian's {@code faketime}. */
public final class WallClock {
    private final Path setting;

    /** Restarts the node with this clock, which is right at first. Its next start is with the machine's again. */
    public WallClock(LocalNode node) throws IOException {
        setting = node.directory().root().resolve("clock-error");
        setError(Duration.ZERO);
        node.stop();
        node.startUnder(List.of(
                "env",
                "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
                "FAKETIME_TIMESTAMP_FILE=" + setting,
                "FAKETIME_CACHE_DURATION=1",
                "NO_FAKE_STAT=1",
                // A JVM's timed waits work only with these two.
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0"));
    }

    public static boolean isAvailable() {
        return Files.isExecutable(Path.of("/usr/bin/faketime"));
    }

    public void setError(Duration ahead) throws IOException {
        Path draft = setting.resolveSibling(setting.getFileName() + ".next");
        Files.move(Files.writeString(draft, "%+d%n".formatted(ahead.toSeconds())), setting, ATOMIC_MOVE);
    }
}
