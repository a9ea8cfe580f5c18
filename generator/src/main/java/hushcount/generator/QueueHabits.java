package hushcount.generator;

import hushcount.generator.Taste.Source;
import java.util.List;

/**
 * A session plays a queue: albums or a shared playlist in order, the listener's favourites shuffled, or a radio of
 * single tracks. What gets into the queue depends on its {@link Appeal}.
 */
final class QueueHabits implements Habits, Taste.Chart {
    private static final int ALBUM_TRACKS = 10;
    private static final double PLAYLIST_FROM_THE_TOP_SHARE = 0.5;
    /** Each place of a playlist gets another track this often. */
    private static final int PLAYLIST_PLACE_DAYS = 400;

    /** Added to the charts' own mix, so that countries share some of their top ten. */
    private static final double WORLD_SHARE = 0.6;

    private static final double LARGEST_HIT_SHARE = 0.004;
    private static final int HIT_LIFE_DAYS = 8;

    private enum Queue {
        ALBUMS(Source.CHART, 0.2),
        PLAYLIST(Source.PLAYLISTS, 0.42),
        FAVOURITES(Source.FAVOURITES, 0.3),
        RADIO(Source.CHART, 0.45);

        final Source source;
        final double skipShare;

        Queue(Source source, double skipShare) {
            this.source = source;
            this.skipShare = skipShare;
        }
    }

    private final Shape.Queues shares;
    private final double favouriteShare;
    private final Catalogue catalogue;
    private final Taste taste;
    private final Releases releases;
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
        this.catalogue = catalogue;
        favouriteShare = shape.favouriteShare();
        taste = new Taste(audience, this, tasteSeed, releaseSeed);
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
            Source source = Dice.unit(bits) < Taste.FAVOURITE_ALBUM_SHARE ? Source.FAVOURITES : Source.CHART;
            return taste.draw(source, 1, listener, region, start, bits) % albums + place % ALBUM_TRACKS * albums;
        }
        long choice = Dice.roll(~session, place);
        int hit = queue == Queue.FAVOURITES ? Releases.NONE : releases.chosen(start, Dice.roll(choice, -1));
        if (hit != Releases.NONE) {
            return hit;
        }
        if (queue != Queue.PLAYLIST) {
            return taste.draw(queue.source, 1, listener, region, start, choice);
        }
        long entry = Dice.roll(~session, -1);
        if (Dice.spare(entry) >= PLAYLIST_FROM_THE_TOP_SHARE) {
            place += Dice.below(entry, Taste.PLAYLIST_TRACKS);
        }
        int playlist = taste.draw(
                queue.source, 1, listener, region, start, Dice.roll(~session, -2 - place / Taste.PLAYLIST_TRACKS));
        return trackOfPlaylist(playlist, place % Taste.PLAYLIST_TRACKS, region, start);
    }

    @Override
    public int albumOf(int track) {
        return track % albums;
    }

    /** These listeners always draw from the whole chart. */
    @Override
    public int chartTrack(int region, double partOfChart, long bits) {
        return Dice.unit(Dice.roll(bits, -1)) < WORLD_SHARE
                ? catalogue.worldTrack(bits)
                : catalogue.knownTrack(region, bits);
    }

    private int trackOfPlaylist(int playlist, int place, int region, int start) {
        long choice = taste.choiceAt(playlist, place, start, PLAYLIST_PLACE_DAYS);
        return Taste.isWorldwide(playlist) ? catalogue.worldTrack(choice) : catalogue.knownTrack(region, choice);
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
