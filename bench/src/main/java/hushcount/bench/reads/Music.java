package hushcount.bench.reads;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;

/** What listeners play and analysts ask about. An artist has tracks of every popularity. */
final class Music {
    static final int TRACKS = 100_000;
    static final int ARTISTS = 1009;
    static final int LABELS = 47;
    private static final List<String> REGIONS = List.of("US", "BR", "DE", "IN", "SE", "GB", "FR", "MX", "JP", "NG");

    private Music() {}

    /** A number below the count. The r-th comes about 1/r times as often as the first. */
    static int popular(int count, RandomGenerator random) {
        return (int) Math.pow(count + 1.0, random.nextDouble()) - 1;
    }

    static String track(int number) {
        return Long.toHexString((number + 1) * 0x9E3779B97F4A7C15L);
    }

    static String region(RandomGenerator random) {
        return REGIONS.get(popular(REGIONS.size(), random));
    }

    /** A word of a track's title, which hardly any other title has. */
    static String word(int track) {
        return Integer.toUnsignedString((track + 1) * 0x9E3779B9, Character.MAX_RADIX);
    }

    static Path writeCatalogue(Path file) throws IOException {
        try (Writer out = Files.newBufferedWriter(file)) {
            out.write("track,title,artist,album,label\n");
            for (int track = 0; track < TRACKS; track++) {
                int artist = track % ARTISTS;
                out.write("%s,Song of %s,Artist%d,Album%d,Label%d\n"
                        .formatted(track(track), word(track), artist, track % (8 * ARTISTS), artist % LABELS));
            }
        }
        return file;
    }
}
