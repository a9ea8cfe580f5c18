package hushcount.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** The release that this code belongs to. */
public final class Program {
    public static final String VERSION = readVersion();

    /**
     * The levels of a cluster at which this release can run. A level fixes the stored format, the messages between nodes and the rules
     * of new days. A release that changes any of them raises the newest level, and does things the old way while the cluster is at the
     * old one. It must run at the newest level of the release before it.
     */
    public static final Levels LEVELS = new Levels(6, 7);

    /** A range, with both its ends. */
    public record Levels(int oldest, int newest) {}

    private Program() {}

    private static String readVersion() {
        try (InputStream in = Objects.requireNonNull(Program.class.getResourceAsStream("version.txt"))) {
            return new String(in.readAllBytes(), UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
