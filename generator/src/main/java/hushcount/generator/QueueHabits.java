package hushcount.generator;

import java.util.List;

/**
 * A session plays a queue: albums or a shared playlist in order, the listener's favourites shuffled, or a radio of
 * single tracks. What gets into the queue depends on its {@link Appeal}.
 */
final class QueueHabits implements Habits {
    private static final int ALBUM_TRACKS = 10;
    private static final int PLAYLIST_TRACKS = 50;
    private static final int PLAYLISTS = 200_000;
    private static final double LOCAL_PLAYLIST_SHARE = 0.6;
    private static final double PLAYLIST_FROM_THE_TOP_SHARE = 0.5;
    /** Each place of a playlist gets another track this often. */
    private static final int PLAYLIST_PLACE_DAYS = 400;

    private static final int FAVOURITES = 60;
    private static final double FAVOURITE_ALBUM_SHARE = 0.4;
    /** Added to the charts' own mix, so that countries share some of their top ten. */
    private static final double WORLD_SHARE = 0.6;

    private static final double LARGEST_HIT_SHARE = 0.004;
    private static final int HIT_LIFE_DAYS = 8;
    /** The last draw is kept whatever its appeal. */
    private static final int MOST_DRAWS = 16;

    private enum Queue {
        ALBUMS(0.2),
        PLAYLIST(0.42),
        FAVOURITES(0.3),
        RADIO(0.45);

        final double skipShare;

        Queue(double skipShare) {
            this.skipShare = skipShare;
        }
    }

    private final Shape.Queues shares;
    private final double favouriteShare;
    private final Audience audience;
    private final Catalogue catalogue;
    private final long tasteSeed;
    private final long playlistSeed;
    private final Appeal appeal;
    private final Releases releases;
    private final Curve playlistRank = Curve.logNormal(600, 2.8, 1, PLAYLISTS);
    private final Scripts[] scripts = new Scripts[Queue.values().length];
    /** Track t belongs to album t modulo this, so that an album has one track of each tenth of the chart. */
    private final int albums;

    @SuppressWarnings("EnumOrdinal") // Never stored.
    QueueHabits(
            Shape shape,
            Shape.Queues shares,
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
        releases = new Releases(shape.tracks(), releaseSeed, LARGEST_HIT_SHARE, HIT_LIFE_DAYS);
        albums = shape.tracks() / ALBUM_TRACKS;
        for (Queue queue : Queue.values()) {
            scripts[queue.ordinal()] = new Scripts(Model.LONGEST_SESSION, queue.skipShare, queue.ordinal());
        }
    }

    @Override
    public EventType type(long session, int position) {
        return scriptsOf(queueOf(session)).type(session, position);
    }

    @Override
    public int startAfterMidnight(int start) {
        return start;
    }

    @Override
    public boolean isBrief(long session, int position) {
        return type(session, position + 1) != EventType.PLAY || type(session, position) == EventType.SKIP;
    }

    @Override
    public List<Hit> hits(int day) {
        return releases.on(day);
    }

    @Override
    public int track(int listener, int region, long session, int position, int start) {
        Queue queue = queueOf(session);
        int place = scriptsOf(queue).queuePlace(session, position);
        if (queue == Queue.ALBUMS) {
            long bits = Dice.roll(~session, place / ALBUM_TRACKS);
            Queue source = Dice.unit(bits) < FAVOURITE_ALBUM_SHARE ? Queue.FAVOURITES : queue;
            return draw(source, listener, region, start, bits) % albums + place % ALBUM_TRACKS * albums;
        }
        long choice = Dice.roll(~session, place);
        int hit = queue == Queue.FAVOURITES ? Releases.NONE : releases.chosen(start, Dice.roll(choice, -1));
        if (hit != Releases.NONE) {
            return hit;
        }
        if (queue != Queue.PLAYLIST) {
            return draw(queue, listener, region, start, choice);
        }
        long entry = Dice.roll(~session, -1);
        if (Dice.spare(entry) >= PLAYLIST_FROM_THE_TOP_SHARE) {
            place += Dice.below(entry, PLAYLIST_TRACKS);
        }
        int playlist = draw(queue, listener, region, start, Dice.roll(~session, -2 - place / PLAYLIST_TRACKS));
        return trackOfPlaylist(playlist, place % PLAYLIST_TRACKS, region, start);
    }

    /** A track, or for {@link Queue#PLAYLIST} a playlist. */
    private int draw(Queue queue, int listener, int region, int start, long seed) {
        double activity = audience.activityOf(listener, region);
        int localHour = Regions.localHour(region, Math.floorDiv(start, 60));
        int day = Math.floorDiv(start, Model.DAY_MINUTES);
        boolean own = queue == Queue.FAVOURITES;
        for (int draw = 1; ; draw++) {
            long bits = Dice.roll(seed, draw);
            int item = switch (queue) {
                case ALBUMS, RADIO -> chartTrack(region, bits);
                case FAVOURITES -> favourite(listener, region, Dice.unit(bits));
                case PLAYLIST -> playlist(region, bits);
            };
            int whole = queue == Queue.PLAYLIST ? ~item : item % albums;
            if (draw == MOST_DRAWS || appeal.keeps(whole, activity, own, region, localHour, day, Dice.roll(bits, 0))) {
                return item;
            }
        }
    }

    private int favourite(int listener, int region, double unit) {
        return chartTrack(region, Dice.roll(Dice.roll(tasteSeed, listener), (int) (unit * unit * unit * FAVOURITES)));
    }

    private int chartTrack(int region, long bits) {
        return Dice.unit(Dice.roll(bits, -1)) < WORLD_SHARE
                ? catalogue.worldTrack(bits)
                : catalogue.knownTrack(region, bits);
    }

    /** The world's playlists are numbered first, and then each region's own. */
    private int playlist(int region, long bits) {
        int first = Dice.spare(bits) < LOCAL_PLAYLIST_SHARE ? (region + 1) * PLAYLISTS : 0;
        return first + (int) playlistRank.at(Dice.unit(bits)) - 1;
    }

    private int trackOfPlaylist(int playlist, int place, int region, int start) {
        long bits = Dice.roll(Dice.roll(playlistSeed, playlist), place);
        int edition = Math.floorDiv(
                Math.floorDiv(start, Model.DAY_MINUTES) + Dice.below(bits, PLAYLIST_PLACE_DAYS), PLAYLIST_PLACE_DAYS);
        long choice = Dice.roll(bits, edition);
        return playlist < PLAYLISTS ? catalogue.worldTrack(choice) : catalogue.knownTrack(region, choice);
    }

    private Queue queueOf(long session) {
        double unit = Dice.spare(session);
        if (unit < shares.albums() + shares.playlists()) {
            return unit < shares.albums() ? Queue.ALBUMS : Queue.PLAYLIST;
        }
        return unit < shares.albums() + shares.playlists() + favouriteShare ? Queue.FAVOURITES : Queue.RADIO;
    }

    @SuppressWarnings("EnumOrdinal") // An EnumMap is slower.
    private Scripts scriptsOf(Queue queue) {
        return scripts[queue.ordinal()];
    }
}
