package hushcount.cli.e2e.faults;

import hushcount.cli.e2e.Play;
import hushcount.cli.local.LocalNode;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.formats.Minutes;
import hushcount.server.identity.Genesis;
import hushcount.server.store.DayKey;
import hushcount.server.store.Directories;
import hushcount.wire.ByteWriter;
import hushcount.wire.SipHash;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads every file of some nodes or folders. */
public final class DiskSearch {
    private DiskSearch() {}

    public static boolean findsListeners(List<LocalNode> nodes, List<Play> plays) {
        List<Path> folders = nodes.stream().map(node -> node.directory().root()).toList();
        return findsListeners(folders, nodes.getFirst(), plays);
    }

    /** Whether their listeners can still be read: in plain, or because a key of their day has not been destroyed. */
    static boolean findsListeners(List<Path> folders, LocalNode anyNode, List<Play> plays) {
        Genesis.HashKey key = listenerKey(anyNode);
        List<String> hashes =
                plays.stream().map(play -> listenerHash(key, play.user())).toList();
        return !find(folders, text -> hashes.stream().filter(text::contains)).isEmpty() || findsKeys(folders, plays);
    }

    private static boolean findsKeys(List<Path> folders, List<Play> plays) {
        Set<String> names = plays.stream()
                .map(play -> "day-" + Minutes.day(Minutes.of(play.time().toEpochMilli())) + "/key")
                .collect(Collectors.toSet());
        try {
            for (Path folder : folders) {
                for (Path file : Directories.filesUnder(folder)) {
                    if (names.stream().anyMatch(file::endsWith) && !DayKey.isDestroyed(file) && Files.exists(file)) {
                        return true;
                    }
                }
            }
            return false;
        } catch (IOException changedMeanwhile) {
            return findsKeys(folders, plays);
        }
    }

    static List<String> find(List<Path> folders, Function<String, Stream<String>> inFile) {
        try {
            List<String> found = new ArrayList<>();
            for (Path folder : folders) {
                for (Path file : Directories.filesUnder(folder)) {
                    if (!file.endsWith("lock")) {
                        inFile.apply(Files.readString(file, StandardCharsets.ISO_8859_1))
                                .forEach(found::add);
                    }
                }
            }
            return found;
        } catch (IOException changedMeanwhile) {
            return find(folders, inFile);
        }
    }

    private static Genesis.HashKey listenerKey(LocalNode node) {
        return ClusterDirectory.readConfig(node.directory().config()).genesis().listenerKey();
    }

    private static String listenerHash(Genesis.HashKey key, String user) {
        byte[] name = user.getBytes(StandardCharsets.UTF_8);
        long[] hash = new long[2];
        SipHash.hash128(key.k0(), key.k1(), name, 0, name.length, hash);
        return new String(new ByteWriter().writeLong(hash[0]).toByteArray(), StandardCharsets.ISO_8859_1);
    }
}
