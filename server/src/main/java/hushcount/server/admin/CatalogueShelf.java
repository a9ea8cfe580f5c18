package hushcount.server.admin;

import hushcount.formats.Json;
import hushcount.server.bucket.Bucket;
import java.io.IOException;
import java.io.InputStream;
import java.time.LocalDate;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tools.jackson.core.JacksonException;

/**
 * The catalogue's files in a folder of backups or in a store. The cluster's catalogue forgets an edition once its days have expired or
 * were rolled back, so an older file stays for as long as it is the last to serve a day that is here.
 */
public abstract class CatalogueShelf {
    protected abstract Collection<String> names() throws IOException;

    protected abstract InputStream open(String name) throws IOException;

    /** The file appears whole or not at all. */
    protected abstract void write(String name, byte[] content) throws IOException;

    /** Does nothing if there is no such file. */
    protected abstract void delete(String name) throws IOException;

    public static CatalogueShelf in(Bucket bucket) {
        return new CatalogueShelf() {
            @Override
            protected Collection<String> names() throws IOException {
                return DayBackups.namesIn(bucket).keySet();
            }

            @Override
            protected InputStream open(String name) throws IOException {
                return bucket.get(name);
            }

            @Override
            protected void write(String name, byte[] content) throws IOException {
                bucket.put(name, content);
            }

            @Override
            protected void delete(String name) throws IOException {
                bucket.delete(name);
            }
        };
    }

    /** The newest first. */
    public final List<String> files() throws IOException {
        return filesAmong(names()).reversed();
    }

    /** Adds to what is known of a file that is here. */
    public final void note(String file, EditionNote note) throws IOException {
        Optional<EditionNote> known = noteOf(file, names());
        EditionNote whole = known.map(earlier -> earlier.and(note)).orElse(note);
        if (!known.equals(Optional.of(whole))) {
            write(EditionNote.nameBeside(file), Json.write(whole));
        }
    }

    /** Deletes the files before the cluster's present one, unless one of these days may need them. */
    public final void tidyUp(String present, Set<LocalDate> days) throws IOException {
        Collection<String> names = names();
        List<String> files = filesAmong(names);
        Map<String, Set<EditionNote.Entry>> served = new HashMap<>();
        Set<LocalDate> unnoted = new HashSet<>(days);
        for (String file : files) {
            noteOf(file, names).ifPresent(note -> {
                served.put(file, Set.copyOf(note.entries()));
                unnoted.removeAll(note.days());
            });
        }
        for (String file :
                files.stream().filter(name -> name.compareTo(present) < 0).toList()) {
            // 4.0.0 left one file and no note, and a note may be damaged.
            boolean mayServeUnnoted =
                    !unnoted.isEmpty() && (file.equals(files.getFirst()) || !served.containsKey(file));
            if (!mayServeUnnoted && !isLastToServe(file, days, served)) {
                served.remove(file);
                delete(file);
                delete(EditionNote.nameBeside(file));
            }
        }
    }

    private static boolean isLastToServe(String file, Set<LocalDate> days, Map<String, Set<EditionNote.Entry>> served) {
        return served.getOrDefault(file, Set.of()).stream()
                .filter(entry -> days.contains(entry.day()) && !entry.edition().isEmpty())
                .anyMatch(entry -> served.values().stream()
                                .filter(entries -> entries.contains(entry))
                                .count()
                        == 1);
    }

    private static List<String> filesAmong(Collection<String> names) {
        return names.stream()
                .filter(name -> name.matches("\\d.*") && name.endsWith(DayBackups.CATALOGUE_SUFFIX))
                .sorted()
                .toList();
    }

    private Optional<EditionNote> noteOf(String file, Collection<String> names) throws IOException {
        if (!names.contains(EditionNote.nameBeside(file))) {
            return Optional.empty();
        }
        try (InputStream in = open(EditionNote.nameBeside(file))) {
            return Optional.of(Json.read(in.readAllBytes(), EditionNote.class));
        } catch (JacksonException damaged) {
            return Optional.empty();
        }
    }
}
