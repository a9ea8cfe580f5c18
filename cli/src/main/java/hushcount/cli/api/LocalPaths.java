package hushcount.cli.api;

import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/**
 * Reads every argument that names a file or folder. Java takes {@code s3://backups/counts} for a relative path, so a backup
 * to it would report success and lie in a local folder named {@code s3:}.
 */
public final class LocalPaths {
    /** A URL, {@code host:/folder}, {@code user@host:folder}, or a Windows drive or share. */
    private static final Pattern ADDRESS = Pattern.compile("\\s*([^/:]+:[/\\\\]|[^/:@]+@[^/:]+:|\\\\\\\\)");

    private LocalPaths() {}

    public static Path parse(String text) {
        if (text.isBlank()) {
            // As from a script's unset variable. Java would take it for the current folder.
            throw new TypeConversionException("the path is empty");
        }
        refusalOfAddress(text).ifPresent(reason -> {
            throw new TypeConversionException(reason);
        });
        // Shells leave the tilde of --dir=~/prod as it is.
        return text.equals("~") || text.startsWith("~/")
                ? Path.of(System.getProperty("user.home"), text.substring(1))
                : Path.of(text);
    }

    public static Optional<String> refusalOfAddress(String text) {
        return ADDRESS.matcher(text).lookingAt()
                ? Optional.of(
                        "'%s' is an address, and only paths on this machine work here. Use a local or mounted one, and copy with the store's own tool. If this is a local name, start it with ./"
                                .formatted(text))
                : Optional.empty();
    }
}
