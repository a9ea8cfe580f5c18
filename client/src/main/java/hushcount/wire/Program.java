package hushcount.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** The release that this code belongs to. */
public final class Program {
    public static final String VERSION = readVersion();

    private Program() {}

    private static String readVersion() {
        try (InputStream in = Objects.requireNonNull(Program.class.getResourceAsStream("version.txt"))) {
            return new String(in.readAllBytes(), UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
