package hushcount.cli.setup;

import hushcount.cli.api.Failure;
import hushcount.server.identity.Ceiling;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code init} and {@code up} are told about a new cluster. */
public final class CreationOptions {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description =
                    "Key, budget, caps and time limits, in TOML (see docs/reference/configuration.md). Every setting has a default.")
    @Nullable
    Path config;

    @Option(
            names = "--test-clock",
            paramLabel = "TIME",
            description = "Create a test cluster, whose clock starts at TIME (such as 2026-03-05T23:00:00Z) and moves"
                    + " only by 'admin clock'. Only a test cluster accepts an epsilon above 20.")
    @Nullable
    Instant testClock;

    @Option(
            names = "--max-epsilon",
            paramLabel = "EPSILON",
            description = "A ceiling on privacy.epsilon, which no operator can raise later.")
    @Nullable
    Double maxEpsilon;

    @Option(names = "--max-delta", paramLabel = "DELTA", description = "The same for privacy.delta.")
    @Nullable
    Double maxDelta;

    /** Null if none is asked for. The first settings must be under it. */
    public @Nullable Ceiling ceiling() throws IOException {
        if (maxEpsilon == null && maxDelta == null) {
            return null;
        }
        try {
            Ceiling ceiling = new Ceiling(maxEpsilon, maxDelta);
            ceiling.check(settings());
            return ceiling;
        } catch (IllegalArgumentException e) {
            throw Failure.misuse(String.valueOf(e.getMessage()));
        }
    }

    public boolean hasConfig() {
        return config != null;
    }

    public Settings settings() throws IOException {
        return config == null ? Settings.DEFAULT : readSettings(config);
    }

    public @Nullable Instant testClock() {
        return testClock;
    }

    public static Settings readSettings(Path file) throws IOException {
        return readSettings(file, SettingsToml::parse);
    }

    public static Settings readSettings(Path file, Function<String, Settings> parser) throws IOException {
        if (Files.isDirectory(file)) {
            throw new Failure(file + " is a folder, not a settings file");
        }
        try {
            return parser.apply(Files.readString(file));
        } catch (CharacterCodingException e) {
            throw new Failure(file + " is not UTF-8 text: save it as UTF-8");
        } catch (IllegalArgumentException e) {
            throw new Failure(file.toString(), e);
        }
    }
}
