package hushcount.cli.e2e.labels;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A small catalogue in which tracks come out, move, gain guests, are corrected, put off and withdrawn. */
final class RandomCatalogue {
    static final List<String> TRACKS =
            IntStream.range(0, 9).mapToObj(number -> "t" + number).toList();
    static final List<String> COLUMNS = List.of("artist", "album", "label");

    private static final String OUT = "2020";
    private static final String TO_COME = "2026-04-01";

    record Entry(String track, String artist, String album, String label, String released) {
        String get(String column) {
            return List.of(artist, album, label).get(COLUMNS.indexOf(column));
        }

        boolean fits(Map<String, String> key) {
            return COLUMNS.stream()
                    .allMatch(column -> key.getOrDefault(column, get(column)).equals(get(column)));
        }

        String line() {
            return String.join(",", track, artist, album, label, released);
        }

        boolean isOut() {
            return released.equals(OUT);
        }
    }

    private final Random random;
    private final List<Entry> entries = new ArrayList<>();

    RandomCatalogue(Random random) {
        this.random = random;
        TRACKS.subList(0, 6).forEach(track -> entries.add(newEntry(track)));
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private Entry newEntry(String track) {
        String label = anyOf(List.of("Harbour", "Rival"));
        String artist = anyOf(label.equals("Harbour") ? List.of("Ada", "Bo", "Cy") : List.of("Cy", "Di", "Eve"));
        return new Entry(
                track, artist, artist + " " + random.nextInt(2), label, anyOf(List.of(OUT, OUT, OUT, TO_COME)));
    }

    /** Moves some track to the other label, and returns it. */
    String moveTrack() {
        Entry one = anyOf(entries);
        String other = one.label.equals("Harbour") ? "Rival" : "Harbour";
        replace(
                old -> old.track.equals(one.track),
                old -> new Entry(old.track, old.artist, old.album, other, old.released));
        return one.track;
    }

    void withdraw(String track) {
        entries.removeIf(old -> old.track.equals(track));
        refill();
    }

    void change() {
        Entry one = anyOf(entries);
        switch (random.nextInt(8)) {
            case 0 -> entries.add(newEntry(anyOf(TRACKS)));
            case 1 -> entries.add(new Entry(one.track, anyOf(entries).artist, one.album, one.label, one.released));
            case 2 -> entries.add(new Entry(one.track, one.artist, "Secret " + random.nextInt(9), one.label, TO_COME));
            case 3 -> moveTrack();
            case 4 ->
                replace(
                        old -> old.artist.equals(one.artist),
                        old -> new Entry(old.track, old.artist + "h", old.album, old.label, old.released));
            case 5 ->
                replace(
                        old -> old.album.equals(one.album),
                        old -> new Entry(old.track, old.artist, old.album, old.label, one.isOut() ? TO_COME : OUT));
            case 6 -> entries.remove(one);
            default -> withdraw(one.track);
        }
        refill();
    }

    private void refill() {
        while (entries.size() < 6) {
            entries.add(newEntry(anyOf(TRACKS)));
        }
    }

    private void replace(Predicate<Entry> chosen, UnaryOperator<Entry> change) {
        entries.replaceAll(entry -> chosen.test(entry) ? change.apply(entry) : entry);
    }

    List<Entry> edition() {
        return entries.stream().distinct().toList();
    }

    /** The records of the tracks that differ from an earlier edition, or nothing if none does. */
    Optional<String> changesSince(List<Entry> earlier) {
        StringBuilder changes = new StringBuilder();
        for (String track : TRACKS) {
            List<Entry> now = recordsOf(track, edition());
            if (!now.equals(recordsOf(track, earlier))) {
                now.forEach(entry -> changes.append(entry.line()).append(",false\n"));
                changes.append(now.isEmpty() ? track + ",,,,,true\n" : "");
            }
        }
        return Optional.of("track,artist,album,label,released,withdrawn\n" + changes)
                .filter(_ -> !changes.isEmpty());
    }

    private static List<Entry> recordsOf(String track, List<Entry> edition) {
        return edition.stream().filter(entry -> entry.track.equals(track)).toList();
    }

    String csv() {
        return edition().stream()
                .map(Entry::line)
                .collect(Collectors.joining("\n", "track,artist,album,label,released\n", "\n"));
    }
}
