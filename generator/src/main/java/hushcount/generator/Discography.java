package hushcount.generator;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which album, artists and label each track belongs to, and what comes out on each day. All are numbers from 0, and an
 * album's tracks are numbered in a row. The back catalogue comes first, in the order of the world's chart, and the new
 * releases follow it.
 */
public final class Discography {
    /** What {@link #guestOf} gives for a track with one artist. */
    public static final int NO_GUEST = -1;

    /** A release is played for this many days, the day that it comes out included. */
    public static final int RELEASE_LIFE_DAYS = 8;

    static final int RELEASES_A_DAY = 24;

    /** A release's numbers come round again after this many days. */
    static final int CYCLE_DAYS = 64;

    /** The lengths of albums, which repeat along the chart. Nearly half of the albums are singles. */
    private static final int[] LENGTHS = {
        1, 12, 1, 5, 1, 16, 9, 1, 1, 11, 2, 14, 1, 4, 1, 10, 21, 1, 13, 1, 6, 1, 8, 3, 1, 18, 1, 12, 1
    };

    private static final int LONGEST_ALBUM = Arrays.stream(LENGTHS).max().orElseThrow();
    private static final int[] ALBUM_AT = IntStream.range(0, LENGTHS.length)
            .flatMap(album -> IntStream.generate(() -> album).limit(LENGTHS[album]))
            .toArray();
    private static final int[] FIRST_TRACK_AT = IntStream.range(0, LENGTHS.length)
            .map(album -> Arrays.stream(LENGTHS, 0, album).sum())
            .toArray();

    /** So many neighbours in the chart share so many artists, which gives a star several popular albums. */
    private static final int NEIGHBOURING_ALBUMS = 256;

    private static final int NEIGHBOURING_ARTISTS = 48;
    private static final double GUEST_SHARE = 0.12;
    private static final int MAJOR_LABELS = 3;
    private static final double MAJORS_SHARE = 0.4;
    private static final double LARGEST_FAN_SHARE = 0.03;

    private final int oldTracks;
    private final int oldAlbums;
    private final int artists;
    private final int artistsPerLabel;
    private final long seed;

    /** The back catalogue has at least {@code leastTracks}, and ends with a whole album. */
    Discography(int leastTracks, int artistsPerLabel, long seed) {
        this.artistsPerLabel = artistsPerLabel;
        this.seed = seed;
        int cycles = Math.ceilDiv(leastTracks, ALBUM_AT.length);
        oldTracks = cycles * ALBUM_AT.length;
        oldAlbums = cycles * LENGTHS.length;
        artists = Math.ceilDiv(oldAlbums, NEIGHBOURING_ALBUMS) * NEIGHBOURING_ARTISTS;
    }

    /** The size of the back catalogue. */
    public int oldTracks() {
        return oldTracks;
    }

    public int albumOf(int track) {
        return track < oldTracks
                ? track / ALBUM_AT.length * LENGTHS.length + ALBUM_AT[track % ALBUM_AT.length]
                : oldAlbums + (track - oldTracks) / LONGEST_ALBUM;
    }

    /** The artist of the track's album. */
    public int artistOf(int track) {
        int album = albumOf(track);
        double unit = Dice.unit(Dice.roll(Dice.roll(seed, 1), album));
        if (album < oldAlbums) {
            return album / NEIGHBOURING_ALBUMS * NEIGHBOURING_ARTISTS + (int) (unit * unit * NEIGHBOURING_ARTISTS);
        }
        // A day's larger releases are by better known artists.
        int size = (album - oldAlbums) % RELEASES_A_DAY + 1;
        return (int) (unit * Math.min(artists, size * size * NEIGHBOURING_ARTISTS));
    }

    /** The track's second artist, who is about as well known as the first, or {@link #NO_GUEST}. */
    public int guestOf(int track) {
        long bits = Dice.roll(Dice.roll(seed, 2), track);
        if (Dice.spare(bits) >= GUEST_SHARE) {
            return NO_GUEST;
        }
        int host = artistOf(track);
        int other = (host + 1 + Dice.below(bits, NEIGHBOURING_ARTISTS - 1)) % NEIGHBOURING_ARTISTS;
        return host - host % NEIGHBOURING_ARTISTS + other;
    }

    /** The label of the track's first artist. Three labels have two fifths of the artists, and the rest are uneven. */
    public int labelOf(int track) {
        long bits = Dice.roll(Dice.roll(seed, 3), artistOf(track));
        return Dice.spare(bits) < MAJORS_SHARE
                ? Dice.below(bits, MAJOR_LABELS)
                : (int) (MAJOR_LABELS
                        * StrictMath.pow(2 + (double) artists / artistsPerLabel / MAJOR_LABELS, Dice.unit(bits)));
    }

    /** What comes out on a day since 1970, largest first. */
    public List<Release> releases(int day) {
        return IntStream.range(0, RELEASES_A_DAY)
                .mapToObj(rank -> {
                    int album = newAlbum(day, rank);
                    return new Release(album, firstTrack(album), length(album), minuteOut(day, rank), fanShare(rank));
                })
                .toList();
    }

    int firstTrack(int album) {
        return album < oldAlbums
                ? album / LENGTHS.length * ALBUM_AT.length + FIRST_TRACK_AT[album % LENGTHS.length]
                : oldTracks + (album - oldAlbums) * LONGEST_ALBUM;
    }

    int length(int album) {
        return LENGTHS[album % LENGTHS.length];
    }

    int newAlbum(int day, int rank) {
        return oldAlbums + Math.floorMod(day, CYCLE_DAYS) * RELEASES_A_DAY + rank;
    }

    /** Releases come out on the hour, from 01:00 to 20:00. */
    int minuteOut(int day, int rank) {
        return 60 * (1 + Dice.below(Dice.roll(Dice.roll(seed, 4), (long) day * RELEASES_A_DAY + rank), 20));
    }

    static double fanShare(int rank) {
        return LARGEST_FAN_SHARE / StrictMath.pow(rank + 1, 1.2);
    }
}
