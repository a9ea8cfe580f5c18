package hushcount.generator;

import hushcount.generator.Taste.Source;
import java.util.List;

/**
 * Queues in which a track's popularity is tied to its place. Albums and playlists are played from the top and have their
 * popular tracks first, and a radio begins with a hit and wanders off. So whatever treats the start of a session better
 * than its end treats some tracks better than others, which {@link QueueHabits} hides.
 */
final class FanHabits implements Habits, Taste.Chart {
    private static final double SHUFFLED_SHARE = 0.15;
    /** Each place of a playlist gets another track this often. */
    private static final int PLAYLIST_PLACE_DAYS = 60;

    /** A queue's first track comes from this part of the chart's plays, counted from the top. */
    private static final double OPENING_PART = 0.45;
    /** From this place of a queue on, tracks come from the whole chart. */
    private static final int OPENING_PLACES = 12;

    private static final double WORLD_SHARE = 0.5;
    private static final double LARGEST_HIT_SHARE = 0.004;

    private final Shape.Queues shares;
    private final double favouriteShare;
    private final Catalogue catalogue;
    private final Taste taste;
    private final Fans fans;
    /** Old tracks that take off with no announcement. */
    private final Releases hits;

    final Discography discography;
    final List<Course> courses;

    FanHabits(
            Shape shape,
            Shape.Queues shares,
            SessionLengths lengths,
            Audience audience,
            Catalogue catalogue,
            long tasteSeed,
            long releaseSeed) {
        this.shares = shares;
        this.catalogue = catalogue;
        favouriteShare = shape.favouriteShare();
        taste = new Taste(audience, this, tasteSeed, releaseSeed);
        discography =
                new Discography(catalogue.reservedTrack() + 1, shares.artistsPerLabel(), Dice.roll(releaseSeed, -3));
        fans = new Fans(discography, audience, Dice.roll(releaseSeed, -4));
        hits = new Releases(shape.tracks(), releaseSeed, LARGEST_HIT_SHARE, Discography.RELEASE_LIFE_DAYS);
        courses = Course.all(lengths);
    }

    Course courseOf(long session) {
        return courses.get(Course.numberOf(session));
    }

    @Override
    public EventType type(long session, int position) {
        return courseOf(session).type(position);
    }

    @Override
    public int startAfterMidnight(int start) {
        return start;
    }

    @Override
    public boolean isBrief(long session, int position) {
        Course course = courseOf(session);
        return position + 1 < course.length()
                && course.playedMillis(position + 1) - course.playedMillis(position) < 60_000;
    }

    @Override
    public List<Hit> hits(int day) {
        return hits.on(day);
    }

    @Override
    public int track(int listener, int region, long session, int position, int start) {
        Course course = courseOf(session);
        int place = course.queuePlace(position);
        long opening = Dice.roll(~session, -1);
        long choice = Dice.roll(~session, place);
        double kind = Dice.spare(opening);
        int album = fans.albumOf(listener, region, session, start);
        if (album == Fans.NONE) {
            if (course.loops() || kind >= 1 - favouriteShare) {
                return taste.draw(Source.FAVOURITES, 1, listener, region, start, choice);
            }
            if (kind < shares.albums()) {
                Source source = Dice.unit(opening) < Taste.FAVOURITE_ALBUM_SHARE ? Source.FAVOURITES : Source.CHART;
                album = discography.albumOf(taste.draw(source, 1, listener, region, start, opening));
            }
        }
        if (album != Fans.NONE && place < discography.length(album)) {
            return discography.firstTrack(album) + place;
        }
        int hit = hits.chosen(start, Dice.roll(choice, -1));
        if (hit != Releases.NONE) {
            return hit;
        }
        if (album == Fans.NONE && kind < shares.albums() + shares.playlists() && place < Taste.PLAYLIST_TRACKS) {
            int playlist = taste.draw(Source.PLAYLISTS, 1, listener, region, start, opening);
            boolean shuffled = Dice.unit(opening) < SHUFFLED_SHARE;
            return trackOfPlaylist(
                    playlist, shuffled ? Dice.below(choice, Taste.PLAYLIST_TRACKS) : place, region, start);
        }
        // A radio, which also takes over when an album or a playlist has ended.
        return taste.draw(Source.CHART, partOfChartAt(place), listener, region, start, choice);
    }

    @Override
    public int albumOf(int track) {
        return discography.albumOf(track);
    }

    @Override
    public int chartTrack(int region, double partOfChart, long bits) {
        return chartTrack(Dice.unit(Dice.roll(bits, -1)) < WORLD_SHARE, region, partOfChart, bits);
    }

    /** The chart picks the album, and most choices then fall on its first tracks. */
    private int chartTrack(boolean worldOnly, int region, double partOfChart, long bits) {
        long narrowed = Dice.scaleUnit(bits, partOfChart);
        int album = discography.albumOf(
                worldOnly ? catalogue.worldTrack(narrowed) : catalogue.knownTrack(region, narrowed));
        double unit = Dice.spare(Dice.roll(bits, -1));
        return discography.firstTrack(album) + (int) (unit * unit * discography.length(album));
    }

    private static double partOfChartAt(int place) {
        return Math.min(1, OPENING_PART + (1 - OPENING_PART) * place / OPENING_PLACES);
    }

    private int trackOfPlaylist(int playlist, int place, int region, int start) {
        return chartTrack(
                Taste.isWorldwide(playlist),
                region,
                partOfChartAt(place),
                taste.choiceAt(playlist, place, start, PLAYLIST_PLACE_DAYS));
    }
}
