package hushcount.generator;

import java.util.List;

/**
 * Queues in which a track's popularity is tied to its place. Albums and playlists are played from the top and have their
 * popular tracks first, and a radio begins with a hit and wanders off. So whatever treats the start of a session better
 * than its end treats some tracks better than others, which {@link QueueHabits} hides.
 */
final class FanHabits implements Habits {
    private static final int PLAYLIST_TRACKS = 50;
    private static final int PLAYLISTS = 200_000;
    private static final double LOCAL_PLAYLIST_SHARE = 0.6;
    private static final double SHUFFLED_SHARE = 0.15;
    /** Each place of a playlist gets another track this often. */
    private static final int PLAYLIST_PLACE_DAYS = 60;

    /** A queue's first track comes from this part of the chart's plays, counted from the top. */
    private static final double OPENING_PART = 0.45;
    /** From this place of a queue on, tracks come from the whole chart. */
    private static final int OPENING_PLACES = 12;

    private static final int FAVOURITES = 60;
    private static final double FAVOURITE_ALBUM_SHARE = 0.4;
    private static final double WORLD_SHARE = 0.5;
    private static final double LARGEST_HIT_SHARE = 0.004;
    /** The last draw is kept whatever its appeal. */
    private static final int MOST_DRAWS = 16;

    private enum Source {
        CHART,
        FAVOURITES,
        PLAYLISTS
    }

    private final Shape.Queues shares;
    private final double favouriteShare;
    private final Audience audience;
    private final Catalogue catalogue;
    private final long tasteSeed;
    private final long playlistSeed;
    private final Appeal appeal;
    private final Fans fans;
    /** Old tracks that take off with no announcement. */
    private final Releases hits;

    private final Curve playlistRank = Curve.logNormal(600, 2.8, 1, PLAYLISTS);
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
        this.audience = audience;
        this.catalogue = catalogue;
        this.tasteSeed = tasteSeed;
        favouriteShare = shape.favouriteShare();
        playlistSeed = Dice.roll(releaseSeed, -1);
        appeal = new Appeal(Dice.roll(releaseSeed, -2));
        discography = new Discography(catalogue.reservedTrack() + 1, Dice.roll(releaseSeed, -3));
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
                return draw(Source.FAVOURITES, 1, listener, region, start, choice);
            }
            if (kind < shares.albums()) {
                Source source = Dice.unit(opening) < FAVOURITE_ALBUM_SHARE ? Source.FAVOURITES : Source.CHART;
                album = discography.albumOf(draw(source, 1, listener, region, start, opening));
            }
        }
        if (album != Fans.NONE && place < discography.length(album)) {
            return discography.firstTrack(album) + place;
        }
        int hit = hits.chosen(start, Dice.roll(choice, -1));
        if (hit != Releases.NONE) {
            return hit;
        }
        if (album == Fans.NONE && kind < shares.albums() + shares.playlists() && place < PLAYLIST_TRACKS) {
            int playlist = draw(Source.PLAYLISTS, 1, listener, region, start, opening);
            boolean shuffled = Dice.unit(opening) < SHUFFLED_SHARE;
            return trackOfPlaylist(playlist, shuffled ? Dice.below(choice, PLAYLIST_TRACKS) : place, region, start);
        }
        // A radio, which also takes over when an album or a playlist has ended.
        return draw(Source.CHART, partOfChartAt(place), listener, region, start, choice);
    }

    /** A track, or from {@link Source#PLAYLISTS} a playlist, which has passed the test of its {@link Appeal}. */
    private int draw(Source source, double partOfChart, int listener, int region, int start, long seed) {
        double activity = audience.activityOf(listener, region);
        int localHour = Regions.localHour(region, Math.floorDiv(start, 60));
        int day = Math.floorDiv(start, Model.DAY_MINUTES);
        boolean own = source == Source.FAVOURITES;
        for (int draw = 1; ; draw++) {
            long bits = Dice.roll(seed, draw);
            int item = switch (source) {
                case CHART -> chartTrack(region, partOfChart, bits);
                case FAVOURITES -> favourite(listener, region, Dice.unit(bits));
                case PLAYLISTS -> playlist(region, bits);
            };
            int whole = source == Source.PLAYLISTS ? ~item : discography.albumOf(item);
            if (draw == MOST_DRAWS || appeal.keeps(whole, activity, own, region, localHour, day, Dice.roll(bits, 0))) {
                return item;
            }
        }
    }

    private int favourite(int listener, int region, double unit) {
        long bits = Dice.roll(Dice.roll(tasteSeed, listener), (int) (unit * unit * unit * FAVOURITES));
        return chartTrack(region, 1, bits);
    }

    private int chartTrack(int region, double partOfChart, long bits) {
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

    /** The world's playlists are numbered first, and then each region's own. */
    private int playlist(int region, long bits) {
        int first = Dice.spare(bits) < LOCAL_PLAYLIST_SHARE ? (region + 1) * PLAYLISTS : 0;
        return first + (int) playlistRank.at(Dice.unit(bits)) - 1;
    }

    private int trackOfPlaylist(int playlist, int place, int region, int start) {
        long bits = Dice.roll(Dice.roll(playlistSeed, playlist), place);
        int day = Math.floorDiv(start, Model.DAY_MINUTES);
        int edition = Math.floorDiv(day + Dice.below(bits, PLAYLIST_PLACE_DAYS), PLAYLIST_PLACE_DAYS);
        return chartTrack(playlist < PLAYLISTS, region, partOfChartAt(place), Dice.roll(bits, edition));
    }
}
