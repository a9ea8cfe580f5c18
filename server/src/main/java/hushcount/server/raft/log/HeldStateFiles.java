package hushcount.server.raft.log;

import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.store.DayKeys;
import hushcount.server.store.Directories;
import hushcount.server.store.FileCopier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The state files that a replica need not fetch again: those of its own snapshot, and those that a failed copy brought. So a
 * copy that breaks off is resumed, and one that took longer than the leader kept its log is followed by a small one.
 */
final class HeldStateFiles implements FileCopier.Stock {
    private final ReplicaFiles files;
    private final ReplicatedMachine machine;

    HeldStateFiles(ReplicaFiles files, ReplicatedMachine machine) {
        this.files = files;
        this.machine = machine;
    }

    @Override
    public void keepOnly(List<Path> names) throws IOException {
        Set<Path> wanted = names.stream().map(Path::getFileName).collect(Collectors.toSet());
        for (Path file : Directories.list(files.fetched())) {
            if (!wanted.contains(file.getFileName())) {
                Files.delete(file);
            }
        }
    }

    @Override
    public Optional<Path> find(Path name) {
        return Stream.concat(
                        Stream.of(files.fetched().resolve(name.getFileName())),
                        files.snapshot().map(own -> own.resolve(name)).stream())
                .filter(file -> machine.isStateFile(file) && Files.exists(file))
                .findFirst();
    }

    @Override
    public void add(Path file) throws IOException {
        if (machine.isStateFile(file)) {
            Path link = Files.createDirectories(files.fetched()).resolve(file.getFileName());
            Files.deleteIfExists(link);
            Files.createLink(link, file);
        } else if (file.equals(DayKeys.keyIn(Directories.parentOf(file)))) {
            files.leftKeys().keepFrom(Directories.parentOf(file));
        }
    }
}
