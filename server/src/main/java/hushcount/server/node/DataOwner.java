package hushcount.server.node;

import hushcount.server.config.Json;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Marks a data directory with its cluster, since another cluster's Raft logs could pass for this one's. */
record DataOwner(String cluster, String node) {
    private static final FileFormat FORMAT = new FileFormat("HCOW", 1);

    static void claim(Path data, String cluster, String node) throws IOException {
        Files.createDirectories(data);
        Path file = data.resolve("owner");
        DataOwner self = new DataOwner(cluster, node);
        Optional<DataOwner> owner = read(file);
        if (owner.isEmpty()) {
            AtomicFile.write(file, FORMAT, Json.write(self));
        } else if (!owner.get().equals(self)) {
            throw new IOException(data + " belongs to node " + owner.get().node() + " of cluster "
                    + owner.get().cluster() + ", and this is node " + node + " of cluster " + cluster
                    + ". Move it away to start with an empty disk.");
        }
    }

    private static Optional<DataOwner> read(Path file) throws IOException {
        try {
            return Files.exists(file)
                    ? Optional.of(Json.read(AtomicFile.read(file, FORMAT), DataOwner.class))
                    : Optional.empty();
        } catch (DamagedFileException e) {
            return Optional.empty();
        }
    }
}
