package hushcount.server.catalogue;

import hushcount.privacy.Prices;
import hushcount.server.identity.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/**
 * Reads the tables of {@link Prices} among a node's {@link SharedFiles}. It needs no view, so a node that restarts has them before it
 * replays its logs. Any thread may call it.
 */
final class StoredPrices {
    /** Ledgers and counters hold on to their open days' tables, so these serve reads. */
    private static final int MOST_CACHED = 4;

    private record Cached(String file, Prices prices) {}

    private final Function<String, Path> pathOf;
    private final List<Cached> cached = new CopyOnWriteArrayList<>();
    /** The files that were sound when they were last read. */
    private final Set<String> sound = ConcurrentHashMap.newKeySet();

    StoredPrices(Function<String, Path> pathOf) {
        this.pathOf = pathOf;
    }

    Optional<Prices> table(String file) {
        return cached(file).or(() -> load(file));
    }

    private Optional<Prices> cached(String file) {
        return cached.stream()
                .filter(each -> each.file.equals(file))
                .findFirst()
                .map(Cached::prices);
    }

    private synchronized Optional<Prices> load(String file) {
        return cached(file)
                .or(() -> read(file).map(bytes -> {
                    if (cached.size() == MOST_CACHED) {
                        cached.removeFirst();
                    }
                    cached.add(new Cached(file, Prices.fromBytes(bytes)));
                    return cached.getLast().prices;
                }));
    }

    boolean wasSound(String file) {
        return sound.contains(file);
    }

    /** Reads the file from the disk, and returns whether it is sound. */
    boolean check(String file) {
        return read(file).isPresent();
    }

    /** Has every file checked again. */
    void doubtAll() {
        sound.clear();
    }

    private Optional<byte[]> read(String file) {
        sound.remove(file);
        try {
            byte[] bytes = Files.readAllBytes(pathOf.apply(file));
            MessageDigest digest = Sha256.start();
            digest.update(bytes);
            if (Sha256.finish(digest).equals(file)) {
                sound.add(file);
                return Optional.of(bytes);
            }
            return Optional.empty();
        } catch (IOException missingOrUnreadable) {
            return Optional.empty();
        }
    }
}
