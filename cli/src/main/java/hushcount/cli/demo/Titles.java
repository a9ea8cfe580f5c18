package hushcount.cli.demo;

import hushcount.generator.Event;
import hushcount.generator.Model;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;

/** Gives the generator's tracks invented titles, and makes each day differ from the one before. */
final class Titles {
    static final Duration ALBUM_OUT = Duration.ofHours(11);

    private static final List<String> FIRST = List.of("""
            Paper Velvet Neon Golden Quiet Electric Hollow Midnight Silver Restless Amber Distant Wild Crystal Slow
            Northern Faded Scarlet Gentle Lunar Burning Secret Winter Borrowed Endless Coastal Violet Little Static
            Sunday Marble Tender Copper Weightless Lonely Summer Indigo Broken Honey Polar Sleepless Cherry Open
            Glass Runaway Emerald Satellite""".split("\\s+"));
    private static final List<String> SECOND = List.of("""
            Lanterns Highway Tide Hearts Avenue Echoes Garden Skyline Rain Letters Horizon Fever Harbour Wolves Radio
            Daydream Orchard Signals Mirage River Parade Ghosts Thunder Postcards Bloom Carousel Embers Motel Waves
            Compass Lullaby Fireflies Window Gravity Canyon Promises Cinema Islands Sparrow Weather Satellites Disco
            Meridian Shadows Anthem Rooftops Monsoon Arcade Halo Voyage Confetti Mornings Waltz""".split("\\s+"));

    /** Both lists' lengths are prime, so this many numbers in a row get different titles. */
    private static final int TITLES = FIRST.size() * SECOND.size();

    private static final int ALBUMS = 50;
    private static final int ALBUM_TRACKS = 6;
    private static final int ARTISTS = 83;
    private static final int LABELS = 7;
    private static final int HITS = 12;
    private static final int CHART_PLACES = 100;
    private static final double MOST_LOST = 0.4;
    /** The rest of a region's own hits go to the world's, so that the top tracks are heard everywhere. */
    private static final double LOCAL_KEPT = 0.4;

    /** As many as leave titles for the generator's hits and for the albums. */
    static final int TRACKS = TITLES - ALBUMS * ALBUM_TRACKS - HITS;

    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final double HOUR_MILLIS = Duration.ofHours(1).toMillis();

    private Titles() {}

    static String of(Event event, Model model) {
        long day = event.timeMillis() / DAY_MILLIS;
        double hoursOut = (event.timeMillis() % DAY_MILLIS - ALBUM_OUT.toMillis()) / HOUR_MILLIS;
        SplittableRandom dice = new SplittableRandom(event.id());
        if (dice.nextDouble() < albumShare(hoursOut)) {
            int position = (int) (ALBUM_TRACKS * Math.pow(dice.nextDouble(), 1.8));
            return title(TRACKS + HITS + (int) (day % ALBUMS) * ALBUM_TRACKS + position);
        }
        int track = dice.nextDouble() < LOCAL_KEPT ? event.track() : model.rank(event.track(), event.region());
        // Each day, each track loses some of its listeners to the rest of the charts.
        double lost = MOST_LOST * new SplittableRandom(day * TITLES + track).nextDouble();
        return title(dice.nextDouble() < lost ? dice.nextInt(CHART_PLACES) : track);
    }

    /** CSV that gives every title an artist, an album and a label, and each new album its time. One track in 20 is a duet. */
    static String catalogue(Instant firstMidnight) {
        StringBuilder text = new StringBuilder("track,artist,album,label,released\n");
        for (int track = 0; track < TITLES; track++) {
            // The charts' neighbours get different albums, and each day's new album is one.
            int album = track < TRACKS + HITS ? track % ARTISTS : ARTISTS + (track - TRACKS - HITS) / ALBUM_TRACKS;
            long daysAhead = Math.floorMod(album - ARTISTS - firstMidnight.toEpochMilli() / DAY_MILLIS, ALBUMS);
            String released = album < ARTISTS
                    ? ""
                    : firstMidnight.plus(ALBUM_OUT.plusDays(daysAhead)).toString();
            for (int artist : track % 20 == 7 ? List.of(album, album + 1) : List.of(album)) {
                text.append(String.join(
                                ",",
                                title(track),
                                "The " + title(TITLES - 1 - 3 * (artist % ARTISTS)),
                                albumTitle(album),
                                FIRST.get(album % LABELS) + " Records",
                                released))
                        .append('\n');
            }
        }
        return text.toString();
    }

    /** The album that comes out on this day. */
    static String albumOf(LocalDate day) {
        return albumTitle(ARTISTS + (int) (day.toEpochDay() % ALBUMS));
    }

    private static String albumTitle(int album) {
        return title(5 * album + 1);
    }

    /** A rush that peaks after two hours, over a steady share. */
    private static double albumShare(double hoursOut) {
        return hoursOut <= 0 ? 0 : 0.4 * hoursOut * Math.exp(-hoursOut / 2) + 0.05 * Math.min(1, hoursOut);
    }

    private static String title(int track) {
        return FIRST.get(track % FIRST.size()) + " " + SECOND.get(track % SECOND.size());
    }
}
