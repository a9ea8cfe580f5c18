package hushcount.server.admin;

import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The days that one file of the catalogue serves, since it has the editions that they were counted with. It lies unsealed beside that
 * file in a backup, because those who tidy up there cannot open either the file or the days' plans.
 */
public record EditionNote(List<Entry> entries) {
    public static final String SUFFIX = ".editions";

    /** The edition is empty if the day needs none. */
    public record Entry(LocalDate day, String edition) {}

    public EditionNote {
        entries = List.copyOf(entries);
    }

    public static String nameBeside(String catalogueFile) {
        return catalogueFile.replace(DayBackups.CATALOGUE_SUFFIX, SUFFIX);
    }

    public Set<LocalDate> days() {
        return entries.stream().map(Entry::day).collect(Collectors.toSet());
    }

    EditionNote and(EditionNote later) {
        return new EditionNote(Stream.concat(entries.stream(), later.entries.stream())
                .distinct()
                .toList());
    }
}
