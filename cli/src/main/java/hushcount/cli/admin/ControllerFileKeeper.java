package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.setup.PrivateFiles;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.Token;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Keeps a backup by hand from replacing the controller's file with one that lacks its revocations, as that of a cluster which was put
 * back may. A note beside the file has a hash of the newest action in its audit log. Unless the cluster still knows that action, the
 * file stays under a longer name, and a restore merges it too.
 */
record ControllerFileKeeper(Path file, BackupPlace place, Api api) {
    static final String KEPT_SUFFIX = ".kept";

    private static final String NOTE_SUFFIX = ".audited";

    /** The name that a file was sealed under. */
    static String usualNameOf(Path file) {
        return String.valueOf(file.getFileName()).replaceFirst("\\.\\p{XDigit}+\\" + KEPT_SUFFIX + "$", "");
    }

    void replaceBy(Parts.Work fetch) throws IOException {
        Path note = beside(NOTE_SUFFIX);
        if (Files.exists(file)
                && !(Files.exists(note) && actions().contains(Files.readString(note, StandardCharsets.ISO_8859_1)))) {
            Path kept =
                    beside("." + HexFormat.of().toHexDigits(Arrays.hashCode(Files.readAllBytes(file))) + KEPT_SUFFIX);
            Backup.write(kept, out -> Files.copy(file, out));
            place.checkIn();
        }
        fetch.run();
        // Afterwards, so that it is no older than the file.
        PrivateFiles.write(note, actions().getLast());
        place.checkIn();
    }

    /** The first stands for an empty log. */
    private List<String> actions() {
        Stream<String> entries = api.admin(new AdminRequest.AuditLog())
                .required("entries")
                .valueStream()
                .map(JsonNode::toString);
        return Stream.concat(Stream.of(""), entries).map(Token::hash).toList();
    }

    private Path beside(String suffix) {
        return file.resolveSibling(file.getFileName() + suffix);
    }
}
