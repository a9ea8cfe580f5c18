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
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code init} and {@code up} are told about a new cluster. */
public final class CreationOptions {
    private static final Pattern EPSILON = Pattern.compile("([-+]?\\d*\\.?\\d+(?:[eE][-+]?\\d+)?)(?:/(\\d{1,9})d)?");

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
            description =
                    "A ceiling that no operator can raise later: on a day's epsilon, such as 2, or on that of any so many"
                            + " days in a row, such as 8/30d. Give it twice for both.")
    @Nullable
    List<String> maxEpsilons;

    @Option(
            names = "--max-delta",
            paramLabel = "DELTA",
            description =
                    "The same for a day's delta (default: none, or the settings' under a ceiling over several days).")
    @Nullable
    Double maxDelta;

    /** Null if none is asked for. The first settings must be under it. */
    public @Nullable Ceiling ceiling() throws IOException {
        if (maxEpsilons == null && maxDelta == null) {
            return null;
        }
        try {
            Double daily = null;
            Ceiling.Window window = null;
            for (String text : Objects.requireNonNullElse(maxEpsilons, List.<String>of())) {
                Matcher parts = EPSILON.matcher(text);
                if (!parts.matches() || (parts.group(2) == null ? daily : window) != null) {
                    throw Failure.misuse(
                            "--max-epsilon takes at most one number, such as 2, and one with days, such as 8/30d");
                }
                double epsilon = Double.parseDouble(parts.group(1));
                if (parts.group(2) == null) {
                    daily = epsilon;
                } else {
                    window = new Ceiling.Window(epsilon, Integer.parseInt(parts.group(2)));
                }
            }
            Settings settings = settings();
            // A larger delta would buy less noise at the same epsilon.
            Double delta = window != null && maxDelta == null
                    ? Double.valueOf(settings.privacy().delta())
                    : maxDelta;
            Ceiling ceiling = new Ceiling(daily, delta, window);
            ceiling.check(settings);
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
